# A keeper without its key changed its data folder
- **Found by** CI: `a_keeper_without_its_key_changes_nothing_…` failed once. On a fast disk it passed 400 of 400 runs, and with syncs of up to 5 or 10 ms it failed 15 of 300.
- **Cause.** A keeper saves its map just as a file ends. The test's kill left that write's temporary file, and the next start deleted it before it checked the key. No data was lost. 0.4.0 does the same.
- **Fix.** The folder is tidied only once the key has shown whose it is. It costs nothing.
- **Test.** The same test, which now always leaves such a file, and so always fails without the fix. With it, 200 of 200 runs passed with slow syncs.
