# A provisional incident showed no evidence

**Found by** the check of the console in a browser.

**How it showed.** It listed no alert, and offered "Show its 0 alerts".

**Cause.** Only saved alerts were asked for.

**Fix.** Its provisional alerts are listed too, and marked.

**Test.** None in the suite. A browser test on a real cluster with a frozen tap held in 24 of 30 runs. In the others the page never showed the wait, which is not traced, so it was left out.
