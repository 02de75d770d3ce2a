# K23 and J32: beside a tap, tcpdump's pipe lost the bursts of a quiet link
**Found by** the check of clients (`delay/known-tcpdump-pipe-*`).

**How it showed.** `tcpdump -U -w - | seine ingest -r -` ran beside a live tap. Of five scans 2.2 s apart, four were refused as `late`.

**Cause.** After 1.5 s of silence a pipe's time followed the clock, but tcpdump holds frames back for up to a second. The simulator's pipe gave each frame at once.

**Fix.** An idle pipe's time stays 1.25 s behind the clock, and the simulator's pipe hands frames over once a second. To learn the delay from the pipe was rejected, since the first burst would be lost.

**Cost.** Beside an idle pipe, the taps' alerts come 1.25 s later. A pipe that holds frames for longer, as tcpdump does without `-U`, still has them refused and counted.

**Test.** `a_pipe_that_is_quiet_at_first_holds_no_tap_back_and_loses_no_frame` in `testing/sim/src/idle.rs`.
