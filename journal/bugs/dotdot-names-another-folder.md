# `..` named another backup

- **Found by** an independent test of recovery and stores.
- **How it showed.** In a working directory reached through a link, `restore ../backups/monday` restored another backup than the one that `ls` shows, and exited with 0.
- **Cause.** `filepath.Abs`, `Clean` and `Join` remove `..` as text, and `Abs` starts from `$PWD`. The operating system follows the link first.
  `up --dir`, `down --dir`, `--cluster`, `--data` and every other folder flag had the same mistake.
- **Fix.** `fspath.ResolveParents` follows the links before the last `..`. Backup paths, `file://` URLs and every folder flag go through it.
  Resolving every link was rejected: a job stores its URL, and a link such as `/mnt/backups` may lead to different places on different machines.
- **Test.** `TestDotDotMeansWhatItDoesToTheOperatingSystem` in `internal/cli`.
- **Cost.** `missing/../x` is now refused, as it is by other tools.
