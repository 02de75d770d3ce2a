# A restart clears `tap_silent`
**Found by** the script `deploy/restart-clears-tap-silent.py`.

**Cause.** Each session began a new pause.

**Fix.** A silence that is already named lasts until a frame comes.

**Test.** `only_a_frame_ends_a_silence`
