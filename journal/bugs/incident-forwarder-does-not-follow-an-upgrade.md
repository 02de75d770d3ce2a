# The forwarder of incidents did not follow an upgrade

**Found by** the check of the fixes to delivery.

**How it showed.** It waited for ever, and sent nothing.

**Cause.** Only readers of alerts looked for a new build while they waited.

**Fix.** Every wait with no limit does.

**Test.** `upgrades/incident-forwarder-does-not-follow-an-upgrade.py`.
