# `freeze` stopped writes although no last backup could be made

- **Found by** an independent test.
- **How it showed.** With the standing backup's store down, `freeze` succeeded, and the outage then lasted until the store was back or someone ran `unfreeze`.
- **Cause.** The freeze first asks each standing backup for a point, and took any trouble as a reason to stop waiting and go on.
- **Fix.** It needs that point. If the job's last try has failed, or the point is still held up 20 s after its first trouble, the freeze is refused with the cause, and names `freeze --now`. A job that an operator has paused is passed over, as before.
- **Cost.** Beside a failing standing backup, a freeze takes `--now`, even if the last backup goes elsewhere. Passing trouble delays it.
- **Test.** `TestAFreezeStopsNoWritesWhileTheStandingBackupsStoreIsDown`. Two tests of frozen backups now expect the refusal, and then pass `--now`.
