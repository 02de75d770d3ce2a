# A killed pipe lost frames in no count and no gap
**Found by** the review of the known issues.

**Cause.** The open batch and the pipe's own bytes die with the process, and nobody else has seen them. The journal did not know a pipe from a file, which can be read again.

**Fix.** A batch says that it is a pipe's. No other input can follow an unfinished pipe before a seal, so the seal lists a gap with no count. If the same bytes are piped again instead, nothing is lost or listed.

**Tests.** `files/killed-pipe-leaves-no-gap`. The frames are still lost, which `files/pipe-loses-frames-*` shows.
