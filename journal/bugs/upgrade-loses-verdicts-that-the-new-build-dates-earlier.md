# An upgrade loses the verdicts that the new build dates earlier
**Found by** the check of [the wait for a late handshake](segments-that-overtake-their-handshake.md): both builds' `detect` found 200 verdicts, and a cluster that was upgraded from 6cdc6deb midway saved 179.

**Cause,** from the times of what was lost. The new build replays the journal from a checkpoint, and its output from before the switch is taken as already reported. 6cdc6deb held these successes for 20 s,
so it had not reported them. Any fix that lets a verdict come sooner widens this, as that wait did. [SSH from 0.1.0](j35-what-0.1.0-never-stored.md) is the same.

**Open, not tried.** A last checkpoint by the old build would close it, but the released builds take none.

**Test.** `upgrades/upgrade-loses-verdicts-that-the-new-build-dates-earlier.py`, which is expected to fail.
