# The failing seeds of 0.6.0
[The final check](../final-check-0.6.0.md#fresh-seeds) has the tally. A seed replays only on its commit, since most changes redraw its run: check that out, and run `cargo run --profile sim -p seine-sim -- SEED`.
A cause is from reading the log, unless the row says otherwise. [The last section](#what-became-of-the-open-ones) says what became of the open ones.

| Commit | Seed | Checker | What happened | State |
|---|---|---|---|---|
| 2d643a7f | 868020543 | `Whole` | A stopped writer with a full spool left before its partial chunks were in: 102 frames were lost, and 246 refusals uncounted. | Fixed in 476b0b8f, with a scene |
| 8695a445, 2d643a7f, 2d643a7f | 868010051, 6587415651, 868023513 | `Converges` | A provisional alert beyond the end of all sources stayed open. | Fixed in ac457e33, with a scene |
| 12902bc0 | 6587408706 | `RefusalsCounted` | Both machines of a tap lost power. A frame that repeated after 1.68 s passed for a late mirror's copy, so 6 of 10 frames were lost with no count or gap. | Open. To try: the same stream had just measured a lag of -0.1 s. |
| 12902bc0, 2d643a7f | 868011050, 868021302 | `Vigilant` | A seal ended a capture beside a late mirror. Every frame was accepted, but a blind spot of 1 ns withheld a second of misses. | Open. To try: list no gap for a run that lies before the mark once its lag is taken off. None of about 30 scenes without a late mirror showed it. |
| 5cba2786 | 6587422340 | `Vigilant` | Such a spot on a tap with a late mirror, around a power loss | Open, and not traced |
| 1826335e | 6587501006 | `Vigilant` | A try was withheld on taps with wrong clocks and a damaged spool. | Open, and not traced |
| 0ef78594 | 6587504243 | `Innocent` | A try counted as unconfirmed beside an unpaced file, which had drawn time ahead of the tap. | Open, and not traced |
| 1826335e | 6587500051 | `AppliedOnce` | A tap rebooted with wrong clocks before any frame was accepted. A capture that was dated a year back went in before an earlier one. | Open. The log shows frames out of order, and none twice. |
| 12902bc0 | 6587413233 | `OnTime` | A tap that ended three times in 1.5 s put packet time 1.53 s ahead. The limit is 1.5 s. | Open |
| 5cba2786, 0ef78594 | 868030324, 868105881 | `OnTime` | An alert took 2.1 s from its stamp, in a run with handovers and no fault. | Open, and not traced |
| 2d643a7f, and three on 5cba2786 | 868023127, 868028748, 868030897, 868031480 | `OnTime` | With no fault, alerts took 1.2 to 2.1 s from their stamps. Three have pieces of 300 bytes. | Probably da96e5ec, which 329e08df mended. The last three pass before it. |
| 2d643a7f | 6587416725 | `OnTime` | In an overload, an alert was overdue 2.6 s before refusals began. | Open, with the [onset of an overload](j39-late-at-the-onset-of-an-overload.md) |
| 2d643a7f | 868023231 | `Bounded` | A tap sent 106 KB at once, with `batch_bytes` of 2,000. | Open, and not traced |
| 2d643a7f | 868022774 | `Vigilant` | A power loss left a true gap, in which the wire was empty. | Probably the checker's fault |
| 2d643a7f | 868021698 | `RefusalsCounted` | A refused ingest ended its source, so the next file was late. | The simulator's fault, and not mended: its feeder guesses `was_open`. The seed passes once that is true for a repeat. |

## Traced on 6cdc6deb
Unless its row says otherwise, each of these fails on 6cdc6deb, and passes there with the change applied.

| Seed | Checker | Cause | State |
|---|---|---|---|
| 7310003253 | `AppliedOnce` | A standby looked for a misdated boot's last 16 frames, and wanted 12 different ones. The wire had doubled some, so it missed the place and sent them again. | Fixed: four different ones will do. `frames_that_a_mirror_gives_twice_…` |
| 7310016472 | `Innocent` | A one-way tap that was sealed was missed only beside other taps. Beside a file or pipe, its lost answers counted as misses. | Fixed. `a_one_way_tap_is_missed_beside_a_pipe_too` |
| 7310013011 | `Vigilant` | A chunk at a seam listed a gap for frames that it had refused before that seam. | Fixed. `refusals_before_a_seam_…` |
| 7310002651 | `RefusalsCounted` | [The gap before a disowned chunk](gap-before-a-disowned-chunk.md). 868015754 and 868108653 of other commits have the same faults, and were not run again. | Fixed |
| 868108550, 868108145, 6587502396 | `Innocent` | The answer was lost on another tap, and the client did not follow up within the wait. Such a SYN is a miss by design. | The checker now looks for the follow-up. |
| 868110917 | `RefusalsCounted` | A capture's first frame was stamped 2 s early, so the gap before it ended that much too soon. | The checker lets that gap reach the frame. |
| 7310009077, 6587507564 | `RefusalsCounted` | A new file had an exact copy of a frame that was shed from the last one. A file that is read again does not show which frames were shed, so the copy is refused, and counted. | The checker allows that refusal. |
| 7310002281 | `Whole` | Eleven chunks shared the frames of one time, and each sets its own 1 ns later. | The checker counts those chunks. |
| 7310005007 | `Converges` | A provisional alert lay beyond the end of all sources. | By its log, the bug of ac457e33 above. Not run with that fix. |
| 7310015586 | `OnTime` | An alert took 1.007 s amid four reshapes, with pieces of 300 bytes. | Open, and not traced |

## Traced on 3f8f21ec
Seed 516 broke `Vigilant`. Its only keeper's clock leapt by 70 minutes, which hides a second of scans: the open bug of `known_issue_clocks_that_leap_…`.
The checker takes such a leap for a loss, but saw it only between two frames, and this tap had sent its last. It now also sees one of over 10 minutes before a tap's end.

## Traced on ad885300
| Seed | Checker | Cause | State |
|---|---|---|---|
| 9130001252 | `Bounded` | A journal served a preview with one batch of 46 KB, at a `batch_bytes` of 2,000. By reading, a writer joins all chunks at a seam into one batch, whatever their size. | Open. No frame or alert is wrong. |
| 9130000954 | `Vigilant` | A writer lost its spool, and a standby whose mirror is 0.3 s late could not measure that amid repeated frames. It listed a gap of 0.296 s, though no frame was lost. | Open, with the limit on late mirrors |

## What became of the open ones
No old seed was run again. Each cause was sought with a scene, and with fresh seeds that were picked for it.

| Seeds | Cause | State |
|---|---|---|
| 868011050, 868021302, and perhaps 6587422340 | [A late mirror's run before the mark](late-mirrors-run-before-the-mark-hides-scans.md) | Fixed |
| 9130001252, and perhaps 868023231 | [One large batch at a seam](seam-without-a-lag-makes-one-large-batch.md) | Fixed |
| 9130000954 | Amid repeated frames nothing measures a mirror's lag, so a takeover lists a gap. | Open: `known_issue_a_takeover_after_repeated_…` |
| 6587500051 | A spool does not say in which order its boots came, so a clock that is a year behind is believed. To give such a boot up would lose frames where it really came first. | Open: `known_issue_a_boot_whose_clock_…` |
| 6587408706 | Frames that first repeat as both machines restart | Open: `known_issue_the_next_round_…` |
| 6587413233 | Packet time ahead after quick restarts | Not reproduced in 27 scenes of six restarts each |
| 868030324, 868105881, 7310015586 | An alert a second late with no fault | Not reproduced in 40 scenes of handovers, or in 861 calm seeds |
| 6587504243, 6587501006 | An unconfirmed try beside an unpaced file, and a withheld one under wrong clocks | Not traced. Neither showed in 438 seeds with such a file, or 570 with a late mirror. |

About 4,500 fresh seeds, with those, gave two new failures:

| Commit | Seed | Checker | Cause | State |
|---|---|---|---|---|
| 0e7236a5 | 9150007553 | `Innocent` | A SYN's answer was lost on another tap, and the client did not follow up. The checker took the time in which the SYN's tap was cut off for a loss, though all its frames were accepted. | Open. An excuse in the checker was judged laxer, and is out again. |
| 3c2a97ba | 9153005316 | `RefusalsCounted` | An unpaced file drew time 19 s ahead. After power losses, seals and a lost spool, a new capture was dated before the mark. Its gap was listed with `at_most` 1, and 30 frames were lost. | Open. Three scenes of reboots under slow clocks did not show it. To try: give no bound across two boots of one machine. |

## Replayed later
| Seed | Cause | State |
|---|---|---|
| 9153005316 | It fails again on 3c2a97ba. A file drew time 19 s ahead before any tap began. All machines lost power, the tap's only spool lost its key, and so nothing showed how far time had come. The new capture was dated from before the mark, and passed for one that had seen all around it. | A gap has a bound only if the capture shares a frame or a boot with the mark: `a_capture_that_shares_no_frame_…`. |
| 9150007553 | It fails again on 0e7236a5, and the alert is right. A SYN with no follow-up is a miss unless its own tap has lost frames, and that tap had all 41 accepted. The checker took the 13 s in which it was unheard for a loss. | The checker now leaves out only the times in which one writer captured on. `a_tap_that_is_cut_off_while_another_loses_…` pins the product's side. |
| 6587504243 | Its commit is not in the history, so it was not replayed. By its row, a file had drawn time ahead of a tap. | [No file can](../a-pipe-is-a-file.md#files-from-the-future) once the cluster has had a tap. Before that one still can, but only with frames from the future. |
| 6587501006 | Likewise not replayed. Wrong clocks could withhold a try with no frame lost by a leap, a mark that was dated anew, or a disowned chunk. | The last two are [gone](../never-guess-a-boot.md), and [only a tap that is out of step](../never-leap.md) leaps. That this was the cause is not shown. |
