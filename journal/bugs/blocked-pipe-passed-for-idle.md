# A pipe that had run out of credit passed for idle
**Found by** the check of the record. Beside a paused tap, 183,520 of a tcpdump pipe's 461,396 frames were refused as `late`. So it was in 0.4.0.

**Cause.** A live pipe's last read nearly always finds it empty. Without credit it was not read again, so it still counted as empty, and time was promised over its waiting frames.

**Fix.** A pipe that may not be read is still looked at, and one waiting frame ends its idleness. Counting every blocked pipe as busy would let an idle one hold time while the disks are full.

**Test.** `files/pipe-without-credit-*`.
