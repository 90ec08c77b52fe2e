# A backslash in a glob's class selected other tables

- **Found by** an independent test of clients.
- **How it showed.** `--tables '[a\-z]'` selected every name from `\` to `z`, and not `-`.
- **Cause.** A class ended at its first `]`, and its body was quoted as a whole, backslashes included.
- **Fix.** A class is read character by character, with escapes.
- **Test.** `TestABackslashEscapesInsideAClass` in `backup`.
- **Cost.** A backslash as a member of a class must now be doubled.
