# A standing backup went back to rotten files after a full point

**Found by** an independent test of repositories.

**How it showed.** Later points failed `inspect --check`, if the full one had another URL option, or was a standing backup's first beside a single backup.

**Cause.** The full point was looked for among succeeded jobs with the very same URL. The limit on jobs in one repository compared URLs likewise.

**Fix.** The catalog records a standing backup's last point without a parent. Any such point counts if the repository lists it, or if its URL names the same place. A new job is also compared with those whose holds or points show at its URL.

**Wrong guesses and rejected fixes.** Changing the comparison in the catalog itself would make two releases apply one log entry differently, so the leader compares before it proposes.

**Cost.** A new field, `Standing.full`, from cluster version 5, so the second case is fixed only after `upgrade finish`. Two more listings when a backup is submitted.

**Tests.** `TestBackupsAreInTheOrderOfTheirCutsWhateverTheirDates`, `TestOptionsMakeNoSecondRepository`, `TestAStandingBackupKnowsItsFolderByTheMarker`.
