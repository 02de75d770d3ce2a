Its opaque segments were replaced by [thinning with no memory](thinning-with-no-memory.md).

# A flood's price in the journal
**Problem.** A source that has not seen a direction start shipped its first 16 KiB whole, and every fragment too. So a forged flood went into the replicated journal at its full size.
A lone forged segment looks like the second half of a ClientHello whose first half passed another tap.

| Option | Outcome |
|---|---|
| Ship little in doubt, as 0.4.0 did | [Workers differed](bugs/README.md) from the reference in 1,533 of 20,000 cases. |
| The same, but only beyond a budget | Not built. A flood would make workers differ on its victim's flows. |
| Refuse the flood | A file may not be refused, and honest flows to the victim look the same after a restart. It remains the answer to what readers do need. |
| **Let no reader get what is not shipped, in the reference too** | Chosen. |

So the test must go by one segment's bytes, and give the same after thinning. It looks for text and for small numbers, of which the header of a hello's name is one.
Datagrams got limits of the same kind, so that a first fragment decides. Fill such as zeros is no ciphertext, and is packed without loss.

**What the first build got wrong.** Workers differed in 24 runs of 3,000 cases under six routings.
- Copies were compared byte by byte, with one of them thinned. Opaque segments are now compared by their sums.
- A retransmission that was cut anew reached readers in parts, and a short part is not opaque. The reference now thins such a segment itself.

After both, 1 of 12,000 cases differed: seed 9755, a false start, which differed before. A hello from client port 443 no longer does.

| Flood of noise, 1,400 bytes a frame | Journal bytes a frame | Measured by |
|---|---|---|
| Segments to port 5000, or 443, from forged addresses | 62 | a local cluster's status |
| Ten segments a flow | 48 to 50 | `crates/batch/tests/floods.rs` |
| Reflected DNS in three fragments, also reversed with 10% lost | 39 | the same |
| The same in order over IPv6 | 36 | the same |

**Still shipped whole:** varied text, segments to a port that is read whole or has a pattern, urgent data, fragments of TCP, and IPv6 fragments out of order. The later fragments of IPv6 need not name
their protocol truly, so thinning them by it would let TCP hide.

Only the first segment of each flow counts towards refusing such a flood. To count the later ones was weighed and not built: behind one forged SYN they look like
mail that is seen one way, so a healthy cluster would refuse honest frames.

## Commands amid noise
At first the whole middle was a gap to FTP and mail, so on an odd port a short command amid noise lost its user and its success. Other readers got filler.

| Option | Outcome |
|---|---|
| Let a verb be a sign, so that its segment is shipped whole | Not built. A segment of mere noise between USER and PASS would still be a gap. |
| Keep each line end, the text on both sides, and the byte that ends it | The carrier mix went from 20.18 to 30.31 bytes a frame. |
| **Keep each line end, words of four bytes before it, and lines that start as a command** | Chosen. The mix now takes 25.39, with the fingerprints of bare ACKs. |
| Tell readers which ranges their source left out | Not built. That depends on its restarts, which the reference cannot know. |

The figures are from `examples/encoding` in `crates/batch`, with `seed=7,rate=100k,seconds=6,attacks=light,carrier`. That mix stands for a source that has just restarted.
On ports of TLS, such doubt had no end. It now ends after 64 KiB in a row, as elsewhere.

DNS and SNMP were also cut at 512 bytes in datagrams that came whole. That hid a name behind a forward pointer, a long community, and an extended code. Only reassembled ones are cut now.
