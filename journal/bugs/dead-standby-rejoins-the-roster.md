# A dead standby went back on the roster
**Found by** the simulator, seeds 77998777 and 78014244. The tap's last ingress left the source open, and all alerts waited for a seal. 0.4.0 has no roster.

**Cause.** A successor names a dead ingress only while the roster lists it. If control has not seen its connection close, it counts as heard for 2 s, so each second roll call lists it again.
A successor that ends between two of those takes the dead one's lock with it, and the entry stays for a minute.

**Fix.** Control's leader remembers what the successor said, until it hears the dead one again.

**Test.** `a_standby_that_returns_only_to_be_stopped_…`, which was a known issue. Both seeds now hold.
