# A scope could be wider than it looked

- **Found by** an independent test of credentials. The manual had it as a caveat.
- **How it showed.** `--tables 't[1]'` also covered `t1`, and `'a/*,b/*'` was one pattern.
- **Cause.** Scopes use the commands' globs. Those refuse an ambiguous pattern by looking at the tables, which issuing cannot do.
- **Fix.** A new scope has only the star as a wildcard, and other special characters must be escaped.
- **Rejected.** Reading those characters as plain, since existing certificates would then mean two things during an upgrade.
- **Cost.** `t[0-9]` takes ten patterns.
- **Test.** `TestANewScopeIsNoWiderThanItLooksAndAnOldOneIsRenewed`.
