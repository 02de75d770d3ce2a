# Three kinds of bad line passed in a feed

**Found by** a later check of feeds.

**How it showed.** A remark with an odd quote swallowed 50 rows. Addresses with remarks behind a hosts file vanished. A URL on line 1 passed for a header.

**Cause.** Any later quote closed a field, a hosts file's first word was never looked at, and a header was told by its shape alone.

**Fix.** A field that spans lines must close before a delimiter. A public address in a hosts file needs a domain. A header has no URL.

**Test.** `a_bad_or_unclear_line_is_named`, in `crates/lists`.
