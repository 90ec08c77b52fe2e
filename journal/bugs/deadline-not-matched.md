# A put that ran out of time did not always match `context.DeadlineExceeded`

- **Found by** an independent test of clients, in 8% of such errors.
- **Cause.** The server's copy of the deadline reset the stream before the client's timer had fired, and only `ctx.Err` was consulted.
- **Fix.** The deadline itself is compared with the clock too.
- **Test.** `TestAnErrorMatchesADeadlineThatTheServerNoticedFirst` in `client`.
- **Cost.** None.
