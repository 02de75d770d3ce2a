# An IPv4-mapped prefix never matched

**Found by** the check of feeds from the field.

**How it showed.** `::ffff:203.0.113.0/120` named no contact.

**Cause.** Only single addresses were made canonical.

**Fix.** Prefixes and ranges are too. `::ffff:0:0/96` stays IPv6, since lists of bogons have it. A column of masks, which was ignored, is read now.

**Test.** `every_form_of_a_feed_gives_the_same_list`, in `crates/lists`.
