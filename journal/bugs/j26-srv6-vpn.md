# J26: the hosts of an SRv6 VPN were named by their edge router
**Found by** earlier trials of the rules. A private host that swept public servers was taken for a DS-Lite home.

**Cause.** Any IPv4 packet in IPv6 counted as a softwire.

**Fix.** One that comes behind a segment routing header is none. It costs nothing.

**What remains.** SRv6's reduced form with one segment has no routing header, and is byte for byte DS-Lite. NAT64 and Mobile IPv6 show the addresses that are on the wire.

**Tests.** `a_host_in_a_segment_routed_vpn_is_no_ds_lite_home`, and `verdicts/srv6-vpn-is-taken-for-ds-lite.py`.
