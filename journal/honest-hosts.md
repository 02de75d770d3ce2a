# Honest hosts in the generator, and what they found in the rules

## The problem
The generator's benign traffic was built to stay under every threshold, so it could not show a false alert. The
built-in rules had just been rewritten against 100 small captures, by an author who also wrote their tests.

## The design
| option | why not, or why |
|---|---|
| A fixed cast of hosts | One NAT address sends more than a whole simulator trace, and is lost in a trace of 62 Mpps. |
| Hosts whose pace follows the rate | At a high rate they are no host that exists, and at a low one they pass no threshold. |
| **Hosts that come and go, at their own pace** | Chosen. Each lane has a budget of flows a second, and the next host appears when the last is paid for. A day brings thousands of different hosts, which is what finds the rare alert. |

A host lives on one lane, so a tap still pays only for its own flows. With 4% of the flows, a trace of 100 kpps had 75 to
80 packets a flow by seed, outside the mix's test. The default is 2%, and tests ask for more with `lookalikes`.

## What the first run found
Half an hour at 2,000 flows a second gave 123 false subjects, under seven rules. No host was made tamer for them.

| host | rule | cause | mend |
|---|---|---|---|
| mail exchanger | `dns_tunnel`, `subdomain_flood` | A SHA-256 in base 32 has 52 characters. | A hash before a `_` label is a look-up. |
| mail exchanger | `nxdomain_burst` | A missing `_dmarc` counted as a dead domain, and block lists outweighed good answers. | Skip policies, and weigh distinct domains. |
| NAT address | `address_scan` | An outage of addresses that it had not used in the last minute. | Remember the subnets in use for five minutes. |
| congested link | `address_scan` | Over 25 answers outstanding. | After a late answer, fresh misses wait 5 s. |
| VPN server, media gateway | `udp_port_scan` | Keep-alives and RTCP from high ports. | The conversations beside them excuse them. |
| typos behind a NAT | `guess_succeeded` | Just past the ratio of 8, every honest login was a break-in. | A ratio of 1 for this rule. |
| typos behind a NAT | `slow_guessing` | Over hours the accounts stop growing, and the typos do not. | In a crowd, count only accounts that keep failing. |

Those mends left 10,000 s on each of three seeds quiet, but a whole day at 300 flows a second still gave 7 to 12 subjects.
A rule is tested at every event, so a ratio that a crowd meets once in a hundred windows fires daily. The causes were
people who give up after a typo, seldom-seen clients in a database outage, pings from a NAT address seen one way,
a nearly dead swarm, and one-label names that all counted as one domain.

After those, eight days were run, and one had a false alert: three of the few people at one address of a pool mistyped
eleven times in a minute, and the next logins were break-ins. Now each working account excuses three failures there.
Six more days, four of them on fresh seeds, then had no fault, each with about 13,350 attacks and 11,570 decoys. So false
alerts are rare on these hosts, and not impossible.

**One host was changed.** Lone devices with a stale password first all went to eight providers, whose other clients
were not in the trace. At 31,000 flows a second half of a provider's clients were stale, which no real provider has. Each
now has a server of its own. Stale devices on a busy server stay, at up to 3% of its accounts.

An outage never begins before the trace. Without the earlier logins, it is the same packets as guessing with stolen credentials.

**The generator had a fault too.** Sixteen campaigns shared each /48, so in a day one's good connections excused another's
scan. Each now has its own.

## Variants from outside
A script wrote 696 small captures from the descriptions of the 100, with other sizes, rates, ports and both address
families. Their answers are model-labelled, and some ask for more than packets can show. 564 were right before, and about 643 after.
The main gain came from where the misses lie: loss and dead peers are scattered, and a sweep's misses are neighbours.
The first try at that named a BitTorrent peer whose swarm was in one /24, so answers from the same subnet still excuse.

Still wrong:

| variant | why it is left |
|---|---|
| Whole handshakes with hosts that all answer; a tunnel of one 32-character label; a database outage after 40 minutes; one stale password at 30 addresses; an idle VPN seen one way from an unknown high port; a UDP scan of high ports from a low one; a proxy seen one way on an unusual port; a resolver sweep that asks each host for its own reverse name | Another host sends the same packets. |
| UDP sweeps of 443 and 3478 | It needs a store update for each unanswered datagram there, and CPU is at its limit. |
| A resolver that gets all its NXDOMAINs from up to eight servers, and little else from them | It needs a store update for each answer. |
| A flood of subdomains that gets SERVFAIL or no answer, or that uses words under `www` | No event shows the first. The second looks like a block list. |
| Guessing from a /24 over hours, or from four addresses with 18 tries each; a resolver sweep of 150 hosts with a new name each; 30 people who mistype three times in one minute; a block list that is asked only for random domains | Not done. |

## Real tools
nmap (12 kinds of port scan, 6 sweeps and a protocol scan), hydra, dig and curl ran against small servers on loopback,
captured live. 28 of 29 runs were right. hydra's POP3S makes 150 tries in 16 sessions where the server never hangs up,
and a session counts once however many tries it holds. A public capture of a protocol scan holds only the target's ICMP
errors. Naming it needs the headers that those quote, which ingress does not ship.

## Cost
Store updates went from 0.0103 to 0.0105 a packet on `rate=2M,seconds=10,cut`. On a busy machine, `seine detect` took
6.2, 5.9 and 7.0 s of CPU with the rules before, and 6.5, 6.2 and 6.3 s after. So a rise of 5% cannot be ruled out.

## The hosts
About 2% of the flows come from honest hosts that fail often enough to pass a rule's threshold. They take the
place of other look-ups and web flows, so the mix stays within a few percent. Each host appears for minutes or
hours, with its size and its luck drawn from the seed. A higher rate brings more hosts, not busier ones. No host
has more than twice `lookalikes` flows a second, and a trace under `rate=4k` has none unless it asks for them.

| host | what it does |
|---|---|
| NAT address, or a pool of 8 to 63 | Browses with 1 to 6% loss and as many slow answers, and has QUIC, DNS, push, NTP, pings and peers. Two in five see an outage of a service on 8 to 63 addresses. One in five is seen in one direction. |
| BitTorrent client | Tries 1 to 15 peers a second over TCP and UDP. From 15 to 60% answer. |
| congested link | Loads pages from up to 32 servers, which each answer after 0.9 to 3.8 s. |
| server outage | Up to 800 neighbouring clients keep trying one dead server. |
| resolver | Asks for 2 to 10% mistyped or lapsed domains, and tries each server of the 3 to 15% that are lame. |
| mail exchanger | Checks each sender's address, domain and attachment against block lists, looks up SPF, DKIM and DMARC, and delivers to servers of which 3 to 15% are gone. |
| mail users, behind a NAT or on one server | From 2 to 8% mistype up to four times, and a tenth of those give up. Up to 3% have a stale password. |
| stale password | Is sent every 10 s to 15 minutes for up to 10 hours, in clear or inside TLS, and is then perhaps mended. |
| failing user database | Refuses 30 to 480 polling clients, and some that come seldom, as if their passwords were wrong. |
| SSH user or build machine | Offers up to five wrong keys first, on up to 127 servers. |
| proxy, media gateway, VPN server | Is seen in one direction: TLS to new servers, RTP with RTCP, or replies and keep-alives to users behind a NAT. |

These shares are assumptions about such hosts, not a carrier's measurements.

## Two alerts that were right
- A generated day named stale devices for `slow_encrypted_guessing`. The generator drew a new length for each of their logins, which is just what the planted guesser does. A real device repeats one name and password, so the generator was mended.
- With one of 16 taps dead, a planted break-in raises `suspect_login` in place of `guess_succeeded`. All ten refusals are seen, but only the server's half of the login, which names no user. The address is the attacker's, so the rules stay.
