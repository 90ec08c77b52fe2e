# Room and memory for patches

## The problem

A load is planned against 85% of each disk. A patch, of a rollback or of a standby's point, had only guesses: three times its bytes against the fullest node of all, for one wave, and nothing for a standby.
Independent tests took disks to 94 and 96% with plain use. A committed patch cannot be taken back, so the tables then stayed closed, or half of them were rolled back.

## The rule

A patch is committed only if all of it fits a majority of each shard's nodes. `restore.Rooms.Check` decides that for the job, its dry run and a standby.

- Each write counts twice on every node of its shard, for the log and the table. Compression is not counted, since only the backup's is known.
- Each file counts on the two nodes that get it. Before they are staged, the files must fit in what the writes leave.
- The limit is that of loads. The first version had no exception, and a test of the last release showed what that lost: 1 MB could not be undone on disks at 92%, which took any client's puts. So a rollback of under a thousandth of a disk has the clients' limit. A standby does not, since its points add up.
- Room that has been promised is claimed in the leader's view, so loads, repairs and other patches do not count on it. A new leader forgets the claims. It begins an uncommitted patch again, and finishes a committed one unclaimed.

## When it does not fit

| Option | Verdict |
|---|---|
| Keep the guess, against 85% | A rough trial paused a standby whose disks were at 19% |
| Keep a running total, and load the groups that come after it is reached | The first groups take all the room, and their files stay. Forty tables whose second copies need a few percent would be refused |
| Always count first, and then stage | Every rollback would read its tables twice |
| Delete each wave's files once it has opened | Needs a new order to the nodes, and does not help, since all files are staged before the first wave |
| **Stage hopefully; if that does not fit, drop the patch, count, and divide** | Chosen. Only a job that is short of room pays, and from there it runs the dry run's code |

Dividing sets aside the groups that do not fit alone, then those for which a second copy takes less than the patch, then the largest. In the test that found the bug, the disks now go from 59% to 76%, and the job is refused with nothing changed.
A count can say "fits" and the staging disagree, as when clients write meanwhile. Each further attempt adds a quarter to the estimate, so they end.

## The keys

| Option | Verdict |
|---|---|
| Charge them to the budget of the engine's baselines | They would push out the baselines of the same patch and of the standing backup, and a lost baseline means comparing again |
| Keep them on the disk | Never refuses, but the leader may be the member whose disk is full or stuck |
| Write the catching-up first and the comparison's writes over it, and keep no keys | Files would have an order, which a repeated write could break. That needs two versions in one switch |
| **Digests within a budget of their own** | Chosen. The 240,000 keys of 4 kB that took 960 MB count for 6 MB |
