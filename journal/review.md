# A newcomer's review

A model that had written none of the code read it for wrong results, loss, leaks and hangs under default settings. Every
finding came from reading; none was first seen on a running cluster.

**Read**, without their tests: `catalog`, `health`, `restore`, `balance`, `coordinator`, `cut`, `upload`, `node`, `engine`,
`load` (but not `pace`), `manifest`, `objstore`, `route`, `export`, `backup` and `client`, with the promises, most of the manual and
part of this journal. **Not read:** `replication`, `quorum`, `trust`, `ui`, `local`, the lab, and most of `rpc`, `plan`,
`importer` and `cli`. Of the libraries' sources only Pebble's format versions were opened; the uses of gRPC, Pebble, the AWS SDK and
S3 were otherwise judged from memory of their behaviour.

## Found and fixed

| What went wrong | Now | Test |
|---|---|---|
| `backup --id X` exited with 0 after X's backup had been deleted, and `restore --id X` after X's tables had been dropped | Refused. A backup's record keeps its root's digest | `TestAnOldSuccessIsNotRepeatedOnceItsResultIsGone` |
| `export \| import`, as the help suggests, made a valid backup of a part if the export failed midway | A failed export ends with a line that import refuses | `TestImportRefusesAnExportThatFailed` |
| A shard marked lost kept the mark if its disks came back with no order pending, so a later drop or rename did not wait for its fence | Marking is an order, and settling it clears the mark | `TestAShardThatComesBackIsNoLongerLost` |
| `table create` succeeded into a shard that had lost its majority | The table gets a new shard | `TestNoTableIsCreatedInALostShard` |
| A listing that outlasted its leader showed healthy tables as unavailable, and could crash the coordinator on a node that had joined since | It ends; the Go client goes on at the next leader | `TestListingsEndWithTheirLeader` |
| Without conditional writes or hard links, a backup stored every file, then failed to write its root for ever, too late to cancel | The trial write at the start is conditional, and a 501 is not retried | `TestAStoreWithoutConditionalWritesIsRefused` |
| Reports and catalog entries were bounded by count only. Hundreds of shards that each name thousands of missing files could pass the limits of 20 and 17 MiB, in every new session or under every new leader | Bounded by size too | `TestLargeReportsFitInMessages`, `TestMuchDamageFitsInTheLog` |
| Under a rate limit or with shared downloads, a node that could not read the store counted as waiting for others, and kept its work | It is judged by its rate, like any other | `TestWorkLeavesANodeThatCannotReadTheStore` |
| A replica being copied to a disk that had filled waited for ever, with its repair, drain or job | It moves after 30 s | `TestACopyLeavesADiskThatHasFilled` |
| A node with a damaged piece of a failed job could not be drained or removed | Such replicas move | `TestAFailedJobDoesNotHoldUpADrain` |
| `nodes` showed a cancelled job's store error until the next job | Forgotten with the job | `TestTroubleEndsWithItsJob` |
| Databases were opened at Pebble's newest format. After an upgrade of Pebble, the release before would have set every disk aside as damaged | The format is named | None: the value is the same today |

Each test was also run without its fix, and failed.

## Design

A restore reads top to bottom from the package comment of `internal/restore`, then `internal/load`. Imports point one way, but
the table in the architecture had several packages in the wrong order and lacked six; it was rewritten and checked against
`go list`. `deadcode -test` finds only two documentation examples. The duplicate finder's pairs outside generated code, as far as
they were looked at, are import blocks, lists of constants and test set-up. By eye, totals were converted by hand in seven places
and a folder synced in a second; each is now written once. The hand-written S3 read is justified in [the store client](store-client.md).

## Left

- Job records are never deleted, and `jobs` returns them in one message, which would hold some tens of thousands.
- An export that fails before it prints anything gives `import` an empty input, and so a backup of no tables.
- A cancelled backup whose store forbids deleting tries again every 4 s for ever. One whose store goes for good while it
  writes its root stays paused, cannot be cancelled, and takes one of the four places.
- Resuming a failed backup does not count against those four.
- A repeated table change is recognised only among the last 4,096.
- Any failure to open a database that is not the operating system's sets the disk aside, including a format from a later
  release. Nothing is deleted.
- `verify` with no pattern passes over a table that is being renamed, without saying so.
- A three-line `sleep` and the list of a job's phases are each written more than once.
