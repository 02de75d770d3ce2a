This wait and its exceptions were replaced by [one skew and one wait](../one-skew.md).

# Segments that overtook their handshake lost or doubled logins
**Found by** the checks with two taps: a route that moves to a tap with earlier stamps, and an earlier tap that misses a handshake and the first data. A login was lost or got no user, and a TLS name counted twice.

**Cause.** A stream with no SYN began at its first segment and was read at once. The slower tap's earlier bytes then passed for copies. Reading again from the late handshake helped only
where that tap had all bytes, and no event had come.

**Fix.** Such a flow's segments and closes [wait 100 ms](../../crates/flow/README.md#a-handshake-that-comes-late), unread, and are then sorted by their numbers.

| Failed attempt | What it showed |
|---|---|
| Holding only the direction that has no SYN | The other one ran ahead. Behind a firewall that [lost SSH logins](read-again-loses-a-break-in.md#off-the-usual-ports). |
| Reading as soon as the handshake is whole, in the order of arrival | Off the usual ports, segments behind a hole were read before any probe had seen a start. 21 of 2,799 dialogues got worse. |
| A wait of 250 ms, for every protocol | Its check named two honest hosts. A refusal on a pool's old connection came after the success that excuses it, and a verdict came too late to be known for a copy from beyond a NAT. |
| Believing any SYN below the waiting bytes, and sorting with no handshake | A forged SYN or junk started the stream with a gap, which hid a success: `a_syn_that_is_forged_in_the_wait_…`. |
| No wait for a request without credentials | It lost logins where the route moved at such a request. |

**Measured** with that first wait, and lags of up to 240 ms, on 60,000 random dialogues, of which a quarter had other ports. The figures count those that differ from one whole tap.

| Taps | Dialogues | Before | After | Newly wrong |
|---|---|---|---|---|
| The earlier one misses frames | 8,532 | 266 | 44 | 5 |
| Each frame passes one of two | 8,541 | 1,404 | 81 | 1 |
| Both miss frames | 8,554 | 2,199 | 1,624 | 6 |
| One lossy tap, or two around a firewall | 34,373 | 9,388 | 9,388 | 0 |

**Cost.** A flow that is met in mid-stream gives its first events 100 ms later, unless it may be a pool's, and holds up to 128 KiB meanwhile. A forger could already have a segment held for 5 s, by sending a SYN first.

**Still open.** A handshake that is over 100 ms late is read as before, and so is HTTP, LDAP, Redis, SIP or SMB that lacks both halves: `known_issue_a_tap_that_misses_…` and `known_issue_a_late_handshake_…`.
Behind a NAT, a tap that is 150 to 250 ms late and misses a SYN now doubles that connection's first verdict.
Nothing waits for a lone close, or for segments that show no protocol on a port that is not always read. So a route that moves amid MySQL, VNC or RDP can lose that login:
`known_issue_a_handshake_is_not_awaited_…`. To wait there would hold every transfer that is met in mid-stream.

**Also found** by those dialogues, and not tried. Around a firewall that shifts numbers, a copy that comes after the close is known only by the sum of the client's first bytes. If the earlier tap missed
some, or they show no protocol off its ports, the copy is read as the next connection and its logins count again: `known_issue_a_firewalls_copy_counts_again_…`. The wait changed none of those results.

**Tests.** `starts::*`, `nor_if_it_misses_the_handshake_too`, `or_half_the_handshake_and_a_turn`, `or_the_handshake_and_whole_turns` and `one_that_is_under_100_ms_late_does_neither`.
