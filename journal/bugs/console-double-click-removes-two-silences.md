# A double click removed two silences

**Found by** the check of the console in a browser.

**How it showed.** Two silences were gone.

**Cause.** The next row moved up under the second click.

**Fix.** Only the first click of a series counts.

**Test.** `a double click removes one silence`, in `web/test/incidents.test.mjs`.
