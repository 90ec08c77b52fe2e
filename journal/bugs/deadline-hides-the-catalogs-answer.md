# A request's error lost the catalog's advice, now and then

- **Found by** a full run of the tests: `TestEmptyCoordinatorsAndEmptyNodesDenyNoTableBeforeAnOldNodeReachesThem` failed once, and then passed 60 times of 60.
- **How it showed.** `get` said only "context deadline exceeded", where the coordinators had said to run `bootstrap` or `recover --catalog`.
- **Cause,** by reading. The error gives the last look-up's failure, and a look-up that begins just before the deadline has heard nothing.
- **Fix.** One that the deadline cuts short does not replace an earlier answer of the catalog.
- **Cost.** None.
- **Test.** `TestALookUpThatTheDeadlineCutsShortHidesNoEarlierAnswer`.
