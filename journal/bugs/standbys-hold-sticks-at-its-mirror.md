# A standby's hold stuck at its mirror

- **Found by** an independent test.
- **How it showed.** The mirror was an off-site copy that was filled now and then. Its prunes deleted nothing for a day.
- **Cause.** The standby moved its hold only to the very point that it built on, which a lagging copy never had.
- **Fix.** A location that lacks that point gets the hold on its last earlier one. That still keeps every later point that arrives.
- **Cost.** One short listing every 10 s at such a location.
- **Test.** `TestAStandbyLetsItsLaggingMirrorBePruned`.
