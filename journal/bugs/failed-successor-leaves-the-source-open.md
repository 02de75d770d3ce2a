# A successor that fails at its start leaves the source open
- **Found by** the check of the fix for a restart on a hung disk. A second ingress started a second after the first was told to stop, and exited for a misspelt interface.
- **Cause.** The first took it for a successor and left, so nobody ended the source. The status names it, and `seine seal` ends the wait. No frame is lost.
- **Open, and not tried.** A successor should show itself only once all of its interfaces are open.
- **Test.** `delay/successor-that-fails-as-the-old-one-ends-holds-all-alerts.py`, which is expected to fail.
