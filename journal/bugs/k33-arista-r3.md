# K33: Arista's R3 timestamps blinded a tap
**Found by** the check against outside specs: tcpdump reads the version's last four bits as the hardware. Every frame of such a switch was `not_ip`.

**Cause and fix.** `link_layer.rs` compared the whole byte, and now compares its high half. It costs nothing.

**Tests.** `every_wrapping_gives_the_same_packet`, and `verdicts/arista-r3-not-decoded.py`.
