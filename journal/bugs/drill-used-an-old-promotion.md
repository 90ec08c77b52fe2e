# A drill took the repository over

`job promote --now` leaves the cluster the right to take its repository over with its next backup. An independent test made that cluster a standby again, promoted it as a rehearsal, and backed it up.
The old right was still there, so the drill's writes became the newest point, and the serving cluster was shut out.

The right was tied to the job, and not to the tables that it had opened. It now ends with the first point of any later standby that has no prefix (`TestADrillDoesNotUseAnEarlierPromotion`).

That covered one way of losing the tables. A later test dropped them, restored the repository and backed it up, with the same result. The right now also needs a table that the promotion opened (`TestAPromotionsRightToTakeOverGoesWithItsTables`).
