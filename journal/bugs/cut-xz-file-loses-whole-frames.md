# A cut xz file loses whole frames
**Found by** the script `readers/cut-xz-file-loses-whole-frames.py`.

**Cause.** The decoder took only whole chunks, and its error dropped what the same read had unpacked.

**Fix.** xz is read by liblzma, which is built in.

**Test.** `an_xz_file_that_is_cut_anywhere_gives_the_frames_before_that`
