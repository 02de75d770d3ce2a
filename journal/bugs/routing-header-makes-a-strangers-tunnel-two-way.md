# A routing header made a stranger's tunnel two-way
**Found by** the check of clients and connectors. One IPv6 host sent both sides of a session past the tap, and a bystander was blocked.

**Cause.** A tunnel's receiver was its routing header's last segment, which the sender writes. So it could name itself.

**Fix.** While that segment lies at another site than the packet is bound for, the tunnel is opposite to none. It keeps its sender, so a named mirror still proves.

**Cost.** Sessions in SRv6 prove no address at a tap that sees them with segments left.

**Test.** `a_routing_header_names_no_tunnels_receiver`.
