# The join made one table of halves of two exports

- **Found by** an independent test.
- **How it showed.** Part 1 read Monday's folder and part 2 Tuesday's. Their files had the same names and sizes, and the join succeeded.
- **Cause.** Parts compared only base names and sizes, so that each machine could mount the files where it liked.
- **Fix.** They compare whole paths or URLs, and times of change or ETags. A folder that is rewritten during an import is now noticed by those too.
- **Rejected.** Hashing each file's ends: every part would read from every file, and still miss a change in the middle.
- **Test.** `TestInputsOfTheSameNamesAndSizesAreToldApart`.
