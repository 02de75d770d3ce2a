# Detours made a tap resend its batches until its uplink was clogged
**Found by** the check of the relays. After a cut of 3 s, a tap of 12 Mbit/s on an uplink of 20 fell ever further behind, in three of five runs even with every link healed.

**Cause.** Probes through other keepers overtook a batch that was still in the socket. Each new way sent all open calls again, and once there was a detour every probe looked for another.

**Fix.** No other way is sought while the group has answered within 0.7 s.

**Cost.** A detour that breaks is left up to 0.7 s later.

**Test.** `delay/short-cut-clogs-*`.
