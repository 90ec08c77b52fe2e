# Rules for tests

Each rule is followed by the bugs that taught it.

- **Treat an occasional failure as a bug in the product.** Many were. Force the suspected trigger before blaming the test.
  - [A clean stop cut off a write that arrived late](../bugs/clean-stop-cuts-off-a-late-write.md)
  - [A moment's silence hid why the store refused a restore](../bugs/stall-hid-denial.md)
  - [A rebuilt shard was called lost again for a moment](../bugs/rebuilt-shard-lost-again.md)
  - [A write to a new folder could say that the folder had gone](../bugs/first-put-finds-its-folder-gone.md)
- **Replace a wrong test with one as strict.** Put the bug back, and see the new test fail. A longer limit is only looser.
  - [Tests that failed now and then](../bugs/unsteady-tests.md)
  - [`TestReplicasMove` failed now and then](../bugs/moved-replica-test-raced.md)
- **Count events instead of seconds.** Refusals and ticks slow down with the machine. Test timers in fake time.
  - [Tests that failed now and then](../bugs/unsteady-tests.md)
- **Do not starve a test that uses real time.** The product rightly takes a stalled process for a failed one. Keep large files off Pebble's in-memory file system, which copies a file at each sync.
  - [Tests that failed now and then](../bugs/unsteady-tests.md)
- **Test a fix as hard as a feature.** Fixes have been incomplete, and have caused regressions.
  - [A moment without file descriptors crashed a node, with no legible reason](../bugs/no-file-descriptor-crashes-a-node.md)
  - [`table wait` said that a restore had failed, after a rebuild that it outlived](../bugs/wait-fails-after-a-rebuild.md)
- **Random faults share their author's assumptions.** Have someone else read the code against the manual, and aim at what they find. Test features together.
  - [Reading found three wrong answers that 100,000 seeds had missed](../cluster/catalog-keepers.md#what-was-wrong-at-first)
  - [Reading found four faults of repositories, and random faults none](../testing/promises-together.md#findings)
- **Let seeds choose the options and the timing.** Defaults, and nodes that all return in one step, hide bugs.
  - [With one ready copy, a node opened thousands of connections a second](../bugs/choice-of-passes-undoes-itself.md)
  - [A shard had two replicas in one zone after that zone's outage](../bugs/balancing-doubles-up-beside-a-drain.md)
- **Show that a test reaches its case.** Wait for the state that it needs, and plant a fault to see its checker fail.
  - [A test of rejoining could pass with no coordinator rejoining](../cluster/catalog-keepers.md#a-term-that-is-used-twice)
  - [A test killed a node before it had heard of the catalog](../cluster/founding.md#a-node-that-never-heard-of-the-founding)
