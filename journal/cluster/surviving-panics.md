# What a panic in the coordinator ends

Clients repeat a call at the next leader, and a new leader resumes every job. So three coordinators were no protection against a bug that input triggers: [a request](../bugs/unknown-node-crashes-the-leaders.md) or [an object](../bugs/odd-history-crashes-the-leaders.md) killed each in turn.

| A panic in | Ends | Because |
|---|---|---|
| A call | That call, with `INTERNAL` | Clients do not repeat it. Commands say that the outcome is unknown |
| A job's task | That task. The job shows as paused, and the task begins again after 1 to 10 s | The operator can cancel the job, or mend the object |
| The leader's own tasks, or anything under its write lock | The leadership | The view may be half changed, and the next leadership builds a new one |
| The catalog's log and its apply, replication or the engine | The process | Memory may be out of step with the disk, or with the other coordinators |

## Options

- **A bare `recover`** would have turned crashes into hangs. About 70 places released a lock without `defer`, and a child goroutine's panic passes no caller's `recover`. A test now forbids both in the coordinator, its jobs and the packages with which they read backups.
- **Returning a child's panic as an error** is simpler, but callers act on errors: they blame a node, call a file damaged or try another location. So `parallel.Tasks` and `parallel.Group` raise it again in the waiter.
- **Retrying only the step** would reuse a manifest that is half edited, and could store a wrong point. A task begins again from the job's record, as it does under a new leader.
- **Pausing the job in the catalog** needs a new record for the reason, and an operator to resume it. Other causes of a pause end by themselves, and so does this one.
- **Naming the fatal code by its callers** misses the calls that apply or write on a request's goroutine. `parallel.Caught` looks at the stack that the panic unwinds.

## Wrong guesses

- Handing a panic to `Wait` is not enough if the waiter first reads a channel that the child was to fill. Such a child ends the context, or sends in a `defer`.
- A call that panicked under the write lock first got "not the leader", since the leader resigned before the handler had unwound. Its client would have gone on to depose each leader. After a panic, calls now get a second to end.
- The rest between tries first belonged to the leadership. A job that panics under the write lock ends that, and would never have rested.
- A restore's command that panicked after it had opened its job left the job without a task, for good. A planted panic showed that. After a call's panic, the leader starts any job that has none.

## Tests

A recovered panic must not hide a bug. In a test's own process only a `parallel.Planted` is caught, and the tests with real processes look for the line in the logs.
`TestAPanicPausesOnlyItsJob` plants one in each kind of job, with no hook in the product: the stores look for values in their context, whose root panics below a chosen function.

The stores' own goroutines, which dial and fetch credentials, are not covered, nor are those of the transport. They decode no stored object.
