# A new data folder without `packs/` passed for damage

- **Found by** an independent test of mounts, as a lead.
- **How it showed.** A node's `log/` and `data/` volumes were mounted in a new folder, and `packs/` was not. The node started, though its restored files were missing.
- **Cause.** Only an empty folder counted as unmounted. A missing one counted as lost.
- **Fix.** A data folder that names no disk has never had `packs/`, so it cannot have lost it. The process exits and says what to mount.
- **Cost.** None.
- **Test.** `TestANewRootWaitsForThePacksOfItsVolumes`.
