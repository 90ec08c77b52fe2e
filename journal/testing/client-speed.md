# Where the command line was slower than the Go client

The question was whether any everyday call costs much more than it needs to. The cluster had three local nodes, and one
table of 2 million pairs of 100 bytes (276 MB as shuffled JSON Lines). The 32 cores had a load of 150 to 370 from other
work, so only large ratios of wall times mean anything. The client's CPU time is steadier.

The Go column is `go test ./client -bench . -cluster DIR`. The others are medians of 3 to 9 runs of the command.

| Call | Go client | Command | Command's CPU |
|---|---|---|---|
| `version`, the cost of starting | | 52 ms | 17 ms |
| get, small | 6 ms | 314 ms | 45 ms |
| put, small | 6 ms | 231 ms | 45 ms |
| get, 16 MiB | 114 ms | 864 ms | 196 ms |
| put, 16 MiB | 697 ms | 1,404 ms | 156 ms |
| scan, 10 pairs | 2 ms | 176 ms | 43 ms |
| scan, all | 4.6 to 7.4 s, with 2.2 s of CPU | **33.5 s** | **14.4 s** |
| `scan --json`, all | | 8.2 s | 3.7 s |
| export, 10 pairs | | 59 ms | 35 ms |
| export, all | | 6.6 s | 2.7 s |
| import, 10 pairs | | 152 ms | 70 ms |
| import, all | | 13.0 s | 9.6 s |

A small command pays for starting and for new TLS connections, which a program that keeps a client does not.

The worst gap was the plain `scan`, which should be cheaper than JSON and cost four times as much. To keep text from acting
on a terminal, it looked each character up in four Unicode tables and copied it alone. It now copies runs of plain ASCII
whole, into one buffer that every page reuses. The first 50,000 lines hash the same as before.

| After | Command | Command's CPU |
|---|---|---|
| `scan`, all | 6.6 s | 2.5 s |
| `scan --json`, all | 6.8 s | 2.6 s |

Both are now near the Go client's own cost. Not tried: asking for the next page while the last is printed.
