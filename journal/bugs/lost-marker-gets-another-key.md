# A lost marker came back with another key

**Found by** an independent test of recovery points, by reading.

**How it showed.** A backup or copy with another key, or none, made the marker anew. The right key was then refused.

**Cause.** A missing marker was taken for an empty URL.

**Fix.** The newest point, if there is one, must open with the key.

**Test.** `TestALostMarkerDoesNotComeBackWithAnotherKey`.
