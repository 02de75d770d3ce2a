# A keeper that restarted after the drain could not go back
**Found by** the check of the operator's tools of 0.7.0.

**How it showed.** It converted its folder all alone. After the upgrade was called off, the old program refused that folder.

**Cause.** Drained data was taken for a switch.

**Fix.** It waits until most of control's keepers have come with the new build. See [A switch needs a quorum](../a-switch-needs-a-quorum.md).

**Cost.** A few handshakes at each switch.

**Tests.** `upgrades/keeper-that-restarts-after-the-drain-cannot-go-back.py`.
