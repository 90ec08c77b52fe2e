# `--verify-only` passed a backup that was already broken

**Found by** an independent test of the fixes to repeated commands.

**How it showed.** It attached to an earlier check that had read the files before they went, and exited with 0.

**Cause.** A running check stood for a new one, even if the root had gone.

**Fix.** It attaches only by `--id`, and never without a root.

**Cost.** A repeat without `--id` reads everything again. The test that demanded attaching now demands it with the id.

**Tests.** `TestAJobThatVerifiesSpeaksOnlyForItsOwnCopy`.
