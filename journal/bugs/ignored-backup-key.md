# The operator's backup key was ignored

With `LONGSHORE_BACKUP_KEY` set in the operator's shell, and not for the coordinators, `backup` wrote plain text and exited with 0. A job uses only the coordinators' key.
`up --backup-key` on a running cluster said "ready", and changed no key. A `restore` with the right key in the variable was told that "the key given" was wrong.

**Fix.** These commands compare the named key's id with the one that a coordinator states in every handshake, and refuse if they differ.
That needs no new field, so it works against the previous release. `TestAKeyThatTheCoordinatorsLackIsNotIgnored` covers it.
