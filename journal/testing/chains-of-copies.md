# Why the seeded test of repositories missed four bugs

`TestNoMixOfCommandsGivesAStalePoint` had passed ten seeds when an independent test found four bugs in an hour. No number of seeds would have shown them.

| Bug | The test lacked |
|---|---|
| [A second take-over forgot the first](../bugs/second-take-over-forgets-the-first.md), and [a copy did not pass one on](../bugs/copy-does-not-pass-a-take-over-on.md) | A third repository. A take-over leaves two equal, so no copy of the replaced history survived. Its model did not know that a replaced history stays replaced, either |
| [`--as-of` skipped a point](../bugs/as-of-skips-a-middle-point.md) | Any use of `--as-of`, and any repository of the fourth release |
| [An owner stayed locked out](../bugs/former-owner-for-good.md) | Such a repository again |

It now has three repositories, a step that undoes two points in turn, and a check of missing points' times. Odd seeds begin with the fourth release's program.

A seed takes about two minutes, which is too slow for rare sequences. So `TestNoChainOfCopiesGivesAWrongPoint` runs the same library on four repositories in memory, at about a second of CPU for each seed.
It mixes backups, rehearsals, take-overs, prunes, lost data, emptied repositories and kills, before and after an upgrade. After each of 50 steps, it compares the choice for every point's time with a model that forgets nothing.
It found [five more faults](../bugs/half-copies-without-a-history.md), most of them in under one seed in 400.

Its model allows for what no stored byte can show:

- Without a history, two copies are related only by the points that they still share, and a point that never arrived has no known owner.
- A take-over may set aside a point that its source has pruned, if the destination had left that history meanwhile.

It does not judge which backups are refused, or have wrong clocks. The test of real commands does both, except that it accepts either answer for a former owner in a fourth-release copy.
Its model of who may claim was copied from the rule, and so shared [that rule's fault](../bugs/former-owner-claims-a-copy.md) until another independent test found it.

Seeds 11 and 18 of the test of real commands found a refusal with a false reason. Of two mirrors with different histories, one was said to have given up the other's point. The refusal now names both histories.
