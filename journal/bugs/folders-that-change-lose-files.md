# A folder that was being rotated or compressed lost whole files
**Found by** the check of files (`files/folder-skips-*`).

**How it showed.** `gzip` or logrotate ran beside `seine ingest -r FOLDER`. The run exited with 0 and had skipped some files, which the next run refused as `out_of_order`.

**Cause.** Files were known by their names. One listing could miss both names of a file, and a name could be another file's when its turn came. No test changed a folder during a run.

**Fix.** A file is known by its first frame. The folder is listed until a pass finds nothing new, and again when a name has passed to another file. A file that is gone ends the run with an error.

**Cost.** A second `readdir` at the start, and a listing for each rotation during a run.

**Tests.** `a_directorys_files_are_followed_…` and `a_directory_loses_no_file_…` in `crates/capture/tests/capture/files.rs`.

The same check found two more. A half-unpacked `x.pcap` hid the whole `x.pcap.gz` (`files/half-unpacked-*`), since names decided which was read. Now the longer is.
A compressed empty file barred its folder (`files/compressed-empty-*`), and is now passed over. `the_longest_form_of_a_file_is_read_…` tests both.
