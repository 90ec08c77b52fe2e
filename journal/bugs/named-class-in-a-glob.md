# `[[:digit:]]` in a glob silently meant something else

- **Found by** an independent test of the operator's tools.
- **How it showed.** `tables --tables 't[[:digit:]]'` printed nothing. The pattern matched `td]`, and not `t1`.
- **Cause.** A class ended at its first `]`, so this was a class of seven characters followed by a bracket.
- **Fix.** A pattern with `[:name:]`, `[=a=]` or `[.a.]` in a class is refused. The error shows how to list the characters, and how to quote a table of that name.
- **Rejected.** Supporting them. Their members depend on a shell's locale, so `[[:alpha:]]` would still surprise someone.
- **Test.** `TestANamedClassIsRefusedWithTheWayToWriteIt`.
- **Cost.** A table whose own name holds such a class must be quoted.
