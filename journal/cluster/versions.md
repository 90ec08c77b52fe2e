# Cluster versions, and upgrades without an outage

## The problem

Every upgrade needed a full stop, and nothing enforced it. A design review showed what a missed process would do: an unknown catalog command panicked,
an unknown shard command broke its replica, and replay skipped one in silence or took a write with an unknown field for a plain put.
Data folders were marked at a release's first start, so there was no way back.

## Options

These were weighed by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Keep the full stop, and only enforce it | A fix could not be rolled out during a restore of several hours. Kept for the step from the third release, which states no version |
| Raise the version by itself once all processes support it | The way back would end with the last restart, before anyone has watched the new release |
| One command, one step | A process that went back just before would find unreadable entries in its own log |
| One command, two steps: every folder is marked, and only then is the version used | Chosen. An older program is stopped by a file name, before it opens anything |

Strict decoding is the second line of defence: a process that still meets an unknown field stops, and condemns no replica.

## Testing with two programs

CI should need no history, and two builds that differ only in a number would pass even if nothing waited for it. So the tag `nextversion` builds a
program that, once its version is in use, wraps every log entry in a field that the ordinary build does not know. Going back works only if no such entry was written early.

One run on a shared 32-core machine, with four nodes and three coordinators in mid-restore: forward, back and forward again (21 restarts), `upgrade finish`,
and two refused returns. None of 4,694 pairs of a put and a get failed, and the longest took 20 ms.

## Wrong guesses

- **That only logs need strictness.** Protocol buffers drop unknown fields in requests too, so a newer client's option, such as a condition on a write, would have been
  ignored in silence. Public services now refuse unknown fields. The third release cannot, so clients refuse it. Only the lab is exempt, to measure that release.
- **That a process which lacks a version means an unfinished upgrade.** A restarted node knows only its oldest version until its first orders, and would have refused a
  new command for good, advising `upgrade finish`. If its folder is already marked, the answer is now one that clients retry.
- **That a line in the log is clear enough.** With the third release's real program, a lone new coordinator told clients that it waited for the other two,
  and suggested `recover --gone`, while both were running. It now names the mismatch.
- **That an empty catalog means a new cluster.** Coordinators that have lost their disks lead one too, until `recover --catalog`, and giving it the newest version
  ended their way back. It now has the oldest, and the first table or job raises that by the usual two steps.
- **That the catalog's version is the first new thing to be stored.** The catalog's keepers are appointed before it, in folders that the third release would still open.
  A process now marks its folder with its oldest version before it leads, or serves another process's internal call.

## Readiness

Kubernetes paces restarts by `/readyz` alone. Tying it to the cluster's health would take every node out of service when the coordinators are lost, and "the port is open"
would stop the next node while this one's replicas cannot vote. A node is therefore ready once it has joined and its replicas have recovered, and stays so for that run.
