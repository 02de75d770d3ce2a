# A node read its piped tokens twice

**Found by** the check of the manual.

**How it showed.** With its HTTP port taken, a node hung on a named pipe, or refused its only token.

**Cause.** Each try at a port read the keys first.

**Fix.** The keys are read once a port is bound. A file of zeros is now unusable too, and changes nothing.

**Test.** `gate::tests::a_port_that_is_taken_leaves_piped_tokens_unread` and `a_file_of_zeros_changes_nothing`.
