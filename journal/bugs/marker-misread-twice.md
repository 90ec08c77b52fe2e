# Flipped bits made a backup refuse its own repository

**Found by** a search for the cause of one refusal in CI, whose message was not kept.

**How it showed.** With 12% of reads altered, 2 of 151 backups were refused for a wrong key or an unknown format.

**Cause.** A root counts once two readings agree. The marker has under a hundred bytes, so two readings can have the same wrong bit.

**Fix.** Such a refusal needs a second look.

**Cost.** None.

**Tests.** `TestAMarkerThatIsMisreadTwiceAlikeRefusesNothing`.
