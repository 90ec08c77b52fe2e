# `import` misread MySQL's CSV

- **Found by** an independent test.
- **How it showed.** A line break in a cell kept its backslash. With the flag that the refusal of `\N` advised, every backslash was doubled.
- **Cause.** The check for escapes missed `\0` and a backslash before a line break, and no form had both quotes and these escapes.
- **Fix.** Both are refused without a flag, and `--quoting mysql-csv` reads them.
- **Without `ENCLOSED BY`,** the backslashes were still kept in silence. A cell outside quotes is now refused if all of its backslashes could be MySQL's: `\\`, `\0` or one at its end, and no earlier cell had quotes. Refusing any backslash would stop every CSV with a Windows path.
- **Cost.** One more form. A standard CSV with a cell such as `C:\` needs `--quoting csv`.
- **Tests.** `TestEveryDialectIsReadExactlyOrRefused`, `TestMySQLsUnquotedCSVNeedsItsForm`.
