# The rules for our own hosts named honest ones
**Found by** two testers of 0.7.0, which brought these rules, with WireGuard, iperf3 and made-up sessions.

| Who was named | Cause | Fix |
|---|---|---|
| A VPN on port 53 or 123, as `amplifier` | All bytes from those ports counted. | Ciphertext that answers ciphertext does not count. Ingress ships 24 bytes of such a datagram. |
| An upload from port 37810 | Nothing asked who had begun, or how many requests had come. | A host that speaks first needs three requests, all alike. |
| An SNMP walk | Requests were told apart by their length alone. | Their last 12 bytes, which end the object, tell them apart too. |
| A sender that encrypts all its mail, as `spam_bot` | Calls counted after 1 s, but the excuse needed five whole sessions in both directions. | The client's STARTTLS excuses, and a MAIL in the clear takes that back. The alert waits until half of the calls have failed, closed, begun a mail or lasted a minute. The generator's two relays under `tiny` had this cause too. |
| A QUIC connection with a keep-alive every 90 s, as `beacon` | Each keep-alive began a flow. | QUIC from the last call's port is no new call. |

**What was turned down.**
- A list of VPNs' headers: a forger chooses the first bytes of an answer of DNS, memcached or the port mapper. For the same reason a message of DNS is never taken for ciphertext.
- Sparing whoever speaks first: a capture that begins amid an attack most likely begins with an answer.
- A step of SMTP at each close. It was built, but each copy of a FIN raised it again, as did FTP's sessions, whose greeting also starts that reader. `contact_made` has `closed` instead.

**Cost.** An attacker can now also hide by varying SNMP's object, or by storing random bytes in memcached and sending random-looking requests. It could already do so by varying their length. A bot that only shakes hands and stays connected is named after a minute.

**Tests.** `ours::` in `detect/tests/everyday`, and `verdicts/vpn-is-named-*`, `mail-server-that-encrypts-*`, `snmp-walk-*` and `quic-keep-alive-*`.
