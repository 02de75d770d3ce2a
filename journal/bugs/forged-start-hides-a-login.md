This fix was replaced by [thinning with no memory](../thinning-with-no-memory.md).

# A forged start hid a login from the cluster (J39, J45, L4)
**Found by** the random comparison of workers and the reference, as [false starts](../false-starts.md) tells. Seeds 21116 and 24195 have the same cause.

**Cause.** A source shipped nothing more of a direction whose start no probe knew. A client can send that start past one tap, and the real one past another.

**Fix.** A source believes nothing that a client has sent, and ships whatever any reader could get of each of its segments. It keeps state only for a direction that passes for a server's.
All 30,000 cases of `workers_find_what_the_reference_finds` now agree.

**The whole cure was built too.** It doubted servers as well, needed no table, and deleted 1,300 lines. Those cases agreed with it too.

| A source doubts | Journal bytes a frame | With `carrier` | Ingress, against before |
|---|---|---|---|
| missed starts, as before | 7.5 | 14.3 | 1 |
| **clients too** | 12.8 | 25.8 | 1.3 to 1.7 |
| everything | 52.1 | 55.8 | 6 to 9 |

These are single runs of `examples/encoding` in `crates/batch`, with `seed=7,rate=100k,seconds=6,attacks=light`, of a development build on a busy machine.
With everything doubted, a spool bridges a quarter of the outage that it does now, and every download in clear is journaled whole. That loses frames in plain use, to guard against the case below, so it was not kept.

**Still open.** A client can pass for a server at a tap that has not seen its SYN, if its port is the lower one and below 32,768. So can whoever forges the server's packets.
That tap then sees the frames of an honest download: `known_issue_a_client_that_shows_one_tap_…`.

**Cost.** The second row. The journal, which is encrypted, now holds all that clients send in clear.

That mean hides the worst case, which the check of this fix measured. An upload in clear takes its full size, and so does a download over NFS or from a port above 32,767: 12 s at 320 Mbit/s left 472 MB, against 7 MB.
One such flow can fill a spool in an outage, which loses attacks. So a client's start is now [believed by degrees](one-clear-transfer-fills-the-spool.md).

**Tests.** `a_decoy_start_hides_no_real_one_…` and `junk_that_is_sprayed_…`, which were expected to fail, and `nor_does_a_long_decoy_whatever_its_handshake`.
