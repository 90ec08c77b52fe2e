# The web page hid what an outage affects

- **Found by** an independent test.
- **How it showed.** With the catalog down, the page listed no tables, although `longshore tables` named the unavailable ones, and its problems were up to 10 s old without saying so.
  It also flashed "state is not known" as it opened, let a finished job displace a standing backup, and gave a standby's tables no reason for `restoring`.
- **Causes.** The page had its own way to list tables, without the command's fallback. The status is read only while a page is open, so the first answer was always overdue.
- **Fix.** The page and the command share the unconfirmed list, which the page greys out. Problems show their age after 5 s. A reading that nobody had asked for is told apart from a late one. The listing says why a standby's table is hidden, for `tables` too.
- **Cost.** None.
- **Tests.** `TestThePageListsUnavailableTablesWhileTheCatalogIsDown`, `TestAReadingThatNobodyAskedForIsNoSignOfAnOutage`, `TestThePageInABrowser` and `TestAStandbysTablesSayWhyTheyAreHidden`.
