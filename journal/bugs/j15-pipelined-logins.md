# J15: a break-in hid behind 2,100 pipelined logins
**Found by** the check of known issues.

**Cause.** A flow remembers 4,096 commands, and later ones got no verdict.

**Fix.** FTP counts the commands beyond that and keeps their one name, and the replies show which were USER and PASS. Such logins have no password, and no user if the names differ.

**Left.** The other readers keep their bounds. Their replies do not say what they answer, or their users cannot be kept in bounded memory. The guesser is named there, and his login is not.

**Test.** `logins_keep_their_verdicts_however_many_wait` in `crates/protocols/tests/protocols/ftp.rs`.
