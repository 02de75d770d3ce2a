# One word in an FTP refusal hid all guessing
**Found by** the check of the fixes to readers and rules, with a made-up wording: "530 Login incorrect. A maximum of 3 attempts is allowed."

**Cause.** Any word for TLS or a full server made a 530 no verdict.

**Fix.** A 530 that blames the credentials is a verdict, whatever else it says. "Failed" blames them unless something is demanded, as in "Login failed: TLS required".

**Left.** A server with other words still misleads.

**Test.** `a_server_that_wants_tls_or_is_full_has_judged_nothing` in `crates/protocols/tests/protocols/ftp.rs`.

**More words (J51).** "Too many connections" and "busy" were verdicts too, and are now none. That test failed with `["?ssl-admin"]`.
The rest is impossible: 530 is the code of both cases, and words that say neither, such as "Permission denied", are the same frames for both.
