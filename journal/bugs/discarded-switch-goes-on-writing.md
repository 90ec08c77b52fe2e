# A key could change by itself after a rollback was discarded

- **Found by** reading, before any release had it.
- **How it showed.** The catalog opens a switch's tables without waiting for their shards. After a discard, a read could come before the shard's new fence, and a late write of the patch after that read.
- **Fix.** A shard serves no read at a later version while the table's highest fence is that of a switch. To open only once every shard has answered was rejected: one shard that is down would keep the table closed, and that is when an operator discards.
- **Test.** `TestNoReadComesBeforeALateWriteOfASwitch`.
