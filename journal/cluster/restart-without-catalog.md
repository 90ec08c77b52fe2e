# A node that restarts while the catalog is down

**Problem.** An independent check of clients' histories stopped two coordinators, restarted a follower, and killed the other follower.
The table did not serve until the catalog was back. A restarted replica recovers by asking the members in its shard's record, and that record
had to be read after the start. The catalog also gave the peers' addresses, kept removed folders out, and chose between [a clone and its original](twins.md).

## Options

| Option | Result |
|---|---|
| Use the members stored on the disk, with the usual rule for old disks | Unsafe: 11 of 500 simulated seeds. A disk from before a move asks the former members, which have nothing, and recovers without its votes |
| The same, if every other member answers with the same members | 0 of 2,000 seeds, but not kept. The node could not know of its removal, of a clone or of waived fences, so it needed four more rules and could never lead |
| Store every record before acting on it | Not built. It costs a write for each order, and the records are still as old as the disk |
| **Borrow the records from members that are running** | Kept |

A running member's record is as fresh as that of any node which has lost touch with the catalog, and such nodes already serve. It brings the
waived fences with it, and the lender knows which disk, address and run the catalog last admitted under the borrower's name. So the four rules became one check,
and only peers' addresses are stored. A borrower that is running lends in its turn, so every member can restart, one at a time.

A borrowed record creates and deletes nothing. It can be older than what the borrower last acted on, and would then bring back a deleted replica
under its old id, without its votes.

## The rule for old disks

A lender may itself be stale: it was replaced while it was cut off. So a disk that its witnesses have not proven needs every other member to
answer with the same roster, and with no later one in its log. A proven disk has forgotten nothing that counted, and needs no more than before.

The simulation got a spell in which a group moves away from such a lender, and another member is rolled back. Its nodes make no check for twins.

| Rule | Seeds with two leaders or different commands |
|---|---|
| Without the agreement | 17 of 200 |
| With it | 0 of 11,000 |

The condition on a later roster in a log is needed by argument, and has only a unit test.

## What is left

- If no member of a shard is running, as after a power cut, the shard waits for the catalog. Agreement of all three would be enough for Raft.
  But three nodes that were given up, and whose table was dropped, would then serve it again.
- A node on an empty disk, or at a new address, waits for the catalog.

## Asking everybody kept a thousand nodes down

Each second, a node without orders asked every peer for every record that it lacked. After [1,008 nodes restarted](../scale/where-the-time-goes.md), that was about 100 calls with 3,270 shards each, a node and a second,
and nobody had anything to lend. It took over half of the nodes' CPU, and they could no longer keep a session with the leader when one appeared. Ninety nodes had not shown it: their catalog returns within seconds.

| Option | Verdict |
|---|---|
| Pause longer after each fruitless round | Each round still costs peers times shards, and a lender that comes late waits for the pause |
| Ask each peer only for the shards that the disk says they share | A thirty-fifth of the look-ups, but as many calls, and an old disk names the wrong members |
| Let a lender hold the call until it has records | Its answer also carries revocations, which must not wait |
| **Ask eight peers a second in turn, and all only once one offers a record** | Kept. In the same cluster, the machines went from 10% idle to 60% while they waited for the catalog. A cluster of up to nine nodes asks as before |
