# A standby's disks were exported as whole in mid-point

An independent test killed a standby while it wrote a patch, and `export --from-disk` printed a mix of two points as a whole table. At rest, every patched table lost its name instead.

The export knew that a rollback leaves a table half changed, by a mark on its fence. A standby's patch raises fences without an order, so it left no mark, and its fence passed for a later rename.

A shard now stores the version of the last patch that has written to it. A table with that fence is whole only if a catalog among the folders shows the patch as closed, or the table as opened since.
A table that the catalog shows in mid-patch or in doubt is not whole either. `TestAnExportOfAStandbysDisksKeepsNamesAndRefusesHalfAPoint` has both cases.
