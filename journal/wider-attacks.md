# Signalling, management, DNS floods, more encrypted logins and more mirrors

## The problem
Fifteen captures of everyday attacks raised nothing. Each stands for a kind, so each got one idea, and the aim was to add as few
rules as possible. The first version of each idea named its capture, and left the 139 earlier verdicts right.

| Kind | The idea | Options that were not taken |
|---|---|---|
| SCTP scans | SCTP has ports, and INIT or COOKIE ECHO is a try. INIT, INIT ACK and ABORT make no contact. The TCP scan rules count it. | Mapping chunks to TCP's flags would have raised `attempt_failed`, which is promised for TCP alone. |
| ICMP's time and mask | They are pings. | |
| LDAP, VNC | Ordinary logins, known by content, so searches and screens are not shipped. | Reading port 389 whole would ship every search result. |
| FTP's refusal at USER; SIP without credentials | One event, `user_refused`, and one score for each pair. Each real name excuses four, once. | Failed logins: no password was judged, and every honest phone is challenged first. |
| SNMP | A score for each pair counts communities that no response repeats, and version 3's reports. | Failed logins: a poller with one stale password for 30 routers would be named, since version 3 hides passwords. And a wrong community gets no verdict at all. |
| Floods that end in SERVFAIL or silence, or are shared | Count queries, not answers. A pair is in debt while it asks for random names, little else, and gets few good answers. Only then do its names count for the domain. | An event for SERVFAIL covers one of the three. Counting every client's random names would name a provider's search suffix, under which each browser tries three. |
| A short tunnel session | A long name scores by its length. | A lower threshold costs false alerts everywhere. |
| Many tries in one TLS session | `short_session` says how many tries got the same refusal, by requests of changing length or after a delay. | An event at each try: a mail's recipients also change in length and get equal replies, and only the session's end tells them apart. |
| Slow guessing under encryption | A 12-hour score of sessions whose size changed, with at least five sizes. RDP always counts. | |
| One SSH key for many users | `key_refused` counts in `encrypted_guessing`. The user does not show, so only the rate can tell. | |
| PostgreSQL's direct TLS | Lengths are followed on its usual ports. | Its ALPN lies deep in the hello, and each direction is recognised alone, so every TLS flow would have had its first lengths shipped. |

## Real clients and servers
On loopback: OpenLDAP, Net-SNMP, TigerVNC, vsftpd, Kamailio, Dovecot, PostgreSQL with `sslnegotiation=direct`, and MySQL's own server over
TLS 1.3, against their own clients, hydra, svwar and Python's imaplib. Sixteen of those conversations are in `recorded.txt`, and so seed the fuzzer.

- hydra's runs against LDAP, SNMP and FTP, svwar, and 12 guesses in one IMAPS session were named. A walk of an agent, and 30 polls in one IMAPS session, were not.
- TigerVNC locks a client out after five failures, so its lock-out counts as a refusal. hydra then slows down, and its 10 refusals in 15 s were too few.
- MySQL's login in the same turn as Finished was already read rightly, by the earlier work on pipelined tries.
- The machine's kernel has no SCTP, so only nmap's side of that was real.

## What it costs
The `stages` example ran ingress and the shards over 1.5 million packets, with the earlier rules and with these, under callgrind. The carrier
mix took 20 more instructions a packet, and the default mix 4. That should be about 1% of a cluster's CPU, and a cluster bore that out. On 300 s of the carrier's mix
at 0.3 Mpps, run at full speed with the four new rules on and off side by side, keepers and workers together took 641, 631 and 620 ns against 615, 645 and 620. The whole took 1,345, 1,336 and 1,368
against 1,308, 1,385 and 1,354, which is equal on average. Updates were the same, and the journal differed by under 1%.
Real flows took the same journal bytes and updates, and their times differed by less than the machine's noise.

In the search for cost, the dearest of the new readers is LDAP, at 164 branches a byte against a limit of 400.

## Mistakes
- A definition could not share its name with any event's field. So the new field `tries` stopped the released built-in rules from compiling, and
  any new field could have done that to a user's. Definitions now hide the fields that came later.
- LDAP first read 2 KiB of a client. A Kerberos ticket outran that, the reader forgot the bind, and its refusal counted as a guess. It now reads 16 KiB.

## Mirrors
| What | How | Options that were not taken |
|---|---|---|
| Jmirror and HP ERM | Neither header has fixed bits, so one function tells them apart by what follows. They are opened on their usual ports and on `--mirror-port`, which is kept with the zones, so that a cluster, its spools and its receipts agree. | Opening them on any port would let any datagram pass for a tunnel, and so hide a UDP scan. Stripping the header in the reader would miss the fragments of a full frame. |
| A sampled mirror | Flows count the handshakes whose other side goes on without its half. A one-way tap never shows the other side, and a tap's skew only changes the order. | The share of flows that are met in mid-stream is high after every start. One tap cannot judge, since another may carry the missing half. |
| Frames that are not decoded | Each ingress counts its last 30 s, and tells control with its heartbeat. | The first version lost the news of a short file, which ended before its open poll did. |
| `--sort` | The frames go to a file without a name, and their times and places are sorted in memory. | |

Real flows had 11,092 whole handshakes and 7 halved ones. With one frame in 2, 10 and 100 they had 2,788 and 5,288, 122 and 1,557, and 0 and 61.
At one in 1,000, the 1,200 frames that were left showed none. Four taps with every flow split over two had no halved one.

A sampled mirror is only named. Its alerts are not withheld, since anybody can forge half a handshake.

## Two later trials
55 refused logins of `xfreerdp` at FreeRDP's shadow server, on a live tap, raised `encrypted_guessing`. They took under a minute, so they do not try the slow rule.
60 refused SMTPS sessions at aiosmtpd raised nothing, which is [an open fault](open-faults.md).
