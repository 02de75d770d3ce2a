# A URL passed for a prefix

**Found by** the check of feeds from the field.

**How it showed.** `203.0.113.77/1` listed half of all addresses.

**Cause.** Host bits were dropped.

**Fix.** A prefix with host bits is a bad line, and the error gives both spellings that may be meant.

**Test.** `a_bad_or_unclear_line_is_named`, in `crates/lists`.
