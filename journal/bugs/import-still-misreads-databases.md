# `import` still misread databases' files

**Found by** an independent test of the first fix, with files from PostgreSQL.

**How it showed.** One escaped separator under a stray quote left 110 of 1,000 rows. A doubled quote let `\N` pass as text, and `\n` alone was stored as two characters.

**Cause.** The first fix compared only two of the three forms, and took weak signs for proof.

**Fix.** A row settles the file as CSV only if neither other form fits it. Any backslash that could be an escape counts, a quote outside quoted cells outweighs a doubled one, and a cell that encloses a whole row is refused.

**Cost.** A file with tabs whose only backslash is that of `C:\temp` needs `--quoting none`.

**Tests.** `TestADatabasesFileIsNeverMisread`, `TestARowThatReadsInTwoWaysNeedsItsForm`.
