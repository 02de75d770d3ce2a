# J36: a file that shrank ended the process
**Found by** the review of the design, and shown by `files/shrinking-file-*`.

**How it showed.** A capture was emptied while `detect` read it. The process exited at once, and its other source's alerts were missing.

**Cause.** Large files were mapped into memory, and a page that is gone raises `SIGBUS`.

**Fix.** Files are always copied, and the mapping is deleted. A handler that maps zeros over the hole was rejected: frames that had been lent would change while they are read, and be accepted so.

**Cost.** Reading a file that the page cache holds in large folios takes up to twice the time. Live taps, pipes and compressed files were never mapped.

**Test.** `a_file_that_shrinks_ends_only_its_own_source` in `crates/seine/tests/detect.rs`.
