# A second gap lost a success that only a login gets (X24)
**Found by** [reading the limits again](../limits-read-again.md).

**Cause.** At a further gap a pipelining client's held successes were dropped, since one may be a public page's. FTP's 230 and SMTP's 235 cannot be.

**Fix.** Such a success is reported with no user, at the next rest. A gap can hold another USER, so the name is not known. In HTTP and POP3 the limit stands.

**Cost.** None.

**Test.** `a_success_that_only_a_login_gets_outlasts_a_second_gap`, which failed with `21 1 17: []`.
