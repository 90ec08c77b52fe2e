# A scan crashed each leader of its shard in turn

- **Found by** an independent reading of scans that read ahead, before their release. On real processes, one `scan` ended two of three nodes.
- **Cause.** A node divides a scan at keys from its files' indexes, and removes the 8-byte table id from each. Pebble shortens those keys.
  Between tables 255 and 256 it wrote one of 7 bytes, which still sorts within table 255. Any id that ends in 0xff will do, if a block and a part both end with that table.
- **Fix.** `Lease.Divide` leaves out keys that are no longer than a table id.
- **Test.** `TestDivideReturnsNoKeyThatIsShorterThanATableID`. The earlier test used tables 1 and 2.
