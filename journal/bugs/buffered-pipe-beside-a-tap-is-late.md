# A buffered pipe beside a tap is late
**Found by** the script `readers/buffered-pipe-beside-a-tap-is-late.py`. Without `-U`, 96 of tcpdump's 150 frames were refused.

**Cause.** An empty pipe's time followed the clock, past the frames in its writer's buffer.

**Fix.** A pipe that has stopped before its header or amid a record stays 13 s behind the clock. Frames that are held for longer are still late: a first fix waited with no bound, and a link with no traffic then stopped all saved alerts. If a buffer happens to end with a record, nothing shows it.

**Test.** `time_stays_further_behind_a_pipe_whose_writer_holds_frames_back`
