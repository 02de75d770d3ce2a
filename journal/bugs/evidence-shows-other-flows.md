# Evidence showed flows that were not the incident's
**Found by** the check of the console of 0.7.0, and the review of its promises. Guesses at the user `10.9.9.9` exported 243 flows of that subscriber, and `john.doe` none at a coverage of 100%. An own host's evidence had all else that it did.

**Cause.** The words of an incident's subject were read as hosts and domains by their looks, and a host's incident stood for all its flows.

**Fix.** `history/scope.rs` of the console derives the flows from the incident's alerts. A word counts as a host only if it holds the alert's own server, and never in an alert on accounts unless the port is named too. `--host` asks for more. A name in the heading has only letters, digits and `.-_`, and the rest as `\xNN`, since `,=` or `;=` began a formula in a spreadsheet. The heading names every filter.

**Cost.** Evidence needs one of the incident's alerts to be in the log. It no longer has a victim's call back to a scanner. Answered flows to the scanned port are still in it, since nothing tells them from the scan's hits.

**Test.** The tests in `scope.rs` and `evidence.rs`; the browser's `customers.test.mjs` and `host.test.mjs`.
