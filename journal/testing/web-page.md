# The web page

It must stay quick at 1,000 nodes and a million tables, cost a restoring coordinator little, and leak nothing.

## Who serves it

`longshore ui` does, on the operator's machine. A coordinator would need the browser to hold a client certificate, or a
second port without one. Loopback alone is no guard, as other users and other web sites reach it too. So the path holds a
random token. A cookie would not do, since browsers send a host's cookies to all of its ports. The command opens no
browser, because the address would then show in the process list.

## Searching a million tables

| Option | Verdict |
|---|---|
| Send the list to the browser | Not tried: about 100 MB of JSON for each refresh |
| Ask the coordinator for `*text*` at each key | Not tried: a pass over the catalog for each letter, during a restore |
| **Keep a copy in `ui`, and scan it** | 19 ms a search (`go test ./internal/cli/ui -bench .`), and 82 to 174 ms from typing to the row in Chromium, on a busy machine. No index is needed |

Those figures are for a fake cluster; listing a million real tables was not timed. The copy is refreshed only while a page
asks, and rests nine times as long as a listing took, up to a minute. Shards are read the same way.

## The heat map

Cells are coloured against the median, in five steps. A scale from least to most would paint a healthy cluster's noise in
every colour. Here a healthy cluster is one colour, and in the test's picture of 1,000 nodes the slow one and the dead one
stand out at once. They are also listed by name, since a cell is too small to label.

## Stale and partial things

The page once judged the cluster from its jobs and nodes, and so stayed green with 945 tables unavailable. It now shows the
problems of the `Status` call, and judges nothing itself. Status and jobs are read apart, because a cluster whose catalog is
unavailable cannot list its jobs, but can say why.

| A reading is stale when | Verdict |
|---|---|
| Its last try failed | The first rule. A call that hangs looks current until its timeout, which is 12 s for `Status` |
| It is older than a fixed time | Not tried: a large listing rests for up to a minute on purpose, and would turn grey each time |
| **Its last try failed, or the next is 3 s slower than the last was** | One rule for every part |

A stale part turns grey and gives its age. The header and the problems are emptied instead, since "3 of 3 live" reads as a
verdict in any colour.

The top panel went to the newest unfinished job, which a standing backup or a standby's load nearly always is. Jobs are now
ranked (`foremost` in `page/jobs.js`), and those two have a line of their own above it, so they need the panel only when in trouble.
