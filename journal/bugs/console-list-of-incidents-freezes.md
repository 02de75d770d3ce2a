# The list of incidents froze while it looked live

**Found by** the check of the console in a browser.

**How it showed.** After a row was opened and closed, the list stood still. So did the provisional alerts.

**Cause.** It was held for as long as a row had the focus or the pointer.

**Fix.** It is held only for 3 s after the pointer moves over it. The focus follows its row.

**Test.** `the list of incidents goes on after one was opened`, in `web/test/live.test.mjs`.
