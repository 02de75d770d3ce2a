# K32: a mail server's shared LDAP connection was named for its users' typos
**Found by** the check of field use, with Dovecot and OpenLDAP.

**Cause.** `flow_guessing` was the one rule on logins in which a login took nothing back.

**Fix.** It weighs as the others do. Taking back typos alone would still name a server at which five people give up in five minutes, so the crowd's points count too.

**Cost.** Logins to 8 other accounts in the connection buy a further guess, which a new connection always did for nothing. Five on one account are still named.

**Test.** `a_server_may_check_all_its_people_in_one_connection` in `crates/rules/tests/guessing.rs`.
