# A change of witnesses that stayed unfinished was the wait after a reboot (a stated limit)

**Found by** the simulation of replication, in seed 8074229 at the third release. The other 199,999 of seeds 7000001 to 7100000 and 8000001 to 8100000 passed. It has not been seen on real processes.

**How it showed.** Nine nodes lose a zone, and one reboots 8 s later. Another, c, then replaces a witness and never lets go of its former ones. No answer was wrong.

**Cause.** A trace of c's calls shows that its stamps had stopped being witnessed before the change began.

| Time | Event |
|---|---|
| 4.5 s | c is briefly cut off. Its calls to four of its five witnesses are lost, and hang for their full 10 s |
| 6.6 s | The zone with its witnesses d and g is lost. c hears from one witness only, and a host that hears from under three withdraws nobody |
| 14.5 s | Its witness h reboots |
| 15.5 s | c withdraws d and g, a second too late |

Three listed runs (d, g and the old h) then lack every new stamp. Together they could prove a clone of c, so no stamp counts as witnessed, and a change needs one.
This is [the wait after a reboot](cloned-witness.md#why-something-must-wait), which safety demands. The rules for changing witnesses were not at fault, as the first report had assumed.
The two known issues are now one.

| Rejected on paper | Why |
|---|---|
| Withdraw a silent witness by the clock | The withdrawal counts only once three witnesses hold it, and c reached one |
| Repeat a call that stays unanswered, and take the first answer | It would shorten the moment in the simulation. On real connections a call is not lost by itself, and the pool already replaces a connection that is silent for 2.5 s |
| End the change on three answers alone | That lets a clone and its original both count |

**Tests.** The seed has had another history since [dead witnesses are replaced sooner](dead-witness-kept.md), and passed for that reason only. Two scripts replace it.
`TestTheWaitOfANodeThatWasCutOffAsAZoneWasLostEndsWhenItReturns` plays these steps. `TestAChangeOfWitnessesEndsWhileAZoneIsAway` plays them without the cut, and passes.
