# Requests were given up while their bytes were still moving

- **Found by** independent tests of clients.
- **How it showed.** Over a sound link of 8 Mbit/s, `export` printed nothing and failed after a minute. Over an uplink of 0.5 to 2 Mbit/s, a large put ended with "outcome unknown" after 3 s, whatever its timeout.
- **Causes.** A read's first try was cancelled after 3 s although its reply was arriving, and began again from nothing. `export` had 64 pages in flight, which shared the link and so all finished late.
  A put's connection counted as silent, since the probe that should draw an answer waited behind the value.
- **Fix.** A read's limit ends when its reply begins. `export` starts with two pages in flight, adds one for each that arrives within 2 s, and halves them otherwise.
  Before a request of [8 KiB](short-put-on-slow-uplink.md) or more, a client opens a stream on which the server signals each half second in which it has received data. Signals that did not depend on received data were rejected:
  they would hide a path that loses only large packets. Asking the kernel for unacknowledged bytes would not work through a relay or an application's dialer.
- **Tests.** `TestAPutThatIsStillBeingSentIsNotGivenUp` and `TestAReadWhoseReplyIsArrivingIsNotStartedAgain` in `internal/transport/route`. `TestFewPagesShareASlowLink` in `internal/cli/export` tests the new rule by itself.
- **Cost.** One more stream for each long request.
