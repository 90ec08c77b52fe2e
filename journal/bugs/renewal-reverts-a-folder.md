# Renewing a certificate reverted `cluster.json`, and could change the role

- **Found by** an independent test of the operator's tools.
- **How it showed.** After a coordinator had moved, `cert issue` put the authority's old addresses back into an edited folder. With another `--role`, it turned a node's folder into a client's, or a client's into an operator's. It said neither.
- **Cause.** A renewal wrote the whole folder, as a first issue does.
- **Fix.** A renewal writes only the credentials, and says so if the addresses differ from the authority's. It refuses another role, and a `cluster.json` that it cannot read.
- **Test.** `TestRenewingKeepsAFoldersAddressesAndRole`.
- **Cost.** To hand out the authority's addresses by a renewal, delete the folder's `cluster.json` first.
