# A frozen cluster refused a create with the reason for a taken name

- **Found by** an independent test.
- **How it showed.** `CreateTable` and `DropTable` matched none of the Go client's errors in a frozen cluster, or with a node down. Other languages got `REFUSED`, which the manual explained as a taken name.
- **Cause.** Every refusal by the catalog became `REFUSED`, and the client told one of them apart by its text.
- **Fix.** The catalog's errors have types, and `tableRefusal` maps them to `FROZEN`, `BEING_RESTORED` and `GAVE_UP`. A taken name stays `REFUSED`, as existing programs expect, and carries `name_taken` as proof.
- **Rejected.** `UNAVAILABLE` for absent nodes. Clients repeat that with the same token, and a refusal is final for its token, so they would never succeed.
- **Cost.** One new reason and one field. Until cluster version 7, the repeat of a refused request gets a bare `REFUSED`.
- **Tests.** `TestEveryRequestTellsTheTruthInEveryState`, `TestALimitedClientLearnsNothingFromAnothersToken`.
