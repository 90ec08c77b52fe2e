# Failed tables' reasons quoted keys

- **Found by** an independent test of credentials, by reading.
- **How it showed.** A data file that broke the format failed its table with a reason such as `its keys run from "a" to "z"`. That is stored in the catalog and shown to monitors, who may read no table.
- **Fix.** The checks of a data file name the file, and a key's number where that helps. Only `FileWriter` still quotes keys, to the program that gave them.
- **Rejected.** Hiding reasons from monitors, whose job is to report them. Or cutting keys out of replies, which would rest on the wording of each message, and leave them in the logs.
- **Cost.** The author of a faulty writer must look the keys up in the file.
- **What remains.** A backup that meets a pair past the limits gives its size, and the operator finds its key with `export`. Errors about a broken invariant give a shard's bounds in hexadecimal.
- **Tests.** `TestFilesThatBreakTheFormatAreDamaged` and `TestDamageIsNamedAndTheRestIsReused`.
