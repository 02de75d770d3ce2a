# Feeds with compound types lost entries or were refused

**Found by** the check of the fixes to delivery.

**How it showed.** A domain of the type `phishing_url` was skipped, and a row of `StixFile` refused its feed. The fix for skipped rows had caused it.

**Cause.** The wider match also went for good entries, and did not part camel case.

**Fix.** A good entry is skipped only for a few exact types. A host beside its network's mask is that host, and a footer needs no line end.

**Test.** `every_form_of_a_feed_gives_the_same_list`, in `crates/lists`.
