# A feed of skipped rows emptied a list

**Found by** the check of deployment, config files and feeds.

**How it showed.** Each row was of the type `url`, and the load exited with 0.

**Cause.** Any result was taken. Types were also matched by parts, so `security` passed for `uri`.

**Fix.** A feed whose rows are all skipped is refused. Types are matched by whole words.

**Test.** `a_bad_or_unclear_line_is_named`, in `crates/lists`.
