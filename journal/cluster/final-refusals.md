# Making a refusal final

## The problem

The command line repeats a call when a coordinator falls silent. With the coordinators paused for 5 s, a restore's second try was
refused with "too few nodes" and the command exited with 1, while its first try, waiting for a lock, went on to open the job.
Tokens already kept two tries from both succeeding. Nothing kept one from succeeding after another had failed.

Reading every command for the same shape found more:

| Command | What could happen |
|---|---|
| `backup`, `node drain`, `table create`, `drop`, `rename` | The same: refused, and then done by an earlier try |
| `job pause`, `resume`, `limit` | No token at all, so a late try could undo a later command |
| `table drop`, `rename` with a shard down | Began, failed after 15 s with "repeat the command", and completed by itself later |
| Any of them, after Ctrl-C or a broken stream | Some printed only the transport's error, which reads as a refusal |
| `restore` of a URL that a job was restoring | A timeout while comparing the two backups counted as a match |
| `restore`, with a node that reconnected during the check of the store | The node counted as having passed |
| `job first` before the plan was written, or with one pattern of several that matched nothing | Exit 0, and no effect |

## Options

| Option | Why or why not |
|---|---|
| Check the call's context before committing | Closes the case that was seen, but a try can pass the check just before it is cancelled, or sit in a socket. Kept, so that Ctrl-C usually starts nothing, but it proves nothing |
| One try at a time for each token, on the leader | Tries may be on two coordinators, or not have arrived |
| Let the client report any refusal after a timeout as "outcome unknown" | True, and needs no server change, but a failover makes every ordinary refusal useless to a script |
| Number the tries, and let a refusal void the earlier ones | Lets a program reuse a token after a refusal, but only if it numbers its tries, which no existing program does |
| **Commit the refusal under the token** | Chosen. The log orders the refusal and every try, and the first wins |

A refusal now costs one catalog write, and is kept among the last 4,096 answers with at most 1 KiB of its text, so that a repeat
gets the same words. The price is that a program must use a new token after a refusal. The lab's own workload did not, which is how
we learnt that this needs an upgrade note.

Two gaps remain. A try that is held up while 4,096 other commands are answered is forgotten; table changes detect that, and the
others rely on their cancelled context. Removing or giving up a coordinator goes through the coordinators' roster, not the catalog,
and has no token.

## A stuck job holds only its own names

A job's tables are written in batches, and until the last one the catalog did not know the names, so it held all of them. If the
leader died and the manifest could not be read again, every create, rename and restore waited in silence.

| Option | Why or why not |
|---|---|
| Hold only the job's prefix | Most restores have none |
| Hold nothing, and pause the job if a name is gone | An application could create and fill a table that was promised to a restore |
| A Bloom filter of the names | At 1% false matches, any other large restore is refused |
| **Sorted 64-bit hashes in the job's record** | Chosen. 512 kB for 64,000 tables, in one log entry, and deleted with the last batch |

Past 1.5 million tables the hashes do not fit an entry. Such a job, like one opened by the first release, holds every name, and
commands are refused with its id. Narrowing those to their prefix looked free, but old logs hold commands that were refused under
the old rule, and replaying them under a new one would give a different catalog.

## An exact name that is also a pattern

Letting the exact name win is convenient, but one table named `*` would then make `backup --tables '*'` leave out all the others
with exit status 0. The command is refused instead, and prints the escaped form.

## Checking it

`lab chaos --commands` checks exit statuses against a model, as a linearizability checker does values. A refused command has no
entry in the history at all, so any effect that it had makes a later read inexplicable. Its first four runs all failed, on a build
in which `backup` still left out tables that were being restored, and the two that were repeated passed once that was fixed.
