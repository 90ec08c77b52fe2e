# An operator's patterns could occupy the leading coordinator for minutes

- **Found by** the developer of the request budgets, by reading: only listings and waits take turns.
- **How it showed.** Matching 1,000 patterns such as `*_7x` against 6,400 names took 3.9 s, which makes 39 s for 64,000 tables. A job does that several times.
- **Cause.** A pattern that begins with a wildcard ran its regular expression on every name.
- **Fix.** A name must first contain the pattern's longest plain text. The same match takes 0.13 s.
- **What remains.** Patterns that are made to be slow, with no plain text, are still not paced in a job. Only an operator can send them, who can also drop every table.
- **Tests.** `TestANameWithoutAPatternsTextCostsNoRegularExpression`, and `TestAPatternMatchesAsIfAllOfItWereCompiled` for the answers. `TestACostlySelectionStopsBetweenPatterns` now ends its patterns in `[y]`, to keep them costly.
