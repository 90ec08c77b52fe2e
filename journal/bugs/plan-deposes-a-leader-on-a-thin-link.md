# On very thin links, a restore's plan deposes the leader

- **Found by** a developer, who tried to make a plan slow for another test.
- **How it showed.** With each coordinator's link at 50 kB/s, the leader lost its lead a few seconds after it had read a manifest of 4,000 tables, and so did the next. The restore began after 71 s. One of 6,000 tables had not begun after ten minutes.
- **Cause.** Probably the job's large log entries, which go to five keepers at once and hold up the heartbeats. That was not traced.
- **Still open.** No fix was tried.
- **Test.** `TestALeaderOnAThinLinkKeepsItsLeadWhileItWritesAPlan`, which is marked.
