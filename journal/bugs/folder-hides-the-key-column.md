# A folder's name hid the key's column

- **Found by** an independent test.
- **How it showed.** Under `id=5/`, `--key id` took the folder's value, where the last release took the file's column `ID`.
- **Cause.** Once both columns were kept, the exact name won.
- **Fix.** A key or value that may mean either is refused, in CSV and Parquet. JSON's names are always exact.
- **Cost.** To use the folder's value, rename the folder.
- **Tests.** `TestAKeyThatMayBeAColumnOrAFolderIsRefused`.
