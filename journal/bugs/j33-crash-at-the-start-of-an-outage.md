# J33: a crash at the start of an outage lost up to a second
**Found by** the check of recorded faults. A scan came 0.3 s before the crash, and was counted as `missed`.

**Cause.** A chunk went to the disk only once it had waited for 0.7 s.

**Fix.** After a lost connection, chunks go there at once. A cut or a pause gives no such sign, and keeps the 0.7 s.

**What remains.** The open chunk and the ring die with the process, and hold up to 0.3 s. So `taps/crash-without-standby-loses-frames.py outage` held in 5 runs of 8.
Writing every chunk at once was tried, and held in 4 of 6. Only a standby has those frames.

**Test.** `a_crash_just_after_the_keepers_costs_only_the_frames_of_the_open_chunk`.

## Each chunk at once
The 0.7 s are gone: every chunk is written as it ends, whatever the cluster does (`so_does_a_crash_just_after_a_cut_…`). That also replaces the disk's probe.
The spool's thread now encrypts and writes while the tap goes on, or a busy disk would delay a healthy cluster's alerts. The tap waits for it only once 16 MiB are unwritten.

**The window** is now the open chunk: `batch_ms` of 200, up to 100 ms until a quiet wire is known to have passed the chunk's end, and the reader's rest of 20 ms. A card that counts drops late adds 0.3 s,
and a reader that is behind adds its ring. A loss of power adds the half second between syncs.

**Shorter chunks** were tried with `--tune batch_ms=20`, side by side at 0.2 Mpps. The cluster took 2,780 and 2,962 ns a packet instead of 1,265 and 1,306 on a carrier's mix, and 2,707 and 2,656
instead of 1,312 and 1,400 on real flows. That doubles the CPU to move a gap's start by 0.18 s, when the restart that follows takes longer.

## J100: a chunk ends with the traffic
After a lost connection, a chunk also ends once the wire has been silent for 0.1 s. That adds at most one chunk to each, on a quiet tap in an outage.
`a_crash_in_an_outage_keeps_a_scan_that_silence_has_followed` shows it. A busy wire keeps the window above, which only a ring that outlives its process could close.
