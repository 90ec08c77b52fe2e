# A job blamed the disks when the processors were the limit

- **Found by** an independent test of jobs.
- **How it showed.** With three nodes on one core and a fast disk, 13 of 19 polls said "the nodes' disks are the limit".
- **Cause.** A node blamed its disk whenever writes waited for their turn. They also do while those that have the turn wait for a core.
- **Fix.** If more goroutines wait for a core than there are cores, it blames the processor. The same run then named the processors in 18 of 18 polls while it loaded.
- **Rejected.** The process's share of processor time, which is low when other programs take its cores.
- **Cost.** Not measured. A zone that is behind hands its leads on only while its nodes blame their processors, which they now do more often.
- **Test.** `TestWritesThatQueueBehindBusyCoresDoNotBlameTheDisk`.
