# Reading from S3

## The problem

A restore makes at least one GET per file: 1.1 million of them, or 3.3 million when every replica reads the
store. With 5 kB files, the cost of a request is most of the cost of the file, in CPU and on the wire.
Pacing also has to see every 503, so a client that retries by itself hides what the pacer steers by.

## Options

32,000 GETs of a 5,000-byte object from the emulator, 32 at a time on 4 cores, three runs each. The CPU
includes the emulator, which ran in the same process.

| Client | CPU per GET | Request bytes |
|---|---|---|
| The AWS SDK's `GetObject` | 355 to 362 µs | 728 |
| The SDK's endpoint rules and signer, with a plain HTTP request | 140 to 150 µs | 372 |

Reads take the second way. The SDK still finds credentials, regions and endpoints, and makes the writes,
which are rare. Its retries are off. The price is parsing error replies ourselves, which one function does
for both paths. It keeps only the error's code, since S3's error replies can repeat key ids and session
tokens.

The emulator's response headers come to 109 bytes. Real stores send more, so with tiny files a capped link
carries somewhat more data here than it would from one of them.

## Credentials that expire

The SDK refreshes credentials only when it knows their expiry, which it does not for keys in a shared file.
After a denial or an expiry, the store reads the standard settings again, at most once a second. So an
operator can put new keys in the file without restarting a node.

## A wrong guess

The first write to a new SeaweedFS took 19 s, and we suspected `Expect: 100-continue` on large uploads. A
100-byte write was just as slow, and later 5 MB ones took 0.1 s: the server waits for volume servers to
rejoin before it grows volumes. Asking it for fewer volumes did not help, so its test is slow.

## One stalled page held up a whole job

`flaky-store` had given 1.02 to 1.04 x the floor in three runs, and then gave 1.28 to 1.33 with seeds 2 and 4. We blamed the machine's
load, but each time the job began exactly 10 s late. Data files are hedged, but the manifest's pages and the 30 nodes' trial reads go
through the plain patient reader, which waited 10 s on a stalled body. At 0.2% of some 35 reads, that is about one run in 14, which
three runs will usually miss. A body's first request is now left after 1 s of silence, at no cost to its patience; later requests
keep the 10 s, so a slow store costs one extra request. The same seeds then took 1.06 and 1.05 x.

## A missing file without the right to list

S3 then answers 403, and the job paused with a reason that named the file and both causes. We took that for a blemish. A test with two tables' files
missing showed a broken P6: after 30 s, 16 of 40 tables were done, where 38 could be. A denied file holds up every table of its shard, and enough
of them look like an outage, in which their retries take the few requests that are sent.

| Option | Verdict |
|---|---|
| Refuse a restore without the right to list | Breaks read-only roles that work today |
| Call any denied file damaged if the root can be read | A policy or key that is wrong for the data alone should pause, and go on by itself |
| The same, but only if a name that cannot exist is denied too | Chosen. With the right to list nothing changes, and without it the job fails, names both causes and can be resumed |

A denied request now costs one or two more. `TestMissingFilesWithoutTheRightToList` ends in 6 s. Many archived or truly denied files can still hold up
other tables, but that job is paused, says why, and goes on by itself.
