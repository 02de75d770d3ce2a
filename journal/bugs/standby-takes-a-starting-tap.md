# A standby took a tap that had only just started
**Found by** the check of the clients, in five of six starts beside a standby on another mirror. Up to 2.2 s of frames that both had captured were given up.

**Cause.** Until the journal has a first chunk, the capture that began earliest ranked first, standby or not. On a quiet wire no frame then tied it to the writer's chunks.

**Fix.** A standby is not chosen while a writer is present and nothing is settled. It costs nothing.

**Test.** `taps/standby-takes-a-starting-tap-and-loses-frames.py`.
