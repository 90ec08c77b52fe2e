# Uploads signed a header that Google's S3 interface changes

- **Found by** an independent test.
- **How it showed.** A mock showed `accept-encoding` among the signed headers. Google alters that header on the way, and then finds the signature wrong.
- **Cause.** The SDK adds it to turn compression off, which the transport does anyway.
- **Fix.** That step of the SDK is removed from every request.
- **Cost.** None. The real service has not been tried, and a store that ignores conditional writes is still refused, so `gs://` remains the way to use Google's.
- **Test.** `TestAnUploadDoesNotSignAcceptEncoding`.
