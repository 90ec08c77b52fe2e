# Rules for commands

Each rule is followed by the bugs that taught it.

- **Refuse ambiguous input.** Show how to write each meaning.
  - [A mistyped URL was taken for a folder, or for another prefix](../bugs/mistyped-url.md)
  - [`[[:digit:]]` in a glob silently meant something else](../bugs/named-class-in-a-glob.md)
  - [Removing a dead coordinator removed a sound node of the same name](../bugs/namesakes.md)
- **Every byte of one version of an input is imported, set aside or named as skipped.** [A form is stated, not guessed](../testing/import-without-guessing.md).
  - [`--bad-rows` set 49,998 rows aside as one](../bugs/many-rows-set-aside-as-one.md)
  - [`import` left out objects with two slashes in their names](../bugs/import-skips-odd-names.md)
  - [`import` mixed two versions of a file](../bugs/import-mixes-versions.md)
  - [`--bad-rows` set a hole aside as one row](../bugs/hole-set-aside-as-one-row.md)
  - [Two joined exports passed without the piece between them](../bugs/joined-exports-lose-a-piece.md)
  - [`import` took a range of a replaced object](../bugs/import-takes-a-stale-range.md)
  - [`import` dropped an empty row whose folder gave its key](../bugs/import-drops-a-partitions-empty-row.md)
  - [`import` made a row of a blank line](../bugs/import-makes-a-row-of-a-blank-line.md)
  - [`import` misread MySQL's CSV](../bugs/import-misreads-mysqls-csv.md)
  - [`import` cut a cell at a CR between commas](../bugs/import-cuts-a-cell-at-a-cr.md)
  - [`import` took a file that was cut at an escaped line break](../bugs/import-takes-a-cut-at-an-escape.md)
  - [`import` missed a file that a commit lists](../bugs/import-misses-a-committed-file.md)
  - [An object inside a broken record became a row](../bugs/nested-object-becomes-a-row.md)
  - [A folder's name hid the key's column](../bugs/folder-hides-the-key-column.md)
  - [An old `_SUCCESS` vouched for later files](../bugs/old-marker-vouches-for-later-files.md)
  - [`import` took a cut copy for a finished job](../bugs/import-takes-a-cut-copy.md)
  - [`import` stored a bit that was flipped on its way](../bugs/import-stores-a-flipped-bit.md)
  - [`import` waited for itself behind a gateway that queues requests](../bugs/import-deadlocks-behind-a-queue.md)
- **No flag is dropped in silence.** Declare its rules in its help, as `internal/cli/flags.go` describes.
  - [A second `--key` was ignored, and rows were lost](../bugs/second-flag-is-dropped.md)
- **Read paths and URLs as other tools do.** Whatever one command prints, another must accept.
  - [`..` named another backup](../bugs/dotdot-names-another-folder.md)
  - [`s3://b/a%20b` named another backup than it does for the AWS tools](../bugs/needless-escapes.md)
  - [A URL that one command printed was refused by another](../bugs/printed-url-is-refused.md)
- **Truncated output must not look complete.** Mark its start and its end, and count its lines.
  - [An export that was cut at a line's end imported as a whole](../bugs/cut-export-imports.md)
- **A dry run makes real checks.** So does a statement of what is at risk. It counts copies of the data, which a late replica is not.
  - [`recover --catalog --dry-run` accepted any folder](../bugs/catalog-dry-run-checks-nothing.md)
  - [`recover --gone` said that nothing was at risk, and gave up the only copy](../bugs/gone-says-nothing-is-at-risk.md)
- **Say what a command is waiting for.** Wait for an absent node once, however many shards it has.
  - [With one node down, `verify` was silent for minutes](../bugs/verify-waits-for-each-shard.md)
  - [A rename or drop that waited for full disks hung in silence](../bugs/table-change-hangs-on-full-disks.md)
  - [With an expired certificate, `restore` waited for ever](../bugs/misleading-reports.md)
- **An answer at an address may be another process's.** A copied folder has the same addresses and credentials.
  - [`up` on a copy of a cluster's folder said "ready"](../bugs/up-on-a-copy.md)
- **Only an operator founds a cluster, and a folder does so once.**
  - [A second `bootstrap` denied the old tables](../bugs/second-bootstrap.md)
- **Change only what was asked for.** Leave other files alone, even if their content would be the same.
  - [Renewing a certificate reverted `cluster.json`, and could change the role](../bugs/renewal-reverts-a-folder.md)
  - [`up` started nothing on a full disk](../bugs/up-on-a-full-disk.md)
- **A part must not pass for the whole.** A report on some tables says what it left out, and renews no alert for all of them.
  - [Reports that misled](../bugs/misleading-reports.md)
- **A misspelt name must fail.** Report success only with evidence that the target exists.
  - [`cert revoke` succeeded for a name that nobody had](../testing/credentials.md#findings)
