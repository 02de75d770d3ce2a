# Names in QUIC and HTTP, and addresses in DNS
**Problem.** A feed matched none of the three HTTP hosts in nDPI's capture of Emotet, and no name in QUIC. The history had HTTP's host already, from its [gauges](flow-records.md), and neither of the others.
The budget was a fifth more CPU and 4 bytes of journal a packet, shared with other rules, and nothing without a feed or a history. Only the chosen designs were built.

## QUIC
| Option | Outcome |
|---|---|
| Ship Initials whole, and open them on the worker | It reads every hello. But each connection has two or three of 1,250 bytes, which on the `today` mix is more than the whole journal. |
| Remember each connection's first ID at ingress | Thinning would [have a memory](thinning-with-no-memory.md) again, so a restart or a second tap would change an answer. |
| **Open each datagram by itself, and ship an excerpt** | Chosen. It is the name if the datagram holds that, and otherwise the edges of each run of CRYPTO frames, which the flow joins. |

The excerpt is written into the filler of the thinned payload, so batches needed no new form, and the reader takes either a whole datagram or a thinned one.

**Its price.** Once a server has answered, the client's Initials show the server's ID, and their keys cannot be told from them. A hello whose rest comes that late is lost.
Nothing tells such a packet from the ACK that each client sends, so to ship those would cost 1,250 bytes for each connection. In nDPI's `quic_frags_different_dcid`, the name is found only because it lies in the first datagram.

## HTTP
Thinning's picks did not depend on the rules, so that a worker can read what was shipped for wider ones. `Host` is the first that does.

| Option | Outcome |
|---|---|
| Always pick it | Every cluster would pay. |
| Ship a request whole if rules read hosts | Hundreds of bytes for each, cookies among them, and a flood of requests at its full size |
| Let the worker thin the wider picks again | Nothing says that a pick gives the same on a superset of its output. |
| **Mark its pieces, and let a worker leave them out** | Chosen. The mark is a form of the repeated piece that no writer had used, so the common path has no new branch. |

Each mark takes about 6 bytes, so a segment that needs over 4 goes whole. That came from arithmetic, and no search was run without it.

## DNS
An address's record keeps only its length and data. A first limit of 15 addresses lost 46 of those in nDPI's captures, whose answers have up to 41 records. It is now 64 records.
A gauge has a hash of the question instead of its name, which saves some 20 bytes an answer. So an answer that does not fit its flow's latest query begins a record with no name, and is never given a wrong one.

**Resolvers.** Three things keep one from being named for others. An answer counts only if it asked for recursion. A host that was asked for an entry, or gave it, may look it up for 30 s.
And an answer is judged 1 s after its query, by `answer_due`, when a forwarder has passed it on. That wait also leaves an unasked answer out, and lets a try that follows be the alert's cause, as it was in 0.6.0.
To spare every query without recursion was turned down, since a bot that asks its own server can clear that bit.

## Against tshark
tshark 4.0.17 read the 695 captures in nDPI's `tests/cfgs/default/pcap`. The table counts the distinct values of each capture.

| | Captures with any | With all found | Values | Found by rules | In records | The others |
|---|---|---|---|---|---|---|
| QUIC's names | 36 | 35 | 122 | 121 | 121 | One is in a frame that is refused for its timestamp. |
| HTTP's hosts | 86 | 85 | 190 | 189 | 189 | One is `%s` before a zero, in a fuzzed capture. Rules also find 5 that tshark's `http.host` lacks. |
| DNS's addresses | 58 | 55 | 722 | 684 | 684 | 37 are in captures of IP fragments, 35 of them in datagrams that never complete. One follows two questions. |

The three hosts of `emotet.pcap` each give an alert. The first build had the wrong frame type for T051, left out the versions that force a negotiation, and missed in records three hosts that came in a request's second segment.

## Cost
The old build is 9f7cb68f, and the new one a391b23ab, which also has other changes. The machine had a load of 50 to 130, so times are rough.

**With no feed and no history,** by `testing/budget/run`, in instructions a frame:

| | `campus` | `today` | `attacks` |
|---|---|---|---|
| `detect`, old and new | 1,783, 1,790 | 3,177, 3,188 | 7,156, 7,174 |
| Ingress, which varies by 3% | 1,374, 1,391 | 1,562, 1,532 | 1,910, 1,944 |

**A cluster** of `seine up --workers 2` on two or three cores read `seine gen seed=12,rate=100k,seconds=25,today,sealed,cut`, which has 2.7M frames. The feed had 500,000 random addresses and as many domains. Runs alternated.

| | Journal bytes a packet, old | New | CPU of all, in ns a packet, old | New | Of ingress, old | New |
|---|---|---|---|---|---|---|
| Neither | 14.73, 14.63, 14.69 | 14.67, 14.64, 15.92 | 1,394, 1,179, 1,227 | 1,439, 1,395, 2,192 | 261, 220, 261 | 266, 273, 332 |
| Feed | 16.49, 17.08, 16.50 | 17.52, 17.62, 17.49 | 1,999, 2,308, 1,885 | 1,978, 2,120, 2,045 | 291, 300, 287 | 369, 407, 370 |
| History | 19.41, 19.39, 19.42 | 20.03, 19.95, 19.92 | 1,742, 1,815, 1,697 | 1,740, 1,947, 1,797 | 314, 313, 291 | 393, 401, 398 |
| Both | 21.17 | 22.76 | 1,950 | 1,939 | 274 | 381 |

So the names add 1.0 byte with a feed, 0.6 with a history and 1.6 with both, and about 90 ns at ingress. The other changes hide any cost of the whole.
With neither, the new build's times were higher in all three runs, which its counts of instructions for ingress do not explain. Its third run was not traced: a slow ingress makes smaller batches, which take more bytes.
The archiver's share is too low in these short runs, so what `answers` costs it has not been measured. Nor has a flood of Initials been timed.
With both, ingress opens each Initial twice: once to thin it, and once for its gauge.

## A large feed
In a profile of `seine detect` with that feed, the two largest functions were the list's binary searches, with a tenth of all samples. The archive had [bitmaps](the-archive.md) before them for hunts.
They are now the list's own, with 16 to 32 bits for each entry, and are built at its first search. Their gain was not measured alone, and hunts were not timed again.

| `seine detect`, user ns a packet less its start | Old | New, with the three readers |
|---|---|---|
| No feed | 924, 734, 654 | 752, 691, 657 |
| That feed | 1,235, 1,067, 1,144 | 1,059, 802, 892 |

A cluster still takes about half as much CPU again with the feed, in the old build as in the new. These runs are short, and include whatever the list's load leaves to do, so how much of that is for each packet is open.

## Fuzzing
The targets `quic` and `protocols` ran for about 100 s each, with overflow checks and no AddressSanitizer: over 50,000 and 26,000 inputs, and no fault. That is short, and `quic`'s inputs had only grown to 173 bytes.
`testing/cost/run` holds its limits with an origin for QUIC, though its mutants cannot pass the tag.
