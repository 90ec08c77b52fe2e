# Google Cloud Storage and Azure

## The problem

Backups could only be in S3 or a folder. Another cloud has to fit two rules: the pacer must see every throttled request,
and a denial must never look like a missing file, which would fail a table or let clean-up delete a backup.

## Libraries

An earlier study added each choice, for both clouds, to a stripped program of 39.7 MB.

| Choice | Adds | Errors |
|---|---|---|
| gocloud.dev 0.49.0 | 30 MB | Against a mock, Google's 403 became "not found", and 503 became "unknown" |
| Thanos's objstore | 30 MB | Only missing, denied and condition failed |
| Both clouds' SDKs | 28 MB, or 14 without Google's gRPC | All visible |
| Google's JSON API with `x/oauth2`, and Azure's SDK | 7 MB | All visible. Chosen |

Most of that last row turned out to be Apache Arrow, which `azblob` links from 1.8.1 on for a listing format that we do not ask for.
It also raised the version of Snappy that Pebble uses, and needed a retracted version of lz4. With 1.8.4 the clouds add 7.7 MB, and with 1.8.0, 3.0 MB.
The fixes between those versions are to calls that we do not make, so we stay on 1.8.0.

One commit, built with and without the two clouds, on a busy machine:

| | Without | With |
|---|---|---|
| Stripped program, without cgo | 45.6 MB | 48.7 MB |
| `longshore version`, best and median of 200 alternating runs | 10.1 and 16.8 ms | 12.4 and 19.9 ms |
| An idle node's anonymous memory, of nine nodes | 6.3 to 6.8 MiB | 6.7 to 7.1 MiB |
| Its resident pages of files | 32.3 to 32.6 MiB | 33.5 to 34.1 MiB |

Each cloud supplies only four calls and the sorting of its errors. Connections, retries and the renewal of credentials are shared with S3.
So Azure's SDK has its retries off, and is not given the token, since it would keep one that the store has denied.

## What the emulators hide

These come from Google's list of JSON API errors, Azure's lists of error codes and its scalability targets, and users' reports. Mocks test them.

- Google gives one status and reason for a missing object, a missing bucket and a wrong path. A listing decides, unless the message is the usual one.
- Google refuses with 412 for an organization policy, as for a name that is taken. Its list has a separate reason for that, but users' reports
  about other calls show `conditionNotMet`, so the message is checked too.
- Google reports a disabled encryption key and a Requester Pays bucket with 400. The trial upload expects 400 for its wrong checksum, and would have passed.
- Azure throttles with 500 `OperationTimedOut` as well as 503.

## What the tests found

The fault test denies a backup's files above 20 kB, and waits for the job to pause. On all three clouds it was still `running` after 180 s, with no bytes done and no reason.
Each try at a piece stored a few small files, failed, and deleted them, and any stored byte counted as progress. A proxy's limit on request bodies would do the same.

Bytes now count only beyond what a failed retry of the same piece had stored. The first failure sets no such mark, or a job would show as paused
while it makes up for an ordinary outage. The whole test then took 14 to 21 s.

The mock of a managed identity got no request at first. The tests set `AZURE_CLIENT_ID` to nothing, to hide the user's own, and Azure's library takes that for an identity with an empty name.
