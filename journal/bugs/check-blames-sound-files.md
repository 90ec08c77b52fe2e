# `inspect --check` called a sound file damaged

**Found by** an independent test of recovery and stores.

**How it showed.** A gateway answered one read with its own page, and the check said that the file was short or missing. The manifest's pages were read the same way.

**Cause.** Only a wrong digest was read again. A wrong length or a 404 was believed at once.

**Fix.** Every wrong answer is read again, and is believed only if it comes both before and after a reading of the root that succeeds. An outage or an unmounted
share takes the root too, and is reported as "the backup cannot be reached".

**Test.** `TestAGatewaysPageIsNeverDamageHoweverLongItLasts`.

**Cost.** None for a sound backup. Each damaged file costs a reading of the root, and one of the wrong length is read 16 times.
