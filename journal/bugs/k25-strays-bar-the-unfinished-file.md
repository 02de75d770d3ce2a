# K25: a frame of no known file barred the unfinished file after it
**Found by** the check of the fixes for K24 and K4 (`files/doubted-frame-*`, `files/sorted-ring-*`).

**How it showed.** After a killed ingest, the folder was refused for good as "a different file": if the file before ended in a frame that was refused as `future`,
or if `--sort` had mixed two files and the ring had lost the older.

**Cause.** Any unknown frame before the unfinished file was taken as proof that the input lacks that file. And `--sort` made a file's last frames part of the next file's mark.

**Fix.** Unknown frames that the source's time has passed are passed over, while the unfinished file is looked for. The run says how many, and exits with 3.
`--sort` keeps a border at both ends of each file, so what lies between two overlaps has a mark of its own.
To resume after the unfinished file's last frame, wherever that is, was rejected: a file that differs earlier would pass for it.

**Cost.** An older file is read to its end before it is refused. A run that was killed inside the overlap still needs both files.

**Test.** `overlap::frames_of_no_known_file_do_not_bar_the_unfinished_one_after_them`.
