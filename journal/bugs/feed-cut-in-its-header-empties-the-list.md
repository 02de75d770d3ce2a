# A feed that was cut in its header emptied a list

**Found by** the check of deployment, config files and feeds.

**How it showed.** The load exited with 0, and no listed contact was named.

**Cause.** Only the text was tested for emptiness, and not the result.

**Fix.** A list with no entries needs a comment. To replace entries, it also needs its last line end.

**Test.** `a_bad_or_unclear_line_is_named` and `a_download_that_is_cut_within_a_line_or_is_a_sentence_replaces_no_list`, in `crates/lists`.
