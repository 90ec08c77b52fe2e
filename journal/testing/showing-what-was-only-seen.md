# Tests for the bugs that had only been seen

Most of the README's last group got a marked test. These show less than was seen, or something a little different:

| Bug | What its test shows |
|---|---|
| A rollback's pause passes `--max-pause` | Slow links, which the estimate ignores. The run of 109 s was put down to ranges that are compared twice, which [have been bounded since](../bugs/resumed-rollback-counts-twice.md) |
| A forced recovery undoes changes | A table that only absent nodes know. No coordinator has an old copy |
| A group stays closed | A rollback of one table in two shards, and no replacement |
| Too long a time left as a zone returns | Modelled nodes that begin at a twentieth of their speed. Three runs of the whole system, whose nodes begin at full speed, did not show it |
| Forgotten connections | A pool like a server's. In clusters of 6 and 13 nodes, neither `verify` nor forwarded reads showed it |
| SeaweedFS with versioning | A gateway with a page of 4 objects. That also failed the seventh backup, whose hold was not listed, so the real store may do so after a thousand |
| A large plan holds others up | Only the refusal of `job first`. Slow syncs did not make a plan long, and thin links [depose the leader](../bugs/plan-deposes-a-leader-on-a-thin-link.md) |
| `verify` in shards times files | The bytes that one shard's check allocates beside 1,000 other files |

The test of clients' bursts marked five seeds, of which three never showed the bug. It now marks the worst of the first 60.
