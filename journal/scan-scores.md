# Scans as running scores

## The problem
The scan rules of 0.2.0 compared a count of misses with a count of answers. Both counts had caps, so 101 good connections
excused a scan of any size. The answers had to be kept before any miss came, which cost every honest client memory in each copy of
the store. The rules had grown to 583 lines and 59 settings.

## The design
A miss raises a score, an answer lowers it, and it never goes below zero. Three things in the flows make that work.

| In the flows | Why |
|---|---|
| A contact is reported by its attempt's timer | An honest burst has its answers at once and its silences a second later. At zero the answers earn nothing. |
| A miss is `repeated` if the pair has missed that service within a minute | A score cannot tell a retry from a new server. Retries also no longer go to the store. |
| `contact_lost` reports an outage | The store no longer knows which servers a client was using. A worker does, for each pair. |

One allowance replaces the exceptions for strays, slow links, outages and swarms: where there are signs of honest trouble, the
threshold is three times as high. It is a constant, so it buys an attacker 50 misses a minute at any size.

## Options
| Option | Why not, or why |
|---|---|
| Keep answers as credit for two seconds | It is memory for honest clients. |
| Report an answer one second after it came | The misses of an instant burst still come first, by one round trip. |
| Wait 5 s, so that no answer is late | Alerts would be late, and a capture's last 4 s would never be judged. |
| Delay contacts for every rule set | Built first. A saved cluster of 0.2.0 then finished an attack with other evidence than 0.2.0 gives. Now only a set with a score waits. |
| A table of missed pairs in each rule | `slow_scan` would keep 15 minutes of a scanner's probes on the workers. |
| Weigh doubtful misses less | That lowers the price of every miss, and not just of the first 50. |
| Excuse a subnet once one of its servers is lost | Two flows would hide a sweep of each /24. |
| Report a service's answers every 15 s | It would have mended the NAT address below, but with more updates and cheaper padding. |
| Know a traceroute by its TTL | Ingress does not ship it for datagrams. `udp_port_scan` now leaves out ports from 32768 up, and so loses scans of only those. |

## What went wrong first
- **A NAT address that uses few servers.** Each is an answer once a minute, so 300 popular servers give nearly all their answers in the first
  20 s, and new dead ones keep coming. At 6% of loss that was named. Misses that answers have made good are now a sign of honest trouble.
- **A threshold of 1 never fired,** since the first miss returned before the test. The check of prices found it.
- **A score for each subnet** cost an entry for every miss, and had no servers to show. It is now a set, kept only for clients in doubt.
- **Counting silent DNS servers by domain alone** named resolvers whose lame servers share a CDN's domain. A domain again takes four times as many as a name.
- **Remembering every stray miss** cost 3 MiB for 20,000 spoofed segments that no rule counts.

## Numbers
One build with each release's scan rules alone, on a machine with a load of about 50 on 32 cores. Runs alternated.

| | 0.1.0 | 0.2.0 | scores |
|---|---|---|---|
| Lines, settings | | 583, 59 | 378, 29 |
| 2M good connections of 100,000 clients: store, one copy | 0 | 197 MB | 0 |
| The same: CPU of three keepers, three runs | 0.5 s | 8.2-9.0 s | 2.5-3.1 s |
| The generator's mix: updates a packet | 0.0058 | 0.0093 | 0.0092 |
| The same: keepers, ns a packet, two runs | 59, 68 | 84, 89 | 89, 93 |

**The keepers' CPU is not back at 0.1.0's, and on the generator's mix it did not fall.** Over half of that mix's contacts are misses, and a
score costs as much to start as a set. A success is three look-ups that find nothing, but it is still an update: no worker can know
whether its client has a score. Half the lines was missed too. What is left of the exceptions is for taps that see one direction, and for DNS.

Eight days of the generator's lookalikes, four of them before the last changes, raised no false scan alert. Each named all its planted
attacks, about 13,350.

## Random variants, beside 0.2.0
An independent script drew 120 variants of each of 42 scenes, with other sizes, rates, ports and families. Its labels are a model's.
0.2.0 was right on 4,037 of the 5,040, and the first scores on 4,552. But 155 had become wrong, and two kinds were false alerts that could be mended.

| | tried or weighed | chosen |
|---|---|---|
| An outage after a pause | Remembering every service for five minutes takes five times the history, mostly for single visits. Taking retries for a sign would triple the threshold for nmap too. | Five minutes for a service that was reached twice. |
| A peer's usual port is blocked | Ten missed ports are a sign of honest trouble, but that still named the peer at 75. With the new scores in its place, four days of lookalikes raised four false alerts for nearly dead swarms. | Both that sign and a score over all of a client's peer ports, and one for each subnet. The second names a dense sweep beside a swarm. |

## What scores give up
- An outage is known only if the client used one of its servers within the last minute, or twice and within five. 0.2.0 remembered subnets for five.
- A client on a slow link is named at 75 misses, where 0.2.0 named it at 25 once they were 5 s old.
- Answers are now taken off the misses, so a scan that finds hosts is named later: with 5% of answers on a high port, at about twice the threshold.
- A monitor that pings 50 dead hosts in a row is named, however many answered before them.
- A conversation that the tap sees one way counts as an answer, as before, and a scanner can forge it. `unconfirmed_scan` bounds that
  outside its busy ports.
- Every alert says that it could be spoofed. A handshake elsewhere proves that the address is live, and not that it sent the probes.
