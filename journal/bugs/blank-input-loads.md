# The blank output of a failed command loaded as a success

**Found by** an independent test of the fix for empty inputs.

**How it showed.** A file with only a byte-order mark or a line end passed `load`, and as one part of an import. A `scan --json` that failed at once left no trace in its output.

**Cause.** Only an input with no bytes was refused.

**Fix.** Those count as empty, and a failed scan ends its output as a failed export does.

**Cost.** None.

**Tests.** `TestABlankInputCountsAsEmpty`.
