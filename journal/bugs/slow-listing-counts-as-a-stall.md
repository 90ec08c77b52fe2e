# A listing that took over 24 s to arrive counted as a stall

- **Found by** an independent test of stores.
- **How it showed.** At 1 Mbit/s, an import of 5,000 files to Azure stored them all, and then failed with "the store moved no data for 24s".
- **Cause.** The clouds' SDKs read a page's body themselves, so nothing reset the watchdog while it arrived.
- **Fix.** The transport, which all three SDKs use, counts the bytes of a listing's answer as progress.
- **Test.** `TestAListingWhoseBytesKeepComingIsNoStall` in `objstore`.
