# A buffered pipe beside a tap is late
**Found by** the script `readers/buffered-pipe-beside-a-tap-is-late.py`. Without `-U`, 96 of tcpdump's 150 frames were refused.

**Cause.** An empty pipe's time followed the clock, past the frames in its writer's buffer.

**Fix.** A pipe that has stopped before its header or amid a record stays 13 s behind the clock. Frames that are held for longer are still late: a first fix waited with no bound, and a link with no traffic then stopped all saved alerts.

A later check of pipes found that a buffer can end with a frame, one time in 19 for small frames. So a pipe counts as buffered until it has once stopped after a frame at no multiple of 1,024 bytes: `a_buffer_that_ends_with_a_frame_…`.

**Test.** `time_stays_further_behind_a_pipe_whose_writer_holds_frames_back`
