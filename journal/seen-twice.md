# A packet that is seen twice counts once

## The problem
In a carrier's core one packet often passes two taps, or both sides of a NAT. Of 24 model-labelled scenes with copies, cut frames and one-way taps, 0.5.0
got 11 right. Four sights of one UDP probe passed for a conversation, which hid a sweep. Five typos before and after a NAT made ten guesses, and the
login that followed was a break-in of severity 1.

A TCP connection's copies are known by their numbers. This page is about all else.

## Copies between the same addresses
Only the last option was built. The others fail on paper.

| Option | Verdict |
|---|---|
| Drop copies at ingress | Two taps have two ingresses, so copies first meet in their shard. |
| Count a flow's packets for each source | `tcpdump -i any` has all copies in one source, and a source's rank differs between a cluster and `detect`. |
| Go by time alone | A burst of four different datagrams would be one probe, and a tap whose clock is 10 ms late would count again. |
| Hash each payload at ingress | It would read every byte of QUIC. |
| **Ship 16 bits from the headers, and add a keyed hash of the bytes that are read** | Chosen. |

The 16 bits are a hash of the IPv4 ID, the length and the first six bytes, and three bits of the TTL. Without an ID, the checksum goes in too. A sender
can choose all of these, so by themselves they would let one datagram hide the next from its reader. Hence the keyed hash, which takes the same bytes from
a thinned payload as from a whole one. For a datagram that nothing reads, a sender gains nothing by passing for a copy: it only has more misses.

Only packets that are read, or that count towards a conversation, are remembered, for 250 ms in the pair's history. That needed no new stored state.
A flow's last fingerprint would not do, since a late tap shows its copies among later packets.

It costs 2 bytes of journal for each UDP datagram.

## Copies across a NAT
The two sides are different address pairs, and so in different shards. They first meet in the store, in the rules that add up pairs. So those rules
skip the copy, each with a table under the key that it already has. No table moved to another tier.

The credentials alone would merge real bots that share a password. The sequence number alone would miss a firewall that shifts it, and the port alone
a NAT that changes it. So a copy has the same credentials, and two of server, client's port and sequence number. Successes are skipped too, or a typo
that was counted once would be taken back twice. At first every success left an entry, which broke the rule that good logins leave nothing in the store.
Now only one that lowers a score does.

## Look-alikes in the same scenes
- **Health checks seen one way.** A RST or FIN that acknowledges something comes from a socket that was connected. A scanner can forge that, as it could
  already forge data. It is then left to `unconfirmed_scan`.
- **Refused QUIC.** Letting any HTTPS contact excuse a refusal would let a NAT's browsing hide a sweep. So only the same server's port does.
- **Cut DNS names** are read only if the frame was cut, since other traffic on port 53 also ends inside a "name".

## Results
All 24 scenes hold, in `detect` and on a cluster. The other 158 rows of verdicts also hold in `detect` with each frame of their pcaps shown four times within 73 µs,
and twice 10 ms apart.

`detect -r gen:rate=500k,seconds=8` took 3.02, 2.82 and 2.97 s of CPU, by turns with 2.83, 2.68 and 2.80 s for 0.5.0. Those are debug builds on a busy
machine, and the new one had other changes too.

## What was added later
- **Bare ACKs** have a fingerprint too, since a burst of them had passed for one probe. It never counts as numbered, because some hosts give all segments one ID.
- **The source** tells late copies without an ID from repeats. A rank changes when a tap joins, so it goes by the source's number. Such a packet takes two entries of history for 250 ms.
- **`guess_succeeded`** takes the same credentials at one server within 250 ms for one guess, whoever sent them. Rules that count clients cannot, since bots do share passwords.
- **`subnet_guessing`** skips copies as the other rules do. Scan rules do not: nmap sends all its probes with one port and number, and would pass for a balancer.

## A NAT that changes ports and numbers
Such copies still share the server's IPv4 IDs and TCP timestamps. Only the last option was built.

| Take them from | Verdict |
|---|---|
| The packet that brings the verdict | That can be the client's, or a timer, and every segment that is read would carry them. |
| The SYN-ACK | Linux gives it the ID 0, and a Windows client asks for no timestamps. |
| **The server's first data** | Chosen, since every source ships it. A source cannot tell who is the server, so each direction's start takes 5 more bytes. |

A verdict's `reply_mark` is a hash of these and of its place in the server's stream. Three things keep real bots apart:

- An ID is ignored if the SYN-ACK had the same, since some hosts give all segments one.
- So is one under 16, which a counter for each connection would give to all.
- A verdict has one twin at most. At a server with no IDs and one clock for all, bots can get one mark if they arrive in one tick with one timestamp. Half of them still count.

`distributed_guessing` and `account_guessing` now take 14 bots around such a NAT for 14, by either field alone. The rest are [limits](../docs/limits.md#traffic), as is a server with neither.
