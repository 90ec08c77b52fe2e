# A deleted future point hid roots that had no entry

**Found by** the author of [histories](../restore/one-history.md), by reading.

**How it showed.** Once a misdated point had been given up, a later root with no entry was silently set aside. Restores took an older point, and the former owner went on adding.

**Cause.** Every id between the newest point and the highest ever admitted counted as given up.

**Fix.** A stored root in that range counts so only if the history names it. A copy that brings such points back names them first.

**Cost.** If another program puts several misdated roots back, backups and default restores stop until they are deleted again.

**Test.** `TestPointsThatWereGivenUpExplainNoOtherRoot`.
