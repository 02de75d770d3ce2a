# Two piped tokens shared a position

**Found by** the check of the fixes to delivery.

**How it showed.** The second account got no alert.

**Cause.** Both files were `/dev/fd/63`.

**Fix.** A token from a pipe names its account itself. Credentials are read once, for all streams.

**Test.** `target::each_account_has_a_folder_and_the_first_takes_over_an_earlier_releases`.
