# A monitor saw the keys that bound a rollback

- **Found by** an independent test.
- **How it showed.** `job show` printed `--key-prefix` to a monitor, who may see no keys.
- **Cause.** Operators and monitors got the same description of a job.
- **Fix.** The server clears every field of the type `bytes` in a reply to a caller that may observe and not read (`access/redact.go`), so a later field is covered too. A flag says that there is a range. One error of a comparison quoted a key, and could become a job's reason; it no longer does.
- **Cost.** A monitor's replies are copied once.
- **Test.** `TestAMonitorSeesNoKeyOfARollback`.
