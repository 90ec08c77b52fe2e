# `import` failed in an immutable container

- **Found by** an independent test.
- **How it showed.** In a container that denies an overwrite before it checks the condition, `backup` and `backups copy` passed their probe of conditional writes, and `import` did not.
- **Cause.** The probe's three callers each had a rule of their own for a denial: a size, nothing at all, and a failure.
- **Fix.** `backup.CheckConditional` has the one rule: a denied second write passes if the object still has the first one's bytes.
- **Cost.** One read, in such a store.
- **Tests.** `TestAStoreMayDenyAnOverwriteIfItKeepsTheObject`.
