# A buffered pipe beside a tap is late
**Found by** a tester's script, `readers/buffered-pipe-beside-a-tap-is-late.py`. Without `-U`, 96 of tcpdump's 150 frames were refused.

**Cause.** An empty pipe's time followed the clock, past the frames in its writer's buffer.

**Fix.** A pipe that has stopped before its header or amid a record is waited for. If a buffer happens to end with a record, nothing shows it.

**Test.** `a_pipe_whose_writer_holds_frames_back_is_not_idle`
