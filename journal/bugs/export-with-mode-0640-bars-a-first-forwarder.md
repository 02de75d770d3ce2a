# An export with mode 0640 barred a first forwarder

**Found by** the check of readers and connectors.

**How it showed.** Under `umask 027`, a forwarder took a dated export for its own rotated file, and advised skipping its alerts.

**Cause.** The mode counted even where the folder's attributes showed that no forwarder had run.

**Fix.** The mode counts only on a file system with no such attributes. A folder that was copied without them, and without the state and the file, now gets a repeat.

**Test.** `it_does_so_too_if_the_export_has_its_own_mode`, in `crates/forward`.
