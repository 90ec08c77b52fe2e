# A large cluster on starved machines never started

- **Found by** the benchmark `thousand`. After five minutes 620 of 1,000 nodes were missing, and they had logged 57,000 stalled handshakes.
- **Cause.** A dial that takes half a second puts its route in doubt, and each doubt tests the direct path every 3 s and asks six members to dial the same address. Where all handshakes are slow,
  every route is in doubt, and the tests add to the overload that made them slow.
- **Fix.** A broken path fails while a process's other handshakes are quick; overload slows them all. So a pool takes the median of its last five successful handshakes, and starts one test or search for each such time
  beyond half a second. With that, 250 nodes on eight cores started in 20 s, where they had not in 200 s. A fixed budget was rejected: one that bridges 50 broken paths in 10 s is far too large for 1,000 starved processes.
- **Test.** `TestSlowHandshakesEverywhereCauseFewMore` in `internal/transport/rpc`. The benchmark was not run again on this version.
- **Cost.** On an overloaded machine, many broken paths are bridged one after another.
