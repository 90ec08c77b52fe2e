# A store that denies reads of absent objects got a restore refused

- **Found by** an independent test.
- **How it showed.** `restore`, `backups list` and `backups copy` failed with "access denied" for an entry of the history that never existed, although they could list.
- **Cause.** Listings are not trusted to be whole, so the entry after the last listed one is read too. Any answer but "no such key" was final.
- **Fix.** After a denial, a second listing asks for just that name. If it shows the object or fails, the denial stands. The same goes for a root or tombstone that a listing lacked. What a prune asks before it deletes an object is unchanged, and a new entry is still stored only if its name is free.
- **Cost.** One more request after a denial. To miss an entry now takes two wrong listings and a denial of that one object.
- **Test.** `TestARepositoryIsRestoredFromAStoreThatDeniesReadsOfAbsentObjects`, `TestAListedEntryThatIsDeniedIsNotPassedOver`.
