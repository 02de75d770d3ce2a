# A running forwarder refused the credential of a restore onto the same machines
**Found by** the check of the manual, on real processes.

**How it showed.** It logged "it is another cluster's" and waited for ever. 6cdc6deb's went on.

**Cause.** 3de0668c gave a restore a name of its own, so that the old cluster's keepers do not join it. Clients compared that name too.

**Fix.** The name has two parts, for the machines and for the restore. Readers, analysts and operators compare only the first. The check of this fix found that analysts had been left out.

**Tests.** `only_clients_take_the_credential_of_a_restore_…` and `restores/running-forwarder-refuses-a-restores-credential.py`.
