# The code against its libraries

A model read Longshore's uses of its libraries against their sources, looking for wrong results, loss, leaked secrets and
hangs. Raft is not covered here. No real S3 was reached: the store tests use local mocks, the emulator and SeaweedFS.

| Library | Version | Source that was opened |
|---|---|---|
| Pebble | v2.1.7 | Loading of external files and the syncs in `ingest.go`, `sstable.NewReader`, block compression, the compaction iterator's order check, where obsolete points are hidden, `ValueAndErr`, `LogData` |
| gRPC | v1.85.0 | Retries and `finish` in `stream.go`, where a stream is marked unprocessed, `writeStatus`, header limits, the proxy rule |
| AWS SDK | v1.51.2, with `config` v1.34.3, `credentials` v1.22.3 and `s3` v1.119.3 | The credentials cache, the container provider, default timeouts, the checksum middleware |
| S3 | | AWS's pages on conditional writes and on 403 for missing objects; other stores' issues on `aws-chunked` |
| klauspost/compress | v1.20.1 | None: a two-part file of each format was cut at every byte |

For `net/http` and `crypto/tls`, only Longshore's side was read.

## Mismatches

Each test was run without its fix, and failed.

| The library does this | So Longshore did this | Now | Test |
|---|---|---|---|
| Pebble checks nothing in an external file, and a scan does not use the index's keys | A file from another program, with a wrong index or unsorted keys, read back with the right checksum and was reported loaded. `Get` did not find some of its keys. `inspect --check` passed the wrong index too | Such files are scanned, and every key is looked up, before they are attached | `TestOtherProgramsMistakesAreDamage`, `TestAWrongIndexIsDamage` |
| It panics on a block with LZ4, zlib or any compression that it lacks | The node crashed in the read-back | The file is named as damaged | The first of those |
| It gives all of an attached file's records one sequence number | A file with two versions of a key, such as one copied out of a Pebble database, was loaded. One write and a compaction then panicked on Pebble's own goroutine | The same | The same |
| Protobuf refuses a string that is not UTF-8 | An error that quoted such a path or file content could not be sent. Reports are repeated in each session, so the node would have lost every one | Reports' texts are mended as they are sent, and such a backup path is refused | `TestErrorsThatAreNotUTF8AreReported`, `TestNormalizeRefusesWithoutEchoing` |
| gRPC drops the details of a status with such a message | The error lost its reason | Mended in `api.Errorf` | `TestAReasonSurvivesAMessageThatIsNotUTF8` |
| Over TLS only, the SDK frames an upload to append its checksum. Some stores refuse that, and some keep the frames as data | No test used TLS to a store. On the second kind, `import` would have succeeded with unreadable files | The checksum is computed first and sent as a header | `TestUploadsOverTLSAreNotFramed` |
| The SDK's request for credentials has no timeout, ignores cancellation, and is shared by all callers | One unanswered request blocked a store for good | 10 s, and then the SDK asks again | `TestASilentSourceOfCredentialsIsAskedAgain` |
| The endpoint rules also choose the name and region to sign for | Reads were always signed for `s3`, which is wrong for a directory bucket | Reads follow the rules, and writes use the same plain signature | `TestReadsAreSignedAsWritesAre` |
| A repeated conditional write gets 412 from its own first attempt | If the read that tells whose root it is failed too, the answer was "exists", and `import` deleted the files of its own backup | The outcome is reported as unknown, and nothing is deleted | `TestAWriteOfUnknownOutcomeIsNotCalledTaken` |
| A store may ignore `If-None-Match` | It passed the trial write, and the later of two backups replaced the other's root | `backup` writes its probe twice and refuses such a store. So does `import` | `TestAStoreWithoutConditionalWritesIsRefused`, `TestABackupMadeDuringAnImportIsKept` |
| Without `s3:ListBucket`, S3 answers 403 for a missing object. A name over 1,024 bytes gets a 400 | The first gave no hint, and the second was retried | Both say what to do | `TestRefusalsThatNoRetryCures` |
| klauspost's gzip takes a cut inside a later part's file name for the end | `import` of such a file succeeded with the earlier parts | The standard library's reader. Its speed was not compared | `TestACutInsideACompressedFileIsAnError` |

### Which files to scan

| Option | Verdict |
|---|---|
| Scan every file on every replica | A read-back on all three, which [was already turned down](../restore/read-back.md) |
| Check the order in the read-back | Misses a wrong index, and comes after a crash |
| Compare the iterator's count of internal points with the pairs | Pebble hides old versions from iterators, though not from compactions |
| Scan what Pebble's own writer does not vouch for | Chosen |

Only Pebble writes the columnar formats, and its writer enforces order and builds the index. Such a file is trusted if
its table's records, by the files' properties, are as many as its pairs. That costs 26 µs a file (one run, from memory,
on a busy machine). Everything else is scanned, by the function that `inspect --check` uses; the loader had its own, weaker
copy. Shards of tiny files skip both steps, because rewriting keeps only pairs and refuses any out of order.

## Checked and found right

- **Pebble.** Ingests sync the object catalog and wait for overlapping memtables. `LogData(nil)` is not an empty batch, so
  `SyncData` does sync. An error from `ValueAndErr` comes back from `Close`. Values are copied before their closer runs.
  Files of every format from Pebblev1 to v7, with Zstandard and two-level indexes, serve each key under a synthetic prefix
  (`TestOtherProgramsFilesServeEveryKey`). [The engine's entry](../restore/ingest.md) has the earlier reading of excise and of damage.
- **gRPC.** It retries by itself only a stream that the server never began, and no retry policy is set, so a write is
  applied at most once. It fills in the peer exactly when the last attempt had a stream, which is what [the client's
  retries](../cluster/client-retries.md) rest on. Clients ping every 10 s and servers allow 5 s. With our dialer, proxy settings are
  not used. Routes, orders, reports, manifests, pieces and scans are bounded well under the limit of 20 MiB.
- **S3.** A 409 on a conditional write is retried, as AWS advises. Redirects are not followed, bodies are not
  decompressed, and a range's start and the object's size are checked. A listing that ends early fails a backup and
  cannot pass one. No call that can answer 200 with an error (copy, multipart) is used, and files are far below 5 GiB.
  Six malformed credentials files put no secret in the output.
- **Compression.** Zstandard reported every cut inside a frame. An empty input is refused as having no records.

## Left

- A cut exactly between two parts of a joined `.gz` or `.zst` file cannot be seen.

Four more were left here, and fixed in [the review of the design](review.md#the-design-read-again). A fifth, a missing file
without `s3:ListBucket`, is in [the store client](../restore/store-client.md#a-missing-file-without-the-right-to-list).
