# Under a retention policy, a prune deleted points but never their objects

**Found by** an independent test of object stores.

**How it showed.** Each prune failed at deleting its own hold, and left another.

**Cause.** Only jobs could mark a hold as released.

**Fix.** Every hold ends in that way if it cannot be deleted. A prune goes on past roots and objects that are too young, and then fails.

**Cost.** A few small objects stay until a later prune.

**Tests.** `TestCommandsWorkUnderARetentionPolicy`.
