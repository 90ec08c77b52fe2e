# A truncated listing was taken for a whole one

**Found by** a reading of other systems' bug reports, and shown on a mock store.

**How it showed.** The store said `IsTruncated` and gave no continuation token. A backup of over 1,000 files failed, blamed a file that was there, and left objects behind.

**Cause.** An empty token meant the end. The SDK also parses any markup, a gateway's page included, as an empty listing.

**Fix.** Such a listing goes on after its last key, and fails if that makes no progress. An answer with neither `IsTruncated` nor the bucket's name is passing trouble.

**Tests.** `TestAListingWithoutTokensGoesOnFromItsLastKey` and `TestAGatewaysPageIsPassingTrouble`. **Cost.** None.
