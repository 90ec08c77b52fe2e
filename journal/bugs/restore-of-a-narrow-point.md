# A plain restore took a point that had only some tables

**Found by** an independent test of recovery points.

**How it showed.** After one `backup --repo --tables` into a repository of whole points, `restore` brought back one table of three, warned, and exited with 0.

**Cause.** The newest point was chosen by its id alone.

**Fix.** Without `--point`, a restore is refused if the point's patterns leave out a selected table that the last earlier point of another selection has. Choosing that earlier point instead would silently give older data.

**Cost.** If the chosen point has patterns, every root is read, and one list of tables for each other selection.

The rule also covers partial points, and `plan`. `inspect` changes nothing, so it still shows such a point, with a note.

**Test.** The end-to-end test in `points_test.go` that adds a point of the table `spare`.
