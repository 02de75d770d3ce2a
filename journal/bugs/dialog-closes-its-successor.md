# A dialog's close undid the next opening
**Found by** CI, once: a browser test waited in vain for an incident's alerts.

**Cause.** Closing a dialog steps back in the history, which takes effect some milliseconds later. A row that was chosen meanwhile opened the dialog, and the step then closed it.
Reading that code showed a second race: a late answer to an earlier opening could mark the incident as shown, and leave the dialog's fields empty.

**Fix.** Changes of the address wait until the step back has arrived. An answer counts only for the opening that asked.

**Test.** "a row that is chosen just as its dialog closes opens it again" clicks within the close event, and fails with the old script. The second race has no test.
