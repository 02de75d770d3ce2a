# A subscriber's own tunnel put any address on the block list
**Found by** a tester's pilot of 0.7.0. A subscriber and a rented host shared a VXLAN tunnel, and failed 20 logins inside it under each of 13 addresses. All 13 were blocked, though they had sent nothing. 0.6.0 had it too.

**Cause.** `tcp/routes.rs` believed any tunnel whose two directions were opposite. That proves the outer ends, and those choose the addresses inside. [The earlier fix](handshake-inside-a-strangers-tunnel-blocks-anyone.md) closed only the one-way case.

**Fix.** `Config::tunnel_of` takes a tunnel for a proof only if both ends are in the network `tunnels`, or in `mirrors`. That goes for every tunnel around the packet, since a subscriber can run its own inside the operator's GTP. A route holds three, so a fourth now makes the third unknown.
Any named network would not do: subscribers are in one. Nor would the client's end alone, since an open tunnel sends a subscriber's packets back in its own name.

**A wrong first try.** An unnamed tunnel first became `Tunnel::UNKNOWN`, which also means that two SYN-ACKs disagree. A stranger's copy of a direct SYN-ACK then took its proof away, as `a_copy_in_a_one_way_tunnel_…` showed.

**Cost.** Clients inside GTP, VXLAN or DS-Lite are no longer blocked until the operator names the ends. Their alerts are the same. No format changed.

**Tests.** `proofs::` in the flow crate, and `verdicts/subscribers-tunnel-blocks-any-address.py`.
