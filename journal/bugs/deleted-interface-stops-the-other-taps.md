# One deleted interface stopped a process's other taps at its next start
**Found by** the check of the clients. No successor could start, so an upgrade left the healthy taps unwatched, and after a crash every restart failed.

**Cause.** A process opens all its taps or none, so that a mistyped name takes no source from one that runs. It could not tell that from an interface that had gone.

**Fix.** The spool's folder notes each interface from which a source has been captured. Such a tap starts without it, counts as having its link down, and waits.

**Cost.** What such an interface sees in the 20 ms before it is found has no count. At first all that it had ever seen counted as missed, which the check of this fix found (`taps/start-without-*`).

**Test.** `upgrades/deleted-interface-stops-the-other-taps-at-an-upgrade.py`.
