# Long waits, and one crafted listing, held up other tenants' large listings

- **Found by** an independent test of [the limits on requests](requests-cost-more-than-was-counted.md), which had caused both.
- **How it showed.** Eight idle waits for 82,000 names made another tenant's wait for 200 ready tables fail. A listing with 450 spellings of one costly pattern kept its turn for 20 s after its caller had left.
- **Cause.** A wait kept the room that new requests need, for hours. Turns changed only between tables, and equal ends are counted once but matched once for each pattern.
- **Fix.** A wait that has to wait, and a listing past its first page, move to the pool of waiting requests, or are told to ask again. Turns change between patterns too.
  The limit on wildcards rose from 16 to 128 KiB, since it refused 1,500 globs like `*/orders_0001`.
- **Cost.** Very large waits poll every 2 s once that pool is full.
- **Tests.** `TestLongWaitsHoldUpNoOthers` and `TestACostlySelectionStopsBetweenPatterns` in `directory`.
