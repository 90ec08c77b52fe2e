# The log of operators' actions could be false, or off

- **Found by** an independent test of credentials.
- **How it showed.** A backup to `file:///home/@/mnt/nightly` was logged as one to `file:///mnt/nightly`. With `--log-level warn`, a dropped table left no record. By reading, an `endpoint` option was hidden, and a long list of tables pushed `replace` out of the record.
- **Cause.** A regular expression guessed which parts of the request's text were secret, the whole text was cut at one length, and the records went through the ordinary logger.
- **Fix.** A URL is logged whole if the check that admits it passes, and otherwise not at all. Each field is shortened by itself. The records ignore the level.
- **Cost.** A record can be longer.
- **Test.** `TestALoggedRequestNamesWhatItActsOn`, `TestActionsAreLoggedAtAnyLevel`.
