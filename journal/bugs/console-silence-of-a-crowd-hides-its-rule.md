# Silencing one crowd hid every incident of its rule

**Found by** the check of the console in a browser.

**How it showed.** One server's `distributed_guessing` was silenced, and so was every other's.

**Cause.** The form began with the rule alone.

**Fix.** It begins with the crowd's server too. A silence with no client or server says what it will hide.

**What does not work.** A silence cannot name a user or a domain, so a crowd with such a subject can only be silenced with its whole rule.

**Test.** `a crowd's silence is for its server, or says that it hides more`, in `web/test/incidents.test.mjs`.
