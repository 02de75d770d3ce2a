This design was replaced by [thinning with no memory](thinning-with-no-memory.md).

# Thinning that changes no answer, on any port
Its strangers, watches and time of doubt were [replaced](bugs/j11-sources-ship-what-they-doubt.md).

This replaces the design in `payload-thinning.md`, whose HTTP scan survives in it.

## The problem
Ingress chose bytes by port, with no state, and the reference thinned too. So equality could not show
thinning's faults (two padded requests of the test captures were misread by both), protocols were unread
off their ports, and a `tls_hello` rule shipped every upload: 72 bytes a packet instead of 6.

A source may see one direction only, or part of it, and may be restarted at any packet.

## Options
Only the last was built. The figures for the others are estimates.

| option | why not |
|---|---|
| No state: ship each segment that starts like a protocol | Loses the second segment of a post-quantum ClientHello, SSH's lengths and a request that follows a body. |
| Scan every segment for anything that could matter | Exact for HTTP, but the scan costs 160 ns a segment, on all traffic. |
| Ship the first N bytes that a source sees of each direction | Junk uses the allowance up. And 40 million flows that began before ingress did would each ship N bytes. |
| Save marks with the journal, as SSH's were | Survives a restart, but not a split between taps, and the reference has to obey the marks. |
| Recognise each direction alone at a segment's start; ship less only after seeing the start | Chosen. |

The flow layer and ingress ask the same probes about the same bytes, so the segment that gives a direction
to a reader also makes its source ship that direction. State is needed only to ship *less*. Without a
start, a source ships 16 KiB in a row, which is also the most that a reader of every byte gets past a
known segment. After that it needs only the stateless picks of HTTP and SSH.

## Where it is not exact, and why
A source that is in doubt and one that sees TLS in mid-stream get the same bytes. Treating both as doubt
would scan nearly all traffic after each restart, so TLS's ports are trusted there. We could have made the
reference blind in the same places, and so equal on every input. That would have given the same hole to
every attacker on one tap, where today it needs a missed start as well. A client that shows one tap a
consistent false start cannot be caught by that tap either. `docs/protocols.md` lists these cases, and the
property test runs them on whole directions only.

## What the tests found
`flow/tests/flows/thinning.rs` sends eight kinds of connection through cuts, copies, junk, urgent bytes,
forged SYNs and resets, loss and fragments, over five routings. It found:

- A junk banner far ahead replaced the extent of a real ClientHello, on a single tap.
- A junk start at one tap and the real one at another. An early hole, a short TTL or a wrong checksum now
  puts a start in doubt.
- An acknowledgement that only the reference saw ended one of a flow's readings.
- A hello's rest that arrived after the first TLS record.

`http_random.rs` jumbles pieces of HTTP. At seed 130,315 it found that `000CONNECT` read as a method once
its zeros were dropped. The fuzzer also showed that SSH's picks had never been exact for a banner with a
control character; the old reference had hidden that.

## Bytes
`cargo run --release -p seine-detect --example stages -- rate=1M,seconds=4 256 200 [RULES]`, in journal
bytes for each packet, with each version's built-in rules:

| traffic | 0.1.0 | now | 0.1.0 with `tls_hello` | now with `tls_hello` |
|---|---|---|---|---|
| default mix | 5.9 | 6.5 | 72.4 | 7.5 |
| `read=15%` | 6.7 | 7.9 | 60.7 | 8.6 |
| `flows=1M`, while they open | 11.0 | 11.9 | 55.4 | 12.6 |

The generator hid two mistakes that real flows showed, where bodies took 24 bytes a packet:

- All text of an unknown protocol was shipped, in case another tap had seen its signature. It now takes a
  hole to suspect that: 14 bytes.
- A first segment that was too short to probe made the whole direction be shipped, and SOCKS answers with
  two bytes: 7.5 bytes. Of those, 3 are HTTP with lost segments and no handshake, which is real doubt.

## Time
The first prefilter looked at two bytes, and let 17% of ciphertext through to the probes. A third and a
fourth byte for the text protocols made that 4.7%. On a busy machine, three alternating runs gave 43 to
63 ns for 0.1.0's parsing and encoding, and 74 to 125 ns for this design as first built, with the new
encapsulations included. The table's cache miss and two unpredictable branches were the largest parts.

## A source in doubt
A source remembers a few numbers for each direction of a TCP flow, for at most 917,504 directions.

That memory is never saved. For `flow.tcp_idle` after a restart, or after it has run out of
room, a source is therefore in doubt about each direction that it meets. It ships everything until 16 KiB have come in
a row, and from there on whatever HTTP or SSH could need. On TLS's ports it ships only text and the client's first bytes.

A SYN does not end that doubt. It once did, and the next segment was then taken for a start that no probe knows, and not shipped. But a flow ignores a second SYN, and
may still be probing its real start. The random comparison found that only at its 1,578th seed, as a count of holes that was one short.
