# A pasted signature entered the catalog and the logs

- **Found by** an independent test of credentials.
- **How it showed.** `restore ' https://host/c?sig=SECRET'`, with a space in front, failed as a missing folder, and the refusal was stored on every keeper. An endpoint that echoed requests did the same with the servers' own signature.
- **Cause.** The check for mistyped URLs knew only the supported schemes. The errors of net/http quote a malformed answer.
- **Fix.** A relative path that looks like a URL is refused, and so is any URL or path with a signed URL's secret parameter. Queries are cut out of the transport's errors.
- **Cost.** A folder or prefix with `?sig=` in its name cannot be used.
- **Test.** `TestAMistypedURLWithASecretIsNoFoldersName`, `TestAnEchoedSignatureIsNotQuoted`.
