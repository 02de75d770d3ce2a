# K31: LDAP binds without a password counted as logins
**Found by** the check of field use, and by a later check for SASL ANONYMOUS. A sprayer who never got in was said to have logged in.

**Cause.** Every bind was a try unless a short list said otherwise. Active Directory answers the first two steps of its own NTLM bind with `success`.

**Fix.** Those steps, and SASL's ANONYMOUS, GS2, Kerberos and NTLM before its last message, hold no password. The mechanism is now found behind
a length of any form, and is case-blind. Where only the server is seen, a step is known by the challenge in its matched name. It costs nothing.

**Tests.** `only_a_judged_password_is_an_ldap_login` and `a_step_of_ntlm_is_no_login_where_only_the_server_is_seen` in `crates/protocols/tests/protocols/management.rs`.
