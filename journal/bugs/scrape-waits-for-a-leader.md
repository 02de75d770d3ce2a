# A scrape waited for a leader, and lost the node's own series
**Found by** the check of a bad renewal, whose Prometheus scrapes each second.

**How it showed.** With no quorum each scrape took 3 s. One with a shorter timeout failed, and `SeineCredentialExpiring` lapsed.

**Cause.** `/metrics` always waited for the status.

**Fix.** It waits for half of the timeout that Prometheus names at most, and for 0.5 s once control is known to be away. It still waits through an election, or each would clear the cluster's alerts.

**Test.** `restores/late-first-start-founds-nothing.py scrape`.
