# A cut feed listed a quarter of the internet

**Found by** the check of deployment, config files and feeds.

**How it showed.** A download that ended in `198.51.100.0/2` named 20 of 20 honest contacts.

**Cause.** Host bits were dropped, and nothing looked at how the file ended.

**Fix.** Host bits make a bad line. A last line with no end is refused if it is a short row, if its prefix can have lost a digit, or if it is the start of an entry that the load would drop.

**What does not work.** Refusing every file with no last line end would refuse what many editors save. A cut between two lines leaves a whole feed, which only the download's own status can tell.

**Test.** `a_bad_or_unclear_line_is_named` and `a_download_that_is_cut_within_a_line_or_is_a_sentence_replaces_no_list`, in `crates/lists`.
