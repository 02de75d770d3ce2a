# With one replica, control was not found at a new address
**Found by** the check of the operator's tools: `keepers/moved-keeper-of-one-replica-is-never-found.py`.

**How it showed.** No alert was saved until the other nodes were restarted with new seeds.

**Cause.** A keeper says where it is only while control is silent, and this one was control.

**Fix.** Control's only member keeps calling all other keepers, which then point everyone else to it.

**Cost.** With one replica, three small frames a second to each keeper.

**Test.** The simulator's `the_only_keeper_of_control_is_found_at_a_new_address`.
