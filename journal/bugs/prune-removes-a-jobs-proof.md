# A prune stopped standing and paused backups to a folder

**Found by** an independent test of repositories.

**How it showed.** The job asked for its share to be mounted, for good.

**Cause.** A job knew its share by `data` or by its own folder there, and a prune removes those once they are empty.

**Fix.** A job in a repository looks for the marker.

**Cost.** A job pauses if the marker is lost. While a coordinator of the earlier release leads, a new job checks only that the repository's folder exists.

**Tests.** `TestAStandingBackupKnowsItsFolderByTheMarker`.
