# Worker nodes did not follow an upgrade
**Found by** the check of the operator's tools of 0.7.0.

**How it showed.** One keeper that stayed on the old build, or an archiver with a short period, kept all worker nodes on the old build. No alert was saved.

**Cause.** A node followed only after 0.7 s with no message from anybody.

**Fix.** It follows once no leader of its own build answers, and a keeper runs the installed one. The released builds cannot be changed, so `seine drain` names what would keep them behind. See [A switch needs a quorum](../a-switch-needs-a-quorum.md).

**Cost.** `seine drain` refuses a cluster of 0.7.0 or 0.6.0 until such a node is stopped. A keeper of those releases whose restart fails still holds their worker nodes back.

**Tests.** `upgrades/one-keeper-on-the-old-build-*`, `upgrades/workers-that-hear-an-archiver-*` and `upgrades/workers-of-a-release-stay-behind-*`.
