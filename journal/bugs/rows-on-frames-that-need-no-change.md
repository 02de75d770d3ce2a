# Rows on frames that need no change
| Row | State | Why |
|---|---|---|
| J28: an unknown update or a faulty slice is skipped | No bug | Only a node that computes wrongly makes one, since messages and disks are authenticated. The skip is alike in every replay and named, and the slice has no other copy. |
| J32: `detect` counts overlapping files twice | Fixed earlier | `detect_counts_the_last_second_…` passes with no change. |
| J36: a frame is both dropped and accepted | Fixed earlier | `what_a_writer_has_counted_as_dropped_is_not_sent_…` |
| J83: slow clocks leave alerts late after a long outage | No bug of the clocks | 10, 20 and 32 s after an outage of 610 s, simulated alerts are 424, 174 and 1 s behind. With right clocks they are 422, 172 and 0 s. That is the work on the spools. |
| J93: a seal just after a takeover | Fixed earlier | `a_seal_ends_a_lone_ingress_…` passes with no change. |
| X14: a twin at a rotation | Impossible | Two files that overlap by one frame, and two that do not but have twins there, are the same bytes. To count both would double a frame of every such overlap. |
| X16: a quiet pipe, or one whose clock is slow | Impossible | A quiet sensor sends the same as one that holds frames back, and a clock that is 8 s slow the same as a queue of 8 s. Only waiting keeps the second one's frames, and frames come before the delay. |
| A pipe that holds frames for over 13 s | Impossible | Until its buffer fills, it sends the same as one that never will. To wait without end stopped all saved alerts beside an idle `tcpdump`. The frames are counted as `late`. |
| A pipe whose ingest has died | Impossible | It is as silent as one that is cut off and has a spool. Provisional alerts go on. |
| X9: a busy card hides a few drops | Impossible with the two counters that every card has | A card that always holds 30 frames shows the same as 30 drops. A driver's own count of XDP drops could tell, but no such card was at hand. |
| X13: close wild stamps end an input | Impossible | A link that was quiet for that long leaves the same file. |

## Left open
| Row | What was weighed |
|---|---|
| J34: a misdated boot, and a standby that ended before its last frame | Built and taken out: the search also accepted two of the mark's landmarks at their right distance. The same 8 of 32 times of the standby's end failed, since a mark has only one landmark that old. One alone is a hash of 32 bits, or a periodic frame, and a false match would give up sound frames. Left to try: more old landmarks while a clock is not calibrated. `known_issue_misdated_frames_…` |
| J76: a late mirror beside a sooner standby | Not built. Peers could compare landmarks through control. But a takeover by an earlier mirror gives up to 2 s of frames one time, which changes alerts with no fault. And the first frames, which the script times, come before any lag can be known. |
| J27: a stall of over 0.2 s at a handover | Not built. More sums only move the edge, and each second of them takes about 60 MB to search at 2 Mpps (reckoned). Passing the ring to the successor would end it for reloads, but not for standbys. |
| X15: a file is read again | Not built. A compressed file, as in the script, cannot be entered in the middle. Left to try: pass over a directory's finished files, and seek in a plain one, by inode, size and change time. |
| Frames of one nanosecond that overfill a chunk | The later ones are dated 1 ns later, and a replay by the receipt differs by that. With `batch_bytes` of 6,000, 193 frames did so in `frames_that_were_thinned_…`. Such a chunk may now have 40 KiB, which only moves the edge. By default it is 16 MiB. To end it, chunks must be able to share a time. |
