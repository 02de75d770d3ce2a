# K27, J34 and K38: receipts that were emptied, incomplete, misread or public
**Found by** the checks of clients and of rules (`files/receipt-*`, `files/receipt-forgets-early-rules.py`).

| How it showed | Cause | Fix |
|---|---|---|
| A run that was stopped emptied the last receipt. | An empty one was written first, to test the path. | The folder is tested instead. A receipt replaces the last at once, and a run that fails before it knows its sources writes none over it. |
| A stopped `--wait` left one without rules. | They were added after the wait. | They are added before it too. A tap that stops in an outage writes `lacks_settings`, which `detect` refuses without `--rules`. |
| `detect` skipped the wrong frames of a folder. | The receipt numbers from its first file, and `detect` did from the folder's. | A receipt lists its files by their digests. `detect` finds them, and fails if one differs or the accepted frames do not add up. |
| After 70 changes of rules, `detect` differed from the cluster. | Control kept 64 versions. | It keeps 32 MiB of them. If the first frame's rules or the first refusals are gone all the same, `detect` fails. |
| Any user could read the key that orders shedding. | The usual umask. | Mode 0600. |

**Cost.** A receipt's folder must be writable. Control's snapshot can be 32 MiB larger. `detect --receipt` exits with 1 or 3 where it gave other alerts with 0.

**Not covered.** A receipt knows nothing of sources that other runs fed.

**Tests.** `crates/seine/tests/cluster/receipts.rs`, `a_receipt_that_has_forgotten_…` in `crates/seine/tests/detect.rs`, and `replaced_rules_are_listed_while_they_fit`.

**The check of this fix** found two faults that it had brought, both mended: a link to a redirected output was replaced (`files/receipt-to-*`), and a run that met damage beside an empty source
kept the last run's receipt (`files/receipt-is-stale-*`).

Later checks found these.

| Script or lead | Cause | Fix |
|---|---|---|
| `files/receipt-of-overlapping-*` | Numbering began at the first frame with the file's digest, also within an earlier file. | A file begins where a capture does, or once the earlier files' frames have all been accepted. |
| `files/receipt-of-sorted-*` | Frames that were read again are listed as refused, and sorting leaves one copy of them. | If the sorted input has just as many frames as the cluster accepted, none is skipped. The frames at the borders had another order, so `detect` says so and exits with 3. |
| `upgrades/receipt-of-0.4.0-*` | Tables now outlive a change of window, also in the replay of an older receipt. | Such a receipt lacks `accepted_before`. Its replay empties those tables, and warns that detection has changed in other ways too. |
| `--receipt /dev/fd/1 >>FILE` erased the file, and `--wait` sent a stream two receipts. | The path was opened anew for each. `--summary` and `generate` did so too. | The open file is used as it is, and gets only the last receipt. |
| A receipt over 256 MiB was not read. | A limit against endless files. | It is parsed as it is read, and has no limit. |

A review then asked that a receipt give the cluster's alerts or fail with the reason. These three exited with 0.

| Receipt | Fix |
|---|---|
| It had dropped its oldest blind spots, after half a day of overload. | A full list is an error. That needs no new field, so it holds for 0.4.0's receipts too. |
| An earlier release wrote it. | Detection has changed, so no replay can be exact. `detect` exits with 3, and the script now requires that. |
| It was written after an upgrade, and lists a change of window from before (`upgrades/receipt-misreplays-*`). | The map keeps the horizon of the upgrade, and the receipt marks the changes before it. Their replay empties those tables, and exits with 3. |

**Still open.** A ring that was sorted in several runs is replayed in another order at the runs' borders, with exit 3 (`known_issue_a_ring_…`). An exact replay needs
each run's place in the unsorted input, and a ledger keeps only digests of sorted stretches.

**A receipt from after an upgrade** replayed frames that 0.4.0 had judged, lacked a saved alert and exited with 0 (`upgrades/receipt-across-an-upgrade-*`, from the check of these fixes). It knew of the upgrade only by a flag
on changes of rules. It now carries the upgrade's time, and `detect` exits with 3 if its input begins before that.

**Absences** beyond 1,024 were dropped with no sign in a receipt. A full list cannot be an error as such, since it is the cluster's and stays full for good. So control now drops those that ended first, and `detect` fails only
if its input begins before the first end in a full list. 0.4.0 dropped those that began first, so a long one that it dropped can still go unnoticed.
The tests are `a_receipt_that_has_forgotten_the_absences_…` and `a_full_list_drops_the_absence_that_ended_first_…`.

**Tests.** `receipts::a_receipts_file_is_not_…`, `receipts::a_ring_that_was_sorted_…`, `receipts::a_stream_keeps_…`, and `a_receipt_may_have_any_size`, `a_receipt_that_has_forgotten_its_first_blind_…` and `a_new_window_empties_…` in `crates/seine/tests/detect.rs`.
