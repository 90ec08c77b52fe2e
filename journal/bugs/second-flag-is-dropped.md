# A second `--key` was ignored, and rows were lost

`import --key tenant --key id --on-duplicate last` kept two of four rows, and exited with 0. The flag library keeps a flag's last value.
A reading of every command found more of the kind: `--cluster ""` fell back to the variable, `restore --prefix "" --replace` replaced the live tables,
and a dozen flags had no effect beside another. The library also read `--keep-last 010` as octal, so a prune kept 8 points. Each earlier fix had been a check in one command.

**Fix.** One function, `checkFlags`, goes over the parsed command line. It refuses two values, an empty value, a leading zero, and a flag without the one that it needs.
The exceptions are read from each flag's help, so a new flag is strict by default, and the help cannot promise other rules. A test walks every flag of every command.

**Not refused:** the same value twice, which drops nothing; a real command's flags beside `--dry-run`; and `--cluster` where no cluster is used,
which wrappers add to every command, and which gets a note.
