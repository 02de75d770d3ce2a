# K24: frames of a source's last second counted twice
**Found by** the checks of clients and of the field.

**How it showed.** 12 failed logins fired a rule whose threshold is 20: with a `latest.pcap` link or a copy in a folder, an overlapping file in a folder,
a ring that turned while it was checked, or `--sort` on an input that had grown.

**Cause.** A source takes frames up to 1 s behind its time, and whatever was not a known file counted as new. Only the first file of an input was searched for an
overlap, and only for one that reached the last frame. The simulator's files never overlap in part, and its checker let a repeat count.

**Fix.** A frame of a new file that is stamped at or before the source's time counts only if it is proved new.
- The ledger keeps the stamps and digests of the last second (`LastSecond`). A batch carries them only where a file begins or a run ends, and reading the newest file
  again restores the rest. The search for an overlap is gone. To refuse the whole second was rejected: honest rotated files begin a little early.
- Captures that `cat` has joined are separate files for this (`Part`).
- A folder's links and copies are dropped when it is listed, also for `detect`.
- When an input is opened again, the frame at the place to return to must be the same, or the run fails.
- `--sort` takes a frame of several files once, and keeps a border at each file's earliest frame, so files that do not overlap stay known.

The model test then found that a file which an earlier run had sorted was taken for an older file that had grown. It is not, if it goes on with a frame that has counted.

**Cost.** Format 5: up to 32,768 stamps and digests (0.6 MB) in a ledger and in such a batch. Speed was not measured. These are refused as `out_of_order` though they may be new:
- an early frame that lies before the last 16,384;
- a mirror's exact copy of a frame of the file before;
- early frames of the first file after an upgrade or a seal, unless the input holds the file before it too.

**Not covered.** `detect` without `--sort` or a receipt still counts the last second of files that overlap in part. With `--sort`, a known file that is mixed with new frames is
refused (exit 3) and not passed over. Knowing files before they are sorted would need a second numbering of frames in receipts.

**Tests.** `crates/seine/tests/cluster/overlap.rs`, with the seeded `however_files_come_each_distinct_frame_is_accepted_once`. The simulator's account now requires that a repeat is refused.

**The check of this fix** found these, with scripts in `testing/bugs`. They were fixed [later](k24-last-second-on-busy-links.md), with [those of K25](k25-strays-bar-the-unfinished-file.md).

| Script | Cause | New with the fix |
|---|---|---|
| `busy-rotation-*` | 16,384 digests cover 164 ms at 100 kpps, so an honest frame that is later than that is refused. | Yes |
| `upgrade-misjudges-*` | A ledger of 0.4.0 has no digests, and the first run replaces "unknown" by the newest file's tail. | Yes |
| `doubted-frame-*` | A doubted frame is left out of its file's mark, and so looks new before the unfinished file. | Yes |
| `detect-counts-overlap-*` | The rule is in ingress alone. | No |
| `copy-in-microseconds-*` | The proof of "new" is an exact stamp. | No |
| `sorted-ring-*` | A file's last frames become part of the next file's mark. | No |
| `refused-run-still-*` | The rehearsal passes on the first frame alone. | No |

The fix stays: the new faults refuse frames with a count and exit 3 or 1, where the old one raised false alerts in silence.
