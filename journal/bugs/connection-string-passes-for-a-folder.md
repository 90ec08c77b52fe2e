# An Azure connection string passed for a folder's name

- **Found by** an independent test of the guards.
- **How it showed.** Typed in place of a URL, it was accepted, and its key was logged.
- **Cause.** [The check for pasted secrets](pasted-signature-is-stored.md) knew only the parameters of signed URLs.
- **Fix.** It also refuses `AccountKey=` and `SharedAccessSignature=` at the start or after a semicolon. A folder such as `data/accountkey=7` stays valid.
- **Cost.** None.
- **Test.** `TestAMistypedURLWithASecretIsNoFoldersName`.
