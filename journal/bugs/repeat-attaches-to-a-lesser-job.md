# A repeated command took the success of a job that did less

- **Found by** independent tests of the operator's tools, in seven forms. The worst passed a rotten copy with `--verify-only`, because the sound one was being checked.
- **Cause.** A job stood for a request if their digests and selections agreed, whatever else its success meant.

| Form | Now |
|---|---|
| A check attached to that of another copy, or to one that had ended | It attaches only to a running check of the same URLs |
| A repeated check said that its tables were dropped | That test is skipped, since a check keeps no tables |
| `--ready-copies 3` attached to a job with 1 | Refused, as is another `--shard-size` |
| A copy with a newer point did not attach | The unfinished job's point is looked for there |
| A retry printed no warnings | The job's record keeps them, and its report shows them |
| `backup --repo --id` of an ended job added no point | Refused |
| `--every --take-over` attached to a paused job | The flag must match, and a paused standing job is no success |

- **Tests.** `test/e2e/repeats_test.go`.
- **Cost.** Two fields in a job's record, from cluster version 5. Until the upgrade is finished, a retry still loses its warnings.
