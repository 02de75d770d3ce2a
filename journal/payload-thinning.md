All but its scan of HTTP was replaced, last by [thinning with no memory](thinning-with-no-memory.md).

# Which payload bytes to ship

The HTTP scan below is still used. The rest gave way to `thinning-by-direction.md`.

## The problem
Every shipped byte is encrypted, written three times and read again: we estimated 4 ns each, against
a budget of 100 ns a packet. Shipping all payload on the ports that we read is 34.3 B a packet on the
default mix and 102.6 B with 15% on those ports (`examples/thinning.rs`). Nearly all of it is HTTP
bodies, which no reader looks at. But ingress cannot know that a segment is body: it may see one
direction only, and keeping streams there would mean replicating them.

## Options
| option | shipped, each packet | verdict |
|---|---|---|
| everything on a read port | 34.3 B | more than the whole budget |
| follow Content-Length in ingress | not built | needs per-flow state, and the other direction to know about HEAD |
| drop a segment unless it starts with `HTTP/` or a method | not built | wrong: a pipelined response starts right after a body, anywhere in a segment, and so does a chunk's size |
| keep the bytes that could matter in any context, and read filler for the rest | 0.56 B (0.79 B at 15%) | chosen |

What made the last one small is that line ends matter only next to a line that matters. Without the
others, unwanted headers read as one long unwanted header, and text bodies cost as little as binary
ones: 2.1 B in 0.7 ranges for a response segment of 1,362 B. On a public capture of real pages with
small responses it is 17 B of 1,110. Requests go from 438 B to 50, and lose their passwords.

The same idea suits SSH. A cleartext record's header starts with two zero bytes, which ciphertext
rarely holds, so a segment keeps those places and its first few bytes: 18-21 B of 121-145, handshakes
included. The filler is 0xff because zeros would look like such headers, and like a DNS query.

## Why the answers stay equal
The argument that filler changes nothing holds only for well-formed streams. For the rest, equality is
by construction: the reference thins too, and thinning twice is thinning once. The price is a stated
limit on three kinds of line when a segment boundary cuts them (80, 400 and 32 bytes), because a
segment must decide from its own first bytes whether they finish such a line.

Checked once with 300,000 random pipelined connections, each split, thinned and reloaded at random,
and as many with bytes mixed from two different segmentations: no difference. We then removed nine
keep rules, one at a time. Random splitting missed three of them (a chunk size's digits at a segment's
start, the line end before a status line, a last zero byte in SSH), so there are now tests that cut a
script at every place.

## The cost of choosing
Once bytes were down to 0.56, the scan itself was the larger cost. Four alternating runs each, with
the payload in cache, on a busy machine:

| scan | response segment | request | each packet of the mix |
|---|---|---|---|
| `memchr` for each line end, and `memmem` for `HTTP/` | 266-301 ns | 533-646 ns | 7.0-7.9 ns |
| one pass that tests pairs of bytes, vectorised by the compiler for SSE2 | 231-259 ns | 420-486 ns | 6.0-6.8 ns |
| the same, with AVX2 chosen at run time | 158-166 ns | 378-427 ns | 4.3-4.5 ns |

We expected the single pass to win by far more, since it stops only at line ends whose next byte is
promising. At 16 bytes a step its dozen operations use up most of that gain.

Mail and Telnet are not thinned. They are most of the 0.56 B that is left, which is too little to pay
for more rules.
