# With one thin path and a slow store, only the thin zone shared

**Found by** running the reproductions of earlier bugs again, after [the leader took over the decision to share](../restore/who-decides-to-share.md).

**How it showed.** Two zones reach the store at 20 MB/s each, and the third at 3. A restore of 400 MB took 20 to 21 s (four runs) and read 2.1 copies. The sixth release takes 12 s and reads 1.15.

**Cause.** A thin zone's plain gain ends the trial after two samples, before the other zones have gained. The verdict then covers only that zone, and is checked after two minutes.

**Fix.** The zones that are not thin have a count of their own, from the trial's first sample. The thin zone gets its verdict as early as before, and the trial goes on for the others until their count decides. The restore takes 11 to 12 s (three runs), and reads 1.16 copies.

**A first try** began that count only after the thin zone's verdict. It took 14 s, and kept the other zones in a trial that they had already lost.

**Cost.** Beside a thin zone, the others may copy for a sample or two longer before they stop.

**Test.** `TestAllZonesShareIfOneIsThinAndTheOthersAreLimitedToo`.
