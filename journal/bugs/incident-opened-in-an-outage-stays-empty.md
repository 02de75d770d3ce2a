# An incident that was opened in an outage kept its error

**Found by** the check of the console's fixes.

**How it showed.** Its dialog still said that there was no quorum, 10 s after the keepers were back.

**Cause.** Only a dialog that had loaded once was refreshed.

**Fix.** A failed first load is tried again with each refresh, and the error goes when the incident shows.

**Test.** "an incident that was opened in an outage…" in the console's `incidents.test.mjs`.
