# K20: replacing a ring counted this machine's own TCP twice
**Found by** the check of live taps: 114 to 127 frames at each change.

**Cause.** A received frame was a repeat only with an equal stamp. But the kernel does not stamp one that a local sender has dated, so each capture takes its own time.

**Fix.** The difference between sent and received frames is gone. A noted frame is taken once, by the nearest equal one within 5 ms, which is a quarter of the rings' overlap.
An equal stamp is always the nearest.

**Cost.** None outside the 20 ms of a change.

**Tests.** `a_noted_frame_is_taken_once_and_its_twin_on_the_wire_is_not`, and `taps/ring-change-doubles-local-tcp.py`.
