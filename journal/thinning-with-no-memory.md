# Thinning with no memory, which the reference applies too
**Problem.** The reference read whole payloads, and a source remembered each direction in order to ship less. Four rounds of fixes had made a worker
equal in all but a few cases, each by one more guess at what another tap, a restart or a forged start could hide. What was left:

- A client that forged a start at one tap hid a login from the cluster alone.
- A pattern that was added while a reply was held matched only in `detect`.
- Text with no blanks passed for a padded request, and was shipped whole.
- Distrust of clients' starts had taken a carrier's packet from 17 to 27 bytes of journal.

| Option | Outcome |
|---|---|
| Run the same thinner in the reference | Not built. A restart would still change what is shipped. |
| Ship each direction's first 4 KiB | Not built. It needs the start, which a restart forgets and a client can forge. A model gave 80 bytes a packet. |
| Ship all until a shard says stop | Not built. The word comes too late for short flows, and never in an outage. A model gave 257 bytes. |
| **A function of one packet and the rules, which flows apply to whatever comes whole** | Chosen. [The specification](../crates/protocols/README.md#what-ingress-ships) has its table. |

## Rules that change
Ingress ships for all rule sets that may yet apply, so a worker can get bytes that were thinned for wider rules. The obvious design is a union of each wanted protocol's picks,
which the worker narrows. But then every pick would have to give the same on any superset of its own output, and nothing but a fuzzer could say so.

So the picks do not depend on the rules at all. Rules choose among nothing, the picks and everything. A worker then has either just what it needs, or a whole payload, which it thins itself.
The price is that rules which read only names ship as much of TCP as the built-in ones do.

The first build ignored the rules more than that, and shipped every hello. That was 1.3 bytes a packet, for names that the built-in rules read only once a list is loaded.
Whether a record on a port of TLS has a body now goes by its first three bytes, which thinning always leaves.

## Bytes
`examples/encoding` in `crates/batch`, with `rate=1M,seconds=10,carrier`. The first three rows are from batches of 100,000, which add about 0.3.

| Step | Bytes a packet |
|---|---|
| The first table, with the fingerprints of segments with data (0.65 of it) | 19.88 |
| No hello unless rules read names, and any record of a download is bulk (−1.5) | |
| A download's short segment is bulk unless it could be SSH's (−0.6) | 17.71 |
| The same in batches of 200,000 | 17.40 |
| Full segments from the ports of POP3 and IMAP count as on no port | 16.81 |

Dropping the fingerprints of bulk would have saved 0.65 more. It was not done, since a scanner can send from port 443.

| Mix | Bytes, fa3be70e | Now | ns a packet in three alternate runs, fa3be70e | Now |
|---|---|---|---|---|
| `rate=1M,seconds=10,carrier` | 26.90 | 16.81 | 334, 261, 271 | 163, 163, 171 |
| `seed=7,rate=100k,seconds=30,attacks=light,taps=2` | 8.63 | 8.62 | 316, 354, 292 | 222, 193, 175 |
| The same with `carrier` | 21.62 | 13.88 | 273, 286, 257 | 176, 171, 165 |
| The same with `midstream`, run once | 28.69 | 13.91 | 680 | 167 |
| 747,000 packets of real flows, from nDPI's and Zeek's captures | 32.61 | 30.44 | 532, 470, 499 | 597, 600, 716 |

The machine was heavily loaded, so only the ratios mean much. **Real flows cost a quarter more.** A fifth of their packets are transfers off the ports of TLS, which a table passed over
and which are now searched. In `examples/stages` of `crates/detect`, a shard took 589, 597 and 584 ns before and 597, 501 and 538 after on the carrier mix, and 604, 574 and 517 before and 636, 717 and 651 after on real flows.
Those shards also have the day's other changes to flows and rules.

## What it hides
`seine detect` printed every login, session, name and anomaly of 1,879 public and labelled captures, and of the 708 among them that have usual ports again with those moved up by 20,000.
Of fa3be70e's 37,549 events, the first build lost none and added one: an SMB header was omitted, which put the pairing in doubt. Only a session setup's header is now needed.

The tests keep whole payloads as their oracle, and found what the captures did not:

| Case | Fix |
|---|---|
| An AUTH just after a binary chunk has no line end before it. | AUTH with a mechanism is sought anywhere. |
| SMB's first two zeros came alone, so no probe knew the rest, and the user was omitted. | A segment with NTLM's last message is whole. |
| An urgent pointer led into a later segment, and parted a header's name there. | An anomaly. No stateless pick can know. |
| Junk lines after a password were a gap, which dropped the try. | The reader keeps its place while a try waits, and raises an anomaly. |
| Filler was decoded as Base64, into the user's name. | It ends the name. |
| A second reader hid a *right* password behind a record's header on port 443. Only refusals were named. | Any response that finds no request is an anomaly there. A lossy mirror of HTTP in clear on such a port raises some too. |
| A client with source port 443 made its RDP session bulk. | A protocol's usual ports are never bulk. |

In 3,000 random flows that a path cuts, repeats, reorders and fragments, no event differs from the oracle's off port 443. On that port about one in five differed, mostly HTTP in clear with
pipelined binary bodies. Where that hides a verdict, an anomaly is meant to take its place, and the tests pin such scenes.

## Wrong guesses
- **That comparing copies of a request could go too.** Junk with the real request's sum, whose `Authorization` line was omitted, then passed unnamed if the real one came byte by byte. Half of that code is back.
- **That a worker could simply thin again whatever is whole,** and that a regular expression with `memchr` could find the lines. The search for cost found segments of 2-byte lines at 590 branches a byte,
  where the limit is 400. A vector pass now finds line ends, an anchored automaton reads each line's start, and a batch marks the payloads that are whole only for the rules' sake. The dearest traffic takes 181. The two changes were not measured apart.
- **That one generic search of windows would be quick.** It stored each block's flags before it tested them, and SSH and TLS each made a pass: 690 ns a real packet. Testing first, and one pass for two zeros before both, gave 465, against 455 for fa3be70e.
  Later passes, for IMAP and for lines, took that gain back.
- **That all line ends could be kept,** so that no reader loses count. That would be 3 bytes a line. Only the first and the last are kept, so a reader can tell which omitted parts may hide lines.

## Not done
A culled group of a spool still stays culled to the backlog's end. Exactness no longer needs that.
