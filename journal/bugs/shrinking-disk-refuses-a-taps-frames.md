# A disk that gave a smaller size cost a tap's frames
**Found by** the check under load, with a tmpfs that was remounted to what it held. File systems in a shared pool answer so.

**How it showed.** 33 of 172 scans were refused as `no_memory` beside an empty spool.

**Cause.** Any state takes most of such a size.

**Fix.** A keeper reports the largest size that it has seen, and nothing is refused while the disks cannot even be trimmed.

**Test.** `a_disk_whose_size_is_only_what_it_holds_costs_no_frame`.
