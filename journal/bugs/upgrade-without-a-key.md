# An upgrade killed all nodes before it found a key missing
**Found by** the check of the operator's tools: `upgrades/upgrade-kills-all-before-finding-a-key-missing.py`.

**How it showed.** One keeper did not start again, the others waited for it, and the earlier release refused the folders.

**Cause.** `seine upgrade` checked only the layouts.

**Fix.** It first reads each keeper's credential, charter and storage key too, which costs nothing.

**Test.** `an_upgrade_stops_nothing_while_a_keeper_lacks_its_storage_key`.
