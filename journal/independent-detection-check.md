# Checking detection against a second reading

## The problem

The cluster is checked against the reference, and the reference against tests by its own authors. A
rule that both misread would pass everything.

## Method

A second detector was written in Python from the intended behaviour alone, before reading Seine's code: a
dictionary entry for each waiting byte, a list of every event for each window, no thinning. It covers
time, fragments, flows, streams, FTP, HTTP, DNS and the twelve rules with fixed answers. It was used
once and is not kept; what it found is now Rust tests.

A seeded generator wrote small traces in pcap and pcapng, over one to three sources and 21 framings and
tunnels. Times fall on, and 1 ns beside, every timeout. Segments are split, lost, cut, reordered,
fragmented and overwritten. Thresholds go down to 1 and windows to 1 s, so that single events show.
The comparison takes each alert's key, time and endpoints, the summary's counts and the exit code.

## Results

| Traces | Number | Alerts | Traces that differ |
|---|---|---|---|
| random TCP flags | 2,000 | 10,725 | 1 |
| scans | 2,000 | 173,738 | 0 |
| DNS | 2,000 | 3,654 | 0 |
| FTP | 2,000 | 4,712 | 5 |
| HTTP | 2,000 | 3,106 | 1 |
| flags and the three protocols together | 2,000 | 22,465 | 3 |
| about 65,536 bytes behind a hole | 500 | 779 | 1 |

This is the last run, after the second detector had adopted the readings marked * below. No difference
was a fault in Seine. One was a fault in the second detector, which ran two holes' timers of one instant
ahead of a flow's end that had been set between them. The rest are points that had been left
open, and Seine's reading stayed in each:

| Point | Seine | Why |
|---|---|---|
| data in a RST * | not read | no server reads it |
| a gap in the queries of DNS over TCP * | responses are still read | they need no query |
| 220 after 120 * | still the greeting | 1xx answers nothing |
| what starts a request * | a method and the start of a target; after a gap, a known method | thinning drops the rest of the line |
| `min` or `ASS x` after a gap (7 of the 11) | no FTP command | a word's tail would shift every later reply |
| broken Base64, or two Authorization headers (3) | the first Basic one, as far as it decodes | junk must not hide a try |
| a client's ignored RST (1) | keeps the flow from idling | it is still a packet |
| a DNS name over 255 bytes | no domain | it is no name |

The comparison can fail. Eight faults were planted in the second detector, one at a time: a window
closed at both ends, a timer after its instant's packets, 1 ns more or less for reordering, lingering or
fragments, commands kept over a gap, a user of 257 bytes, and a hole one byte larger. Seven showed in 5
to 86 of 300 traces. The last showed in none of 2,000, so the generator never reached that limit. The
table's last row was added for it, and there it shows in 72 of 500.

Three local clusters took 120 such traces each, a fifth of them mail, Telnet and FTP logins, with
rescales in between. All 21,668 records equalled the reference's, and every receipt listed the expected
frames.

## What was wrong

Every fault lay where no exact answer had been written down. They were found with 26 forms of login,
each whole, byte by byte, from mid-session and after a forged RST and SYN, and with plain benign traffic.

| Fault | Fix |
|---|---|
| POP3 from mid-session took USER's `+OK` for the greeting, and then lost every login. A forged RST and SYN was enough | Only a stream whose SYN-ACK was seen has a greeting. "Only if no command waits" would fail when the server's tap lags |
| An unknown POP3 command after AUTH counted as a try | The exchange ends at its verdict |
| A Telnet login that ended at `Router>` was no success | A line that is only a prompt is one |
| A NAT address with 3% of 5,000 pings or SIP datagrams unanswered raised both sweeps | They weigh silence against answers, through the event `probe_answered` |
| A traceroute of 30 hops raised `udp_port_scan` | Its ports are left out |
| Tunnels with labels of 30 to 40 bytes were missed | They count in TXT and NULL queries |

The new event's cost did not show: 20M generated packets took 2.7 to 4.0 CPU-seconds with the new rules
and 2.8 to 3.4 with the old, in eight alternating runs on a busy machine.

## What is left

- The two SSH guessing captures give their 360 and 28 tries on five ports when doubled, fragmented or
  split down to 7 bytes. On a port with no reader they give none if a banner's second half comes first:
  ingress has shipped nothing of it.
- When the clients' tap lags by 200 ms, quick replies come before their commands and answer nothing.
  Those captures then give 240 and 2.
- A forged SYN numbered before the real data costs 5 s of logins. The commands of those 5 s then wait
  for later replies, which can pair wrongly for the rest of the flow.
- A tunnel packet whose outer fragments come through different taps is counted, not opened.
- A tap that sees only a NAT's outgoing pings, or its UDP to a port outside `busy_ports`, raises a sweep.
  A sweep of a busy port, such as 53, raises nothing.
- An IPv6 header's `::ffff:1.2.3.4` is taken for the IPv4 address.
