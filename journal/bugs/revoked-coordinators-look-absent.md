# Revoking two coordinators stopped the catalog, and nothing said why

- **Found by** an independent test.
- **How it showed.** Both commands succeeded. `status` then advised starting coordinators that were running.
- **Fix.** A revocation that leaves no majority is refused. The list of nodes, and the answer of a coordinator without a leader, name revoked coordinators.
- **Test.** `TestMostCoordinatorsCannotBeRevokedAndARevokedOneIsNamed`.
