# A tap of unknown symmetry passes for two-way
**Found by** the script `waits/tap-of-unknown-symmetry-passes-for-two-way.py`. 44 honest hosts were named while the tap with their answers was left behind.

**Cause.** The ledger stored "no sample yet" as "two-way". The sample also saw no reply from a UDP port over 1023.

**Fix.** Unknown stays unknown, and counts as one-way for absences, the scout, a dead link, and late or redated frames. A datagram from below port 32768 to above it is a reply.

At first a spare port with no link then hid every ping sweep, as the check of the fix found. So a link that was never up, and a tap that is stopped before its first frame, put only handshakes in doubt.

**Test.** `answers_move_to_an_idle_tap_that_is_left_behind_or_whose_link_is_down`, and `a_datagram_from_a_servers_port_to_a_clients_is_a_reply`
