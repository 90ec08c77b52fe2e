# Stores that fail files, change or are lost

## The problems

Independent tests found three ways in which a store kept a restore from ending.

- Ten objects that always got 503 or 400 stopped a whole job, as their retries took every request. On MinIO, 15 rotten objects kept 951 of 1,000 tables hidden, and the job blamed throttling.
- A job kept the connections, certificate authorities and keys that it began with, so it missed a failover or a rotation.
- A replica of a lost bucket was refused as another backup. Going on took a cancel and 29,167 `--tables` flags.

## The rules

| Before | Why that failed | Now |
|---|---|---|
| The error's code said whether a file or the store was at fault | MinIO gives 503 for a rotten object, and some stores throttle with 400 | The leader repeats the failing request beside one for a file that was served. If only the first keeps failing, its table waits alone |
| Every 503 slowed the node | A file that is never served looked like a rate limit | A failure counts only as far as the store goes on to serve what it failed |
| Retries took pooled connections | They stayed on the address that failed | A retry looks the name up, and dials the next address |
| A denial discarded the credentials | One denied file lost good keys while their source was down | Only a fetch that succeeds replaces them |
| A backup was its URL | A copy has another | A backup is its root's digest, and a job has a list of URLs |

Everything that is read is checked against that digest, so a wrong mirror can cost time but cannot give wrong data.

## An independent check

One run each, with three nodes as real processes, on a busy machine. The backups had 600 or 1,000 tables and 50 to 60 MB.

| Trial | Result |
|---|---|
| 15 of 1,000 files always fail, each with another status from 202 to 509 | 985 tables open within 8.5 s, and `tables` names the 15 files. The job ends 1.2 s after the cure |
| With a mirror, every data file at the first URL gets 503, is missing, or hangs | Succeeds in 0.6, 0.7 and 2.8 s |
| With a mirror, the first store freezes or gets a different backup in mid-job | Succeeds by itself |
| The bucket is deleted, or its server freezes, or it dies and the cluster restarts; then `job resume --from` | Succeeds within 3 s. `restore` and `table wait` keep waiting, and exit with 0 |
| `--from` names a different backup, a wrong prefix or no bucket | Refused, and the job is unchanged |
| The data files are deleted but the root stays | Their tables fail, as for any damage, which ends the waiting commands. `job resume --from` then finishes the job |

Three things were fixed after it. A read that got 412 said `file already exists`. A successful `job resume --from` printed only `paused`, as the
nodes had yet to report. And a write that took a retired connection from the pool could fail with the error of that connection's reader, and so was not repeated at once.
