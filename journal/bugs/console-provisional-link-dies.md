# A provisional alert's link was dead

**Found by** the check of the console in a browser.

**How it showed.** It led nowhere once the page was loaded again.

**Cause.** The link named no offset, and nothing looked it up.

**Fix.** It has the alert's key, and leads to the open alert or the saved one.

**Test.** None in the suite. A browser test on a real cluster with a frozen tap held in 24 of 30 runs. In the others the page never showed the wait, which is not traced, so it was left out.
