# An earlier release takes a new spool and loses it
**Found by** a check of the real cluster. After an upgrade was called off, 422,368 frames counted as accepted, and the workers skipped them.

**Cause.** The slices had a new version, but the spool's format had not.

**Fix.** The spool has format 6, which that release leaves alone. It cannot read those frames, so it now counts them as missed, and the script still finds its scans unnamed.

**Test.** Only that script, which needs both programs.

**What is left** needs the released program to read a later format, or this one to keep an encoder for it. A file on which that program stops would cost every live frame instead.
The manual promises a way back only from copies of the keepers' folders, and the changelog names the loss.
