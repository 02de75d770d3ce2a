# A server's error replaced a list

**Found by** the check of deployment, config files and feeds.

**How it showed.** `Rate limit exceeded for 192.0.2.77` loaded as a list of that address.

**Cause.** Words between spaces passed for a table.

**Fix.** A file whose only entry follows other words is refused. If the entry is the first word, or stands between commas, the file may not replace a longer list.

**Test.** `a_bad_or_unclear_line_is_named` and `a_download_that_is_cut_within_a_line_or_is_a_sentence_replaces_no_list`, in `crates/lists`.
