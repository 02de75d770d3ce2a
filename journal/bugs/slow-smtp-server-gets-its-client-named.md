# A slow SMTP server got its client named as a guesser
**Found by** the check of the fix for tries that other commands cover.

**Cause.** Under TLS, slow replies to recipients or to mails have the sizes and times of delayed refusals.

**Fix.** A mail shows that the client is in. That is a request of 200 bytes or more that follows one as short as DATA, or follows three different replies and no retry.

**Cost.** A guesser can send those sizes too, and then passes for a sender. [The limits](../../docs/limits.md#traffic) have that case.

**Tests.** `a_slow_server_makes_no_tries_of_the_steps_of_a_mail` and `logins/slow-replies-name-an-honest-mail-client.py smtp`.

**The check of this fix** hid a guesser that sent RSET after each try, got in and sent a mail. Recipients come in a row, so a mail now excuses no tries that lie apart: `a_mail_excuses_no_tries_…`.
