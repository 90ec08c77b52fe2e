# `status` named the absent keepers, but not the absent witnesses

- **Found by** CI.
- **How it showed.** With a coordinator and four of six nodes down, `status` did not say that the catalog also needed that coordinator or more witnesses.
- **Cause.** The note about keepers replaced any other. The test had passed only because its cluster had no table, and so no keepers, until `up` began to found the catalog.
- **Fix.** Both notes are given.
- **Cost.** None.
- **Test.** `TestStatusNamesTheWitnessesThatTheCatalogWaitsFor`.
