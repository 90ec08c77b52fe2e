# An export that was cut at a line's end imported as a whole

**Found by** a review, and shown by independent tests of backups and of clients.

**How it showed.** `export > FILE` filled the disk or was killed, and `import` made a valid backup of the part. The same went for a pipe that broke further on.

**Cause.** `pairs.Guard` ended every write inside a record, but a write to a file can stop at any page's edge, and nothing showed where an export ended.

**Fix.** The first line of an export carries an opening mark and the last a closing one, and `import` refuses input with more of the first kind than of the second.
A mark is three characters of white space before the line's closing brace.

| Option | Verdict |
|---|---|
| Truncate the file after a short write | Covers neither a kill nor a pipe |
| Spoil the first byte, and mend it at the end | Covers no pipe and no file that is opened for appending |
| An opening and a closing line, or field | Every program that reads an export would meet a record that is not a pair, and the first release would refuse to import it |
| White space at the start of the line | `grep '^{"table":"t"'` would lose a pair in silence |
| White space after the brace | A cut just before it passes, and editors trim it |
| White space before the brace | Chosen. Every JSON reader sees the same records as before |

**Tests.** `TestGuardedOutputThatIsCutAtAnyByteIsRefused` and `TestWholeExportsMayBeJoinedSortedAndReadAsJSON`.

**Cost.** A program that compares an export's lines as text, or imports the output of `head` or `grep` on one, must pass them through `jq -c .` first.
Files from other programs and from the first release have no marks, so a cut at the end of a line, or of one part of a joined `.gz` or `.zst`, cannot be told from their end.
