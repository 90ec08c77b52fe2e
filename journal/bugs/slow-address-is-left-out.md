# One slow answer had a lagging address's 404 count as final for 30 s

- **Found by** an independent test, by reading.
- **Cause.** An object is missing only if no address of the store has it. An address that took over 2 s to say was left out of that question for 30 s.
- **Fix.** It is asked once more in the background, and counts again as soon as it answers. While it does not, the others' word stands. Otherwise one dead address would stop every backup, since each asks for objects that are absent.
- **Cost.** One more request for each that is slow.
- **Test.** `TestAnAddressThatWasSlowOnceIsAskedAgain`.
