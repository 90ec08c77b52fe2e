# `import` dropped line 10,001 of a valid CSV file

- **Found by** an independent test of `import`, with the header `id,"size, colour;",price`.
- **Cause.** The trial of `;` as the separator opened a quote and read on. At the limit of 10,000 lines it took one more from the scanner, and did not keep it for the next trial.
- **Fix.** The limit is tested before a line is taken.
- **Test.** `TestTheSearchForASeparatorLosesNoLine`.
- **Cost.** None.
