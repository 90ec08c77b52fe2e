# `import` took a range of a replaced object

- **Found by** an independent test.
- **How it showed.** A cache answered one ranged read of a Parquet file from its old version, with the old ETag. The table was neither version.
- **Cause.** Only the answers of one download were compared.
- **Fix.** Every answer must have the listed ETag, or is asked for again. For Google's store, where a listing's ETag need not be a download's, it must have that of the first answer, and the listed generation.
- **Cost.** No request. An object that really was replaced is refused only after the retries.
- **Tests.** `TestAnAnswerFromAnotherVersionIsAskedForAgain`, `TestAPinnedStoreServesOnlyTheListedVersion`, `TestAStaleObjectFromGooglesStoreIsAskedForAgain`.
