# Many clients' large puts took a leader past its memory

- **Found by** an independent test of the guards, on a machine that was short of processor time.
- **How it showed.** 200 clients with 2,000 puts of 1 MB in flight took a leader that was sized for 512 MiB to 530 to 800 MiB. At most one put was acknowledged in 12 s.
- **Cause.** Each new call could send 1 MiB, its stream's window, before its handler ran and the budget could refuse it. A refused client sent it all again.
- **A wrong guess.** The queue of waiting calls has no bound in its first 50 ms. With one, the leader still peaked at 520 to 800 MiB.
- **Fix.** The window for all but members is 64 KiB, the least that gRPC allows. Reading an admitted request opens it for the rest. Four runs then peaked at 366 to 411 MiB, and three that were counted acknowledged 20 to 40 puts.
  gRPC has one window for a whole server, and Raft's links need the large one, so members' connections go to a second gRPC server.
- **Cost.** A request of 64 KiB to 1 MiB takes one more round trip. That was not measured.
- **Test.** `TestOnlyMembersMaySendMuchOfARequestBeforeItIsAdmitted`.
