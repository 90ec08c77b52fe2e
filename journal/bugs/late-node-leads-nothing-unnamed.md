# A restore succeeded while a node led nothing, and did not name it

- **Found by** the lab's row `weak/fleet`, in one run of three, and then in two of two with that seed. In both, the node had been logged as slow under a second before the job's end.
- **How it showed.** At the job's success one of 24 nodes led no shard, where P5 allows 6 to 16 unless the summary names the node.
- **Cause,** by reading, and then in the simulation. The balancer leaves out of the leaders' counts every node that may not lead, which includes one whose disk or process has been late for a moment. The summary named only those that were failing or draining.
- **Fix.** Both use the same rule: the summary names each live node that may not lead. That this was the cause of the lab's run is likely: three more runs with that seed passed. They took 2.46, 1.25 and 1.26 floors, on a host whose load was not recorded.
- **Cost.** A summary also names a node whose disk is full, or that cannot reach the store.
- **Test.** `TestASummaryNamesANodeThatIsTooLateToLead`.
