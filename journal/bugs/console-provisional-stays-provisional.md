# An open provisional alert or incident never changed

**Found by** the check of the console in a browser.

**How it showed.** It stayed provisional after its tap had returned.

**Cause.** A dialog was loaded once.

**Fix.** While it shows something provisional, it asks again each second.

**Test.** None in the suite. A browser test on a real cluster with a frozen tap held in 24 of 30 runs. In the others the page never showed the wait, which is not traced, so it was left out.
