# A report of damage could pass the limit on messages

- **Found by** reading.
- **How it showed.** A report with 4,096 tables, each with eight damaged files of the longest names, encodes to 34 MB. The limit is 20 MiB, and a node would send it again in each new session.
  On real processes it did not show: with all files of 6,000 tables in one shard missing, the reports that were looked at named at most 164, since a download ends soon after its first damaged file.
- **Cause.** Reasons were bounded for each table, but not for a shard. A quick store, or a read-back that finds every table wrong, gives them all at once.
- **Fix.** The texts of one message share 4 MiB. A longer one loses its middle.
- **Rejected.** Reporting fewer tables at a time, which would load the shard again for each lot.
- **Test.** `TestTheDamageOfAShardOfVeryManyTablesFitsInAMessage`.
