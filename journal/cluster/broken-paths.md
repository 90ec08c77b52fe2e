# Broken paths

## Problem

Longshore survived a machine that was cleanly cut off, but not one broken path. Each of these lasted for as long as its cause:

- A node that lost only the leading coordinator kept leading shards whose tables it could not look up.
- A coordinator that no node could reach kept leading, and the job blamed the nodes.
- Two nodes that were cut from each other stalled the drain of a third.
- A node that could dial out but not be reached was given work, and a clone and its original registered in turn without end.
- Two nodes that swapped addresses left every shard without a leader, as all servers hold the same certificate.

A firewall that forgot its connections also stopped everything for 20 s, because new streams were opened on the dead connections.

## Options

| Option | Verdict |
|---|---|
| Give up roles: a node with no session resigns its shards, a coordinator with no sessions resigns, and placement avoids cut pairs | A rule for each role, and more for copies, forwarding, `verify` and backups. With two zones cut from each other only the third could lead, which breaks the balance promise. Not built |
| Proxy each protocol: followers forward sessions, and Raft envelopes take two hops | One mechanism for each protocol. Not built |
| Relay the byte stream in the connection pool | Built. Nothing above the pool knows of it |

Only the last was built, so the comparison is by reasoning. Its cost is bandwidth on the relay's link. Leaders, sources and targets are
not chosen with broken paths in mind: every path works, and a slow one is handled as any slow source is.

What a relay cannot mend is a node that nobody reaches. It is refused a session, which makes it absent, and the rules for absent nodes do the rest.
Peers' complaints alone could not decide that: once the node's replicas have moved nobody complains, and it would be given work again. So
complaints only start a test, and the test is repeated whenever the node asks to return.

## Details that mattered

- **A silent connection is closed only after a new one has been made.** Closing first would answer an overloaded machine with a storm of handshakes.
- **A relay is asked over the connection that is already open,** before a new one is made to it. Most searches are for a member that is simply down.
- **A refused dial returns at once,** and the search goes on in the background. Writes rely on failing fast to move to another replica.
- **Tests of the direct path overlap,** with limits of 3, 6, 3, 12, 3, 6, 3, 24 s and so on. Only short ones would never get past a resolver that
  takes 5 s. Only growing ones would leave a healed path waiting for TCP's next SYN.
- **The probe of a Raft link is small.** A stuck link holds up the probe in any case. Padding it would cost a node with 32 partners 0.6 MB/s just when it is slow.

## What failed

- **The first version took slowness for breakage, and made overload worse.** Any dial over half a second started tests of the direct path, and a search
  in which six members each made a handshake of their own. With 33 processes and the lab's proxies held to three cores of a busy machine, that fed on itself.
  Now a slow dial is its own test, bytes that arrive from a member excuse it, members answer over connections that they already have, relays are tried one
  at a time, a connection that still brings bytes is not closed with a silent one, and a node's testers get longer if the leader's own connection to it was slow.
  The changes were made together, so their separate gains are not known. One run each of `even`, the first two side by side:

  | | Restore | Failures to connect that were logged | Nodes wrongly refused |
  |---|---|---|---|
  | First version | 122 s | 1,889 | 3 |
  | As built | 81 s | 1 | 0 |
  | First release, a few minutes later, with its own scheduler and loader | 53 s | | |

- net/http closes a TLS connection whose negotiated protocol it does not know, so connections reach it under another type.
- `ClientConn.ResetConnectBackoff` races with gRPC's own start of a connection, and was removed. A new route waits for up to a second of back-off instead.
- The check of the member first applied to every caller. `up` asks for a process's health at its listening address, behind the lab's proxies, and hung.

## Results

One machine, with packets dropped by nftables, one run each. Before, none of the first five ended within the 40 s or more that it was given.

| Fault | Now |
|---|---|
| A shard's leader loses the leading coordinator | A table that it had not served answers after 3 s |
| The same during a 5 s restore | The restore ends; 6 s with the set-up |
| The leading coordinator loses every node during a 2 s restore | The restore ends; 4 s with the set-up |
| Two nodes lose each other, and a third is drained | The drain ends; 6 s with the set-up and a wait of 4 s |
| The first of two name servers is silent | The cluster starts and restores in 27 s |
| Every connection is forgotten | Writes go on after 4 s, not 20 |

Twelve machines of two cores in three zones, with an MTU of 1,500. Each read the backup from an emulator of its own, so only the traffic
between members crossed the network. The backup was 302 MB, with `--source peers`. In the runs with readers, one machine in each zone read every ready table three times a second.

| Network | Readers | Restore | Longest wait for any table |
|---|---|---|---|
| Whole | No | 1.9, 2.0, 2.2, 1.9 s | |
| Zones a and b cut from each other 4 s into a restore limited to 20.1 s | Yes | 20.6 s, nothing moved | 3.7 s in zone b, 3.4 s in a, 0.45 s in c |
| Still cut | Yes | 6.8, 6.4, 6.9 s | Within the figures above. None of 146,589 reads failed |
| Still cut | No | 3.0, 2.7, 2.7 s | |
| 3% of every machine's packets lost | Yes | 5.6, 5.8 s; 10 MB in 0.45 to 0.89 s (8 runs) | 0.75 s. None of 17,623 reads failed |
| The same loss, first release | No | 1.8, 2.1 s; 10 MB in 0.51 to 1.6 s (8 runs) | |

Relaying cost about 0.8 s in 2. The runs with readers are slower whatever the fault, and made seven times as many store requests; no run
had readers and a whole network, so the two rows with loss cannot be compared. With the zones cut, the first release counted all of zone b as down.

Tiny restores had been seen to take up to 94 s with 3% loss. That did not recur, with either version. On one machine, with 3% of all packets
dropped, the store's too, 48 restores of 10 MB took 1.0 to 3.6 s, and eight with the first release 1.0 to 3.4 s. So its cause is not known.
