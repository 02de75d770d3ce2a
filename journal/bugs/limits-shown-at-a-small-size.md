# Open faults of scale and timing, shown at a small size
The journal or a seed had recorded each. No fix was tried. Each test also runs the case without its trigger, but for the first.

| Fault | Test, after `known_issue_` | Cause |
|---|---|---|
| J2: a frame is doubled or lost at a handover | `a_frame_that_one_capture_…` | A mark names only the last 2 ms of frames. One that a stalled processor gave to one capture before those, and to the other after the mark, cannot be matched. |
| Seed 921156: a takeover leaves a gap | `a_loop_that_has_just_begun_…` | In a loop's first round all its frames seem unique, and the mark lists only some. The seed itself now draws another fault, and holds. |
| J47, J53: recovery takes over 15 s | `recovery_grows_with_the_state` | A replica reads its files before it serves. At 140 kB/s, a restart after 18 s of traffic made alerts 28 s late. A burst of updates has no test of its own. |
| J51: a flood from one /64 loads one partition | `a_flood_from_one_network_…` | A network's updates share a route, so that a rule can count for a host and its network at once. One of 8 partitions got 100%, and 13% from many networks. |
| Seed 711444: a tap falls ever further behind | `a_tap_with_a_tiny_credit_…` | `live_credit_bytes` also bounds what a tap has sent ahead, which the manual did not say. Below a chunk's size, it sends one for each round of saved alerts. The rest waits in the spool. |
| Seed 921116: a batch of 68 KB under `batch_bytes` of 2,000 | `a_burst_of_large_frames_…` | A file's batch is cut only between bursts, and the simulator allows 32 KB for one. Nothing is lost. |
