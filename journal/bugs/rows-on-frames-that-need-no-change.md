# Rows on frames that need no change
| Row | State | Why |
|---|---|---|
| J16: a writer dies at an upgrade from before 0.5.0 | No bug | A live upgrade is promised only from 0.5.0 and 0.6.0. |
| J28: an unknown update or a faulty slice is skipped | No bug | Only a node that computes wrongly makes one, since messages and disks are authenticated. The skip is alike in every replay and named, and the slice has no other copy. |
| J32: `detect` counts overlapping files twice | Fixed earlier | `detect_counts_the_last_second_…` passes with no change. |
| J36: a frame is both dropped and accepted | Fixed earlier | `what_a_writer_has_counted_as_dropped_is_not_sent_…` |
| J83: slow clocks leave alerts late after a long outage | No bug of the clocks | 10, 20 and 32 s after an outage of 610 s, simulated alerts are 424, 174 and 1 s behind. With right clocks they are 422, 172 and 0 s. That is the work on the spools. |
| J93: a seal just after a takeover | Fixed earlier | `a_seal_ends_a_lone_ingress_…` passes with no change. |
| X14: a twin at a rotation | Impossible | Two files that overlap by one frame, and two that do not but have twins there, are the same bytes. To count both would double a frame of every such overlap. |
| X16: a quiet pipe, or one whose clock is slow | Impossible | A quiet sensor sends the same as one that holds frames back, and a clock that is 8 s slow the same as a queue of 8 s. Only waiting keeps the second one's frames, and frames come before the delay. |
| A pipe that holds frames for over 13 s | Impossible | Until its buffer fills, it sends the same as one that never will. To wait without end stopped all saved alerts beside an idle `tcpdump`. The frames are counted as `late`. |
| A pipe whose ingest has died | Impossible | It is as silent as one that is cut off and has a spool. Provisional alerts go on. |
