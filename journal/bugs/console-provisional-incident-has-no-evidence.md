# A provisional incident showed no evidence

**Found by** the check of the console in a browser.

**How it showed.** It listed no alert, and offered "Show its 0 alerts".

**Cause.** Only saved alerts were asked for.

**Fix.** Its provisional alerts are listed too, and marked.

**Test.** `web/test/provisional.test.mjs`, on a real cluster with a frozen tap.
