# The page's search missed a name in the other case

- **Found by** an independent test of clients: a search for `οδος` did not find `ΟΔΟΣ`.
- **Cause.** Names were compared in lower case, in which a Greek word's last sigma has two forms.
- **Fix.** They are compared by Unicode case folding.
- **Test.** `TestASearchIgnoresCaseInEveryScript` in `internal/cli/ui`.
- **Cost.** None that a user sees.
