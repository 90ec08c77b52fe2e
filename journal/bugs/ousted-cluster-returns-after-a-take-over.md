# An ousted cluster returned through a plain copy, after taking another copy over

- **Found by** reading.
- **How it showed.** A rehearsal added a point to the offsite copy, and was ousted from it. It then took a scratch copy over. A plain copy from there made its point the newest offsite.
- **Fix.** A plain copy refuses a source with a new take-over by a cluster of which the destination has a replaced term. A failback looks the same, and so takes an operator's word: one copy with `--take-over`. Its later terms are no take-overs, so the scheduled copies then go on.
- **Tests.** `TestAnOustedClusterReturnsThroughNoPlainCopy`, and both models of copies.
