# Rules for the operator's own hosts
In a trial, a model used Seine as a carrier's analyst would. It found that the built-in rules named two of five infected subscribers, and those as plain scanners. [Five rules](../docs/built-in-rules.md#your-own-hosts) now name them.
With the readers of names, they may cost a fifth more CPU and 4 more bytes of journal a packet, and nothing where no network is named.

## Where packets and bytes come from
| Option | Price | Verdict |
|---|---|---|
| `flow_ended` | [Records](flow-records.md) take 4.2 to 4.7 bytes a packet and about a fifth more CPU. A lasting flow's record comes after 5 minutes. | Over both budgets by itself, and late |
| `packet` | That trial measured 37% more CPU. | Over the budget |
| Every 64th packet, by a hash of its stamp | Counts become estimates, and ingress needs a new path. | Not built |
| **Three narrow events** | See below. | Chosen |

`try_repeated` arises only in flows that have had no answer, so a series of two-way traffic stays quiet as before. `service_datagram` needs the length of datagrams on 18 ports, most of which are DNS and had it already.
`syn_marked` compares a number that ingress already shipped. The first two count copies: over IPv6, or with ID 0, a flood's datagrams are copies of each other by every test that Seine has.

`direction == "outbound"` could not make a handler idle, since stored rules that test it must keep their handlers' numbers. No stored rule can have the new `is_ours`. It is laid out as a search, and folded only to learn which handlers are idle, as a list is.

## What separates each kind
| Rule | The sign | Rejected |
|---|---|---|
| `spam_bot` | A mail server accepts mail, or uses STARTTLS. | Refusals by the recipients: the trial's bot sends no data, and a fresh bot is not refused. |
| `amplifier` | The same request again and again | The gain alone, which names any server of signed zones. The protocol's own marks, which the trial's NTP answers lack. |
| `flood_source` | The receiver never consents. | The rate alone, which names backups |
| `mirai_scan` | The sequence number, or several ports in many subnets | One port: `address_scan` has that already. |
| `beacon` | A beat, to a peer that few have called, from a host with few such peers | Counting only a peer's regular callers, which names the one poller of a popular site. Counting by /24, which hides a peer behind its neighbours. |

Only `beacon.rare_peers` is central, since one event needs both the peer's users and the host's peers. It gets a call only once that has kept a beat four times, to a rare peer.

## Wrong guesses
- The first `beacon` named 2 of nDPI's 695 captures: Discord's voice at 60 s, and TeamSpeak's report at 600 s. Both are UDP, so it now counts only TCP and QUIC. It also named 25 of the generator's mail pollers, and three of the made captures
  (a database's health check, and two with logins). Hence `polled_ports`, and a login ends a beat. **So the clean result below is on captures that shaped the rule.**
- An SCTP port scan passed for a flood. Only in UDP does the first miss at a port count now.
- `beacon` began its count at `attempt_answered`, which a stranger's SYN-ACK raises. Backscatter would have held state for 11 minutes. It now begins at `contact_made`.

## False alarms
Each capture ran five times: with the private ranges as ours, and with four halves of IPv4 and parts of IPv6. No rule fired on the 44 public captures of the tests, nDPI's 695, 142 of Zeek's (TLS, QUIC, SMTP and NTP), 199 captures that were made
for earlier trials, or 746,146 packets of real flows, spread over a carrier's addresses. These are short, and nearly all have one subscriber. They say little of a carrier's day, on which honest timers will make `beacon` fire.

In the first trial's hour of traffic the rules name the 12 Mirai bots, the spammer, the beacon and the amplifier, and not the upload.

## The cost
Instructions for each frame of `seine detect`, on the traces of `testing/budget`, less a start:

| | 9f7cb68f | No network | The generator's subscribers and resolvers as ours |
|---|---|---|---|
| `campus` | 1,785 | 1,786 | 1,893 |
| `today` | 3,179 | 3,199 | 3,511 |

A start takes 42 million instructions more, to check the idle rules. The counts of the middle column also hold all other changes up to 450d2a7a.

Two clusters of `seine up --workers 2`, one with that network, read the same files side by side at their pace, on three cores of a machine with a load near 190. So only the ratios mean anything. They lack the readers of names.

| Trace | CPU in ns a packet, without and with | Ratios | Journal, bytes a packet |
|---|---|---|---|
| `seed=902,rate=120k,seconds=20,cut` | 1,643 and 1,741; 1,982 and 2,077; 1,834 and 1,974 | 1.06, 1.05, 1.08 | 10.55 and 10.56 |
| `seed=901,rate=60k,seconds=30,today,scanners=3k,cut` | 3,604 and 3,900; 3,566 and 3,926; 3,356 and 3,577 | 1.08, 1.10, 1.07 | 19.56 and 19.59 |

In the first, the store had 6,708 more updates, which is 6%. Workers held 0.87 MB more, and the store 0.48 MB. That is about 130 and 70 bytes for each new pair, and `beacon` keeps them for 11 minutes and an hour.
Over an hour (`gen:seed=5,rate=5k,seconds=3700,today,scanners=300,attacks=none,cut`), `seine detect` peaked at 83 MiB without the network and 90 with it, and none of the five fired. A carrier's rate was not tried.

## The delay
Three workers read four live taps of `gen:seed=9,rate=1k,seconds=72,attacks=none,infected,cut`, once, in a debug build. They named the 22 planted hosts and no other, and the slowest of 30 alerts was saved 0.30 s after its stamp.
An alert that rests on a contact is stamped 1 s after its packet.
