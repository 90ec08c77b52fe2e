# A command whose terminal closed left its hold behind

- **Found by** an independent test.
- **How it showed.** SIGHUP ended `backups copy` at once, and its hold then blocked every prune.
- **Cause.** Only SIGINT and SIGTERM cancelled a command.
- **Fix.** So does SIGHUP, unless it is ignored, as under `nohup`. A second one does not end the process, since the shell and the kernel may each send one.
- **Cost.** A node or coordinator that gets SIGHUP now stops as it does for SIGTERM.
- **Test.** `TestACopyReleasesItsHoldWhenItsTerminalCloses`.
