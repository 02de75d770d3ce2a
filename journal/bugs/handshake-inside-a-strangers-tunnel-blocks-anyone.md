# A handshake inside a stranger's tunnel put anybody on the block list
Replaced in part: [a two-way tunnel proves nothing either](two-way-tunnel-blocks-any-address.md), unless its ends are named.

**Found by** a check of the block list: 29 unanswered VXLAN datagrams held both sides of an FTP session, and its supposed client was listed.

**Cause.** Any host's tunnel is opened, and only the innermost packet reached the flows. The same datagrams could raise `tcp_overlap` and `tcp_evasion`, which always claimed a proof.

**Fix.** A TCP body carries its two outermost tunnels, and a connection proves an address only if its sides came opposite ways. The network `mirrors` names the senders whose outer tunnel is passed over. It is a setting of the rules and no part of the shape, so a running cluster can get it. The ends are shipped as they are, since a forger could find two with one short hash. That costs 15 bytes for each shipped TCP body in an IPv4 tunnel.

A conflict's acknowledgement also proved its sender if it lay up to 16 KiB before the server's SYN, which one blind guess in 262,144 does. It no longer does.

**Test.** `proofs::` in the flow crate.
