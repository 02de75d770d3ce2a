# Following TCP by its numbers
## The problem
Flows started and ended by flags, and the journal held no numbers of a FIN or RST, and no acknowledgement of a SYN-ACK. So one segment that the server
ignored could hide a whole connection: a SYN before the real one, a RST, a byte far ahead. Honest SYN cookies and reused ports did the same. Three earlier
fixes had been undone for want of those numbers. The reference shares this code, so no comparison with it could show any of this.

## The choice
No segment ends or moves a stream on its sender's word alone. A *flow* still goes by flags. What reads it, the *connection*, goes by numbers and may outlive it.
[The crate's README](../crates/flow/README.md#connections) has the rules.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Should numbers decide a flow's life? | Only once its attempt and contact are decided | Always: a scanner could then shape its score by forging closes. |
| A RST with the right number, which the server drops | The connection is kept until both ends have closed. That holds about 500 bytes for 300 s instead of 5 s. | Believing it: a low TTL then hides each guess. |
| Several handshakes | Up to four offers of a few bytes, and one set of readers | [Rival readers](bugs/j13-forged-reset-and-syn.md) broke the bound on memory. |
| A firewall's renumbered copy | It is read under the connection's own numbers. | Dropping it: with SYN cookies, a client could have the real numbering dropped. |
| Bare ACKs | Shipped on ports with patterns, where all bytes are anyway | On all ports: a login's reply has the acknowledgement, and they would leave the path of quiet packets. |
| Two sound copies | The first is read, both are searched, and the sender is named. | Reading both doubles logins. |
| Copies in HTTP, of which workers get only picked bytes | Sums that are added from bound to bound, and whether the later copy alone holds credentials | Shipping requests whole: a cap can be padded past, and no cap ships every upload. |
| Bytes that wait at the input's end | Each source of files gives up its own waits, 1 s after its last frame. | Only when all input ends: two files that are ingested in turn would then differ from `seine detect` on both. |
| Which oddities are anomalies | Those that may have hidden something, and a sound RST that is not meant | Every far or repeated segment: NATs, cookies and lossy taps cause those, and anyone can forge them in another's name. |

These were weighed, and only the chosen ones were built.

## The price
The example `stages` ran under callgrind with `seed=7,rate=100k,seconds=6,attacks=light`, built at `opt-level = 2` without debug assertions.
Each change is compared with its parent commit, for ingress and worker together. The machine was too busy for timing.

| For each packet | Default mix | With `carrier` |
|---|---|---|
| Journal bytes | 6.40 to 6.58 | 21.59 to 22.54 |
| More instructions, to ship the numbers (a209e5eb) | 17 | 52 |
| More instructions, for the engine (c0c56070) | 9 | 28 |

## What the tests taught
- **A real socket.** `flows/linux` drives the kernel's TCP through a tun device. Its first run failed 228 of 6,000 comparisons. A far segment
  moved a searched stream after 1 s, and so cost a login. Such a segment is now only searched.
- **The cost search** found that comparing each tiny copy with all 4 KiB that are kept took 1,141 steps a byte, against a limit of 400. A comparison now reaches only as
  far as the copy is long, and 64 bytes more: 191 steps.
- **Wrong guess:** that a later copy could be laid over part of a thinned one. The mixture has lines whose bytes nobody picked, so the reference raised one more anomaly than a worker.
  The later reading now takes thinned segments whole or not at all.

## Three evasions that were left
| Evasion | Chosen | Not chosen, and why |
|---|---|---|
| A second handshake within 1 s passed for a firewall's copy. | It must repeat the client's bytes so far, by length and sum. Its segments are kept until then. That takes 4 bytes a connection. | Comparing first segments: two FTP sessions start alike. |
| Junk in HTTP had the real sum. | A copy is merged into the first one, and disagrees if thinning then picks more. | A keyed sum: copies whose bounds never meet have no sum in common. A second reader for the last copies: junk, the real bytes and junk again defeat it. |
| Half a handshake turned a forgotten flow's roles. | It is searched both ways, and a match waits until the other end speaks without its half. | Reporting at once: that names honest clients whose port happens to have a pattern. |

A flow that is read no more has no sum, so its second handshake always starts anew. A late copy can then repeat a hello's name or a success.
While writing the second test we found that 32 small copies pushed junk out of memory in FTP too. Copies now make room first.

That kept more segments to pass over, and the cost search found 100 steps of rework a byte, against a limit of 80. **Wrong guess:** that the held segments were at fault. A profile showed
that both readings of each copy were built even for TLS and SSH, which show no credentials. Without those, and with one pass over the overlapped segments, the worst is 66.

[Forged starts](false-starts.md) are still open.
