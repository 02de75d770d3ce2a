# A running node took a renewal that could not work
A [later design](../what-a-keeper-can-know.md) replaces part of what this leaves open.


**Found by** the check of the operator's tools: `access/damaged-renewal-is-taken.py` and `delivery/damaged-renewal-kills-forwarder.py`. The other role was a lead from reading.

**How it showed.** A keeper whose `credential.pem` was replaced by a reader's, or by one with a wrong signature, showed that to each new connection. Nobody noticed until
another keeper restarted and could not reach it. A file that was cut short ended the forwarder at its next rotation, and turned the API into 503.

**Cause.** The file was loaded again whenever it changed, and only had to be well formed. Each new endpoint of a process loaded it afresh.

**Fix.** A renewal must have the same role, and pass its own authorities' check. Otherwise it is logged and ignored. A process remembers the last usable credential
of each file for its later endpoints. It costs nothing.

**What is left.** Another cluster's whole file, of the same role, is taken. To require a shared authority would break the change of authority: a node reads the file only
when it connects, so it may never see the steps in which both are trusted.
Naming the cluster in the file was tried and undone. In 0.4.0's steps for a change of authority, the last file comes from a new `seine init`, and is just like another cluster's.
`access/keeper-granted-*` takes those steps, and lost its keepers.

**Tests** in `seine-net`'s `credentials`: `a_replacement_of_another_role_…`, `a_replacement_that_its_authority_has_not_signed_…` and `a_process_starts_further_endpoints_…`.
