# A new window unpacked a flood's state
**Found by** the check of the core of 0.7.0.

**How it showed.** After a flood, a new window for `slow_scan` made the store six times as large, and 4 of 24 sweeps were refused.

**Cause.** A table with a new identity took its entries one by one, so each packed key first got a record.

**Fix.** The rows' types are given to the new table, after what has expired under the old one is dropped. Only keys whose other rows could matter get a record: those that the old table may have forgotten, or that the new one would cut short.

**Cost.** One pass over the rows for each changed table. A table that forgets less than before frees its old rows at the end of its window.

**Tests.** `overload/new-window-unpacks-a-floods-state.py`, and `packed_keys_answer_alike_through_changes_…`, which holds packed tables against ones that never pack.
