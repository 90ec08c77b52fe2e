# A standby silenced the critical alert for a dead cluster

- **Found by** an independent test, with one Prometheus for a cluster and its standby.
- **How it showed.** The whole serving cluster died, and no critical alert fired.
- **Cause.** The rules summed over all targets, so the standby's leader counted. The age of the last backup had the same fault.
- **Fix.** Every rule keeps the label `cluster`. A new rule warns if two coordinators lead under one value of it, which is how clusters without that label look.
- **Rejected:** a label with the cluster's id on every metric. A dead cluster exports nothing, so only Prometheus's own `up` can show it, and that has only the target's labels.
- **Cost.** One label in the scrape configuration.
- **Test.** Two cases in `monitoring/alerts_test.yml`.
