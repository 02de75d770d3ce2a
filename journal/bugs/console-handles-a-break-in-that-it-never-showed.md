# An open incident stood still in the console

**Found by** the check of clients and connectors on 5b6dfd8e.

**How it showed.** A scanner broke in while its incident was open. "Mark as handled" then hid what the dialog had never shown.

**Cause.** Only a provisional incident was asked for again.

**Fix.** Every open one is, each second. What comes in the last second before the click is still marked unseen, as on the command line.

**Test.** `an open incident shows what it has become`, in `web/test/incidents.test.mjs`
