# A cut xz file hangs its reader
**Found by** the script `readers/cut-xz-file-hangs-its-reader.py`.

**Cause.** The reader asked the decoder again after its error, and that spun.

**Fix.** A file that is known to be cut is not read again.

**Test.** `an_xz_file_that_is_cut_anywhere_gives_the_frames_before_that`
