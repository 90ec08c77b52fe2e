# `import` misread MySQL's CSV

- **Found by** an independent test.
- **How it showed.** A line break in a cell kept its backslash. With the flag that the refusal of `\N` advised, every backslash was doubled.
- **Cause.** The check for escapes missed `\0` and a backslash before a line break, and no form had both quotes and these escapes.
- **Fix.** Both are refused without a flag, and `--quoting mysql-csv` reads them.
- **Cost.** One more form. Outside quotes a backslash is still text between commas, as in any standard CSV, so a file without `ENCLOSED BY` needs `--quoting backslash`.
- **Tests.** `TestEveryDialectIsReadExactlyOrRefused`.
