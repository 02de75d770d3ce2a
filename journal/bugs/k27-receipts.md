# K27, J34 and K38: receipts that were emptied, incomplete, misread or public
**Found by** the checks of clients and of rules (`clients/receipt-*`, `rules/receipt-forgets-early-rules.py`).

| How it showed | Cause | Fix |
|---|---|---|
| A run that was stopped emptied the last receipt. | An empty one was written first, to test the path. | The folder is tested instead. A receipt replaces the last at once, and a run that fails before it knows its sources writes none over it. |
| A stopped `--wait` left one without rules. | They were added after the wait. | They are added before it too. A tap that stops in an outage writes `lacks_settings`, which `detect` refuses without `--rules`. |
| `detect` skipped the wrong frames of a folder. | The receipt numbers from its first file, and `detect` did from the folder's. | A receipt lists its files by their digests. `detect` finds them, and fails if one differs or the accepted frames do not add up. |
| After 70 changes of rules, `detect` differed from the cluster. | Control kept 64 versions. | It keeps 32 MiB of them. If the first frame's rules or the first refusals are gone all the same, `detect` fails. |
| Any user could read the key that orders shedding. | The usual umask. | Mode 0600. |

**Cost.** A receipt's folder must be writable. Control's snapshot can be 32 MiB larger. `detect --receipt` exits with 1 or 3 where it gave other alerts with 0.

**Not covered.** A receipt that has dropped its oldest blind spots, after half a day of overload, does not say so. It knows nothing of sources that other runs fed.

**Tests.** `crates/seine/tests/cluster/receipts.rs`, `a_receipt_that_has_forgotten_…` in `crates/seine/tests/detect.rs`, and `replaced_rules_are_listed_while_they_fit`.

**The check of this fix** found two faults that it had brought, both mended: a link to a redirected output was replaced (`clients/receipt-to-*`), and a run that met damage beside an empty source
kept the last run's receipt (`clients/receipt-is-stale-*`). Two older ones are open: `detect` rejects the receipt of a file that overlaps the one before, and of a ring that was sorted as it grew (`clients/receipt-of-*`).
