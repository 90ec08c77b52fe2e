# Errors about a store or an input hid their cause

**Found by** a reading of other systems' bug reports, and shown on mock servers.

| What happened | What was said | What is said now | Test |
|---|---|---|---|
| The token service refused a role | "No usable AWS credentials" | Which source failed, and its code. An outage of that source is retried | `TestAFailedSourceOfCredentialsIsNamed` |
| S3 answered 307 for a young bucket in another region | An outage, after ten tries | The region to add to the URL. Any other redirect is named as one | `TestARedirectIsExplained` |
| A file system cannot sync a directory | An outage, after ten tries | That, at once. Going on without the sync could lose a finished backup in a power cut | `TestAFileSystemThatCannotSyncADirectoryIsNamed` |
| Compressed input on stdin, or a Zstandard window over 512 MiB | Bad JSON, or the library's bare error | What the input is, and how to pipe it in | `TestCompressedInputThatIsNotReadIsExplained` |

**Cause.** Each fell through to a general case. A credential provider's own error is still never quoted, since it can hold a token.

**Cost.** None.
