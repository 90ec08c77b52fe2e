# A replacement ran again if its job was forgotten before `upgrade finish`

- **Found by** reading [the fix for repeated replacements](repeated-replace-erases-writes.md), and shown by a marked test.
- **How it showed.** Once 1,000 later jobs had ended at cluster version 4, `restore --replace --id ID` counted as new, and discarded the writes since its first run.
- **Cause.** A forgotten job leaves marks in the catalog's header. The fourth release refuses a checkpoint with a field that it does not know, so none was made while a process could still go back.

| Option | Verdict |
|---|---|
| Forget no such job before version 5 | A leader of the fourth release could give the id to a new job, which upgraded coordinators would refuse. Their catalogs would then differ in tables |
| Refuse new jobs that would push it off the list | Stops backups and restores, and `upgrade finish` cannot end that while a machine is down |
| **Make the marks at once, and store them in a record that the fourth release passes on** | Chosen |

- **Fix.** Before version 5, a checkpoint has each mark as an abandoned table of job 0. The fourth release never looks at those, and writes them back. Only the leader's check of a request reads the marks, so coordinators may differ in them.
- **What no fix removes.** A coordinator that runs the fourth release when the job is forgotten keeps no trace of it, as that release's manual says. If its copy of the catalog leads later, a repeat looks exactly like a first use of the id, and refusing both would bar `--replace` for good.
- **Tests.** `TestTheIdOfAReplacementThatWasForgottenInMidUpgradeIsKnown`. Once on real processes: the fourth release replaced a table, and the new one ran 1,003 jobs at version 4.
  The repeat was refused then. It still was after each coordinator had been emptied and refilled under each release, and after `upgrade finish`. A new id worked.
