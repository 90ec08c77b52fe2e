# An Azure URL reached another account

**Found by** an independent test of object stores.

**How it showed.** A copy to one account went to another, and a prune deleted that one's points.

**Cause.** A connection string with a signature has no `AccountName`, so its endpoint was used for any account. Its fields were also mixed with the other variables.

**Fix.** The account is read from the endpoint. Each source of settings is used only if it is not another account's, and a URL whose account cannot be matched is refused.

**Cost.** A connection string with a custom domain needs `AccountName` if URLs have `account`.

**Tests.** `TestAzureSettingsChooseTheAddressAndTheCredentials`.
