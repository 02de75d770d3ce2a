# Outages, invitations and closed ports

## The problem
Four captures were judged wrongly by the scan rules of 5a64161, and two scripts showed faults in DS-Lite. Their labels are a model's.

| Capture | 5a64161 | Why |
|---|---|---|
| A client's 40 servers, used once, are down 100 s later | false alert | A service that was reached once was remembered for 60 s. |
| A monitor pings every 300 s, and 50 hosts go dark | false alert | The same. An outage was also forgotten after 60 s, so the second dark round was a sweep. |
| A firewall resets each port that an FTP server announces | false alert | Nothing read the announcements. |
| 2,000 empty datagrams to ports above 32767, of which 50 are said to be closed | missed | Those ports were left out, for the sake of replies and traceroutes. |

## Two ideas
**A service that was reached is remembered for ten minutes after its last try,** whether that try worked or not. This deleted the
special case of a service that was reached twice. An entry is renewed at most once a minute, when it is reported, so it lives eleven
minutes from then and needs one time instead of two. [Flat flows](flows-in-bursts.md) make it small.

**What a host says of its own port goes into the pair's history,** where the miss finds it a second later. An announcement
(227, 229, PORT, EPRT) makes that miss none. ICMP's "unreachable" makes it `refused`. No rule needs a table for either.

| Weighed | Why not |
|---|---|
| Excuse all high ports of a server that the client is logged in to | An anonymous login would then hide a port scan. |
| A table of announced ports in each rule | Three rules would need it, and a look-up for every miss. |
| Count only the probes that are said to be closed | Linux says so six times at once and then once a second, so a scan would stay just at the threshold. After three such ports, silent ones count too. |
| Count any "unreachable" from the target | A traceroute's last hop says the same, once a second under `mtr`. The quoted TTL tells them apart, so ingress ships 64 bytes of such a message. |
| Also count probes from a service's port | The victim of a reflection says "closed" to each reply, and the reflector would be named. |

## DS-Lite
The first fix took every private address with a public peer for a home. An old test failed at once: in a plain IPv4-in-IPv6 tunnel,
a public scanner's sweep of a private network became one target. A home is now the private *client* of a public server.
The checksum is judged by the addresses on the wire. A home's TCP segment that comes in inner fragments has lost those, and its checksum is "unknown".

Left as it is: an SRv6 VPN whose private hosts reach public servers looks like DS-Lite, and its hosts get their edge router's address.

## Memory that was counted after it was freed
A large session was counted once in so many packets, so its last count stood when no more came: 79% of frames were refused for want of
memory that was free. Buffers are cheap to count, and are now counted at each packet. Only the readers' queues are not, and a large one is counted
at the next second. The same script now counts 75 MiB of a peak of 170, and refuses nothing.
