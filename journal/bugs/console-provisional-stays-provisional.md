# An open provisional alert or incident never changed

**Found by** the check of the console in a browser.

**How it showed.** It stayed provisional after its tap had returned.

**Cause.** A dialog was loaded once.

**Fix.** While it shows something provisional, it asks again each second.

**Test.** `web/test/provisional.test.mjs`, on a real cluster with a frozen tap.
