# A put under 64 KiB was given up over a very slow uplink

- **Found by** an independent test of clients, at 128 kbit/s, where a larger put worked.
- **Cause.** Only requests of 64 KiB or more asked the server for signs of life. A shorter one also held up the probe for over 2.5 s.
- **Fix.** They are asked for from 8 KiB. Below about 26 kbit/s a shorter request can still be given up.
- **Test.** `TestAShortPutOverAVerySlowLinkIsNotGivenUp` in `internal/transport/route`.
- **Cost.** One more stream for each put of 8 to 64 KiB.
