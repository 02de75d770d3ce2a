# Silencing one crowd hid every incident of its rule

**Found by** the check of the console in a browser.

**How it showed.** One server's `distributed_guessing` was silenced, and so was every other's.

**Cause.** The form began with the rule alone.

**Fix.** A silence can name a crowd's target, and the form begins with it. One with no target, client or server says what it will hide. Stored silences keep their bytes.

**What did not work.** Beginning with the crowd's server left no way to silence one user or domain, and hid that server's other crowds.

**Test.** `a_crowds_silence_hides_no_other_incident_of_its_rule`, and `a crowd's silence is for its rule and target alone` in `web/test/incidents.test.mjs`.
