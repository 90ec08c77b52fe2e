# With one thin path and a slow store, only the thin zone shares (open)

**Found by** running the reproductions of earlier bugs again, after [the leader took over the decision to share](../restore/who-decides-to-share.md).

**How it shows.** Two zones reach the store at 20 MB/s each, and the third at 3. A restore of 400 MB takes 20 to 21 s (four runs) and reads 2.1 copies. The sixth release takes 12 s and reads 1.15.

**Likely cause,** from the traffic and the code. A thin zone's plain gain ends the trial after two samples, before the other zones have gained. The verdict then covers only that zone, and is checked after two minutes.

**Not fixed.** It was found too late to time a change against `thin-path/zone`, for which that rule exists. Try letting the trial go on for the other zones after the thin one has its verdict.

**Test.** `TestAllZonesShareIfOneIsThinAndTheOthersAreLimitedToo`, marked. It feeds the decision such samples, and runs no processes.
