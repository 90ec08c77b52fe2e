# An empty namesake hid a lost cluster's last node from `bootstrap`

- **Found by** an independent test of the catalog.
- **How it showed.** One node of a lost cluster still ran, and a new machine had its name. `bootstrap` founded a second cluster in 2 of 6 tries.
- **Cause.** It looked at the last hello under each name, which was sometimes the empty node's.
- **Fix.** It looks at the last from each address. So do three other checks that had the same fault: for another catalog's nodes, for a later catalog at an upgrade from the third release, and for nodes that may know of revocations.
- **Test.** `TestAnEmptyNamesakeHidesNoNodeThatHasFollowedACatalog`.
