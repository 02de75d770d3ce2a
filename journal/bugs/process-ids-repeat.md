# `seine up` failed when process ids came again
**Found by** the check of the operator's tools: `commands/up-fails-when-process-ids-repeat.py`.

**How it showed.** In a container that was started again, `up` said that a sound keeper had stopped.

**Cause.** A child counted as started once any entry of the old roster had its id.

**Fix.** It must be listed under its own name, and hold that name's lock. That costs nothing.

**Test.** `a_node_has_not_entered_just_because_its_id_is_listed_from_an_earlier_run`.
