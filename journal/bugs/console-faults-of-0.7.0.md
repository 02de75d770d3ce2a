# Smaller faults of the console of 0.7.0
**Found by** a check of the console in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A double click on an address opened another attacker's incident. | The host's page moved the rows under the pointer, and the guard knew only dialogs. | The second click after one on an address is dropped too. |
| While a tap was awaited, a provisional alert's host had "Coverage: 100%" and "No alert". | An open end was the history's own, which stands still then. The page asked only for saved alerts. | The end is the other taps' time, the coverage names the missing tap, and provisional alerts are listed. |
| A failed export's error showed for under a second. | Any answer of the cluster cleared it. | It stays until an export succeeds. |
| A host's page kept its error after a restart, was not dimmed, and headed a failed search "0 alerts". | It loaded once. | It asks again every 3 s after a passing failure, is dimmed with the rest, and counts only what it could search. |
| The advice for a missing archiver exited with 2. | It lacked the flags. | It has them, and names `seine up`. |
| "Our hosts" had a badge of 40 over an empty list. | The Source filter carried over. | A change of tabs clears it. |
| The menu's "Incidents" went to the top of a host's page, and a peer's page lost the span. | | It goes to its section, and links on a host's page keep the span. |
| A reason with U+202E or ESC was shown as typed. | | The page spells such signs out. |

**Test.** The browser's `host.test.mjs` and `customers.test.mjs`.
