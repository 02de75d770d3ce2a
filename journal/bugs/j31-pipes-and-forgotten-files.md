# J31: a pipe or a forgotten file could count twice
**Found by** reading the code, and shown by the check of clients.

**How it showed.** A pipe that repeated the last half second raised a false alert. A file from before the last 65,536 counted again.

**Cause.** The search for an overlap had to open its input again, which a pipe cannot, and knew 16 bits of each of four frames.

**Fix and cost.** Those of [K24](k24-frames-count-twice.md): each early frame is held against 64-bit digests as it is read, whatever it comes from.
The hash is still not cryptographic, since nobody gains by forging a collision in their own files.

**Tests.** `overlap::however_files_come_each_distinct_frame_is_accepted_once`, and `last_second::tests` for frames that are no longer remembered.
