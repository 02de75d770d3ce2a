# J27: some SSH connections are miscounted (open)
**Found by** the matrix of real clients and servers. `testing/bugs/logins/ssh-tries-are-miscounted.py` shows it.

**Why it stays.** The reader sees only sizes and times, and [the table of cases](../../crates/protocols/README.md#ssh) names for each the other exchange that has the same.
A request for the methods of a user with a long name equals a short password, and an Ed25519 offer a padded one. Reading such a pair the other way moves the error
to the other client. No change was tried in this round.
