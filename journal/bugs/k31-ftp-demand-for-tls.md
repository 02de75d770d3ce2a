# K31: an FTP server's demand for TLS was an unknown user
**Found by** a later check of field use: `user_enumeration` named a NAT address whose users vsftpd turned away for lack of TLS.

**Cause.** Any 530 was a verdict. The mail readers already read the words of a refusal, and FTP's did not.

**Fix.** A 530 to USER or PASS that asks for TLS, or says that the server is full, judges nothing. Whole words are compared, and not those of the user's
name, which some servers repeat. A server with other words still misleads.

**Test.** `a_server_that_wants_tls_or_is_full_has_judged_nothing` in `crates/protocols/tests/protocols/ftp.rs`.
