# A worker or ingress took another cluster's credential (J15)
**Found by** reading.

**How it showed.** After a mistaken renewal, a worker with a credential from before 0.6.0 never came back to a restarted keeper.

**Cause.** Nothing in its folder named its cluster, so the file passed for a change of authority.

**Fix.** A keeper's greeting names the cluster.

**Test.** `access/old-credential-is-renewed-by-another-clusters.py`.
