This fix was replaced by [thinning with no memory](../thinning-with-no-memory.md).

# J11 and N20: a source left out bytes that it could not prove useless
**Found by** the random comparison of workers with the reference, the review of the design, and the check of the rules
(`logins/missed-start-hides-logins-and-names.py`, four cases).

**Cause.** A source that had not just restarted took a direction whose start it had not seen for a *stranger*, and shipped at most 48 bytes a segment
of it, or nothing on a port of TLS. But the start may have passed another tap, or been forgotten in a pause. After a restart it still shipped
nothing binary from a port of TLS. The test hid this: it gave two taps only sources that had just restarted, and skipped most routings for false starts and ports of TLS.

The lead of four flows in 420,000, which all paused and of which one gave a worker an extra `login_failed`, fits this cause: a source forgets a paused direction
when it sweeps its table, and a reader then gets filler for a stranger's bytes. Those four flows were not at hand, so that is not proved.
The routing `Forgetful` now makes that fault, and differed in 512 of 20,000 cases.

**Fix.** A source is always in doubt about a direction that it has not seen start. That deletes strangers, watches, the time of doubt after a restart, the notice
that a source is new, and the flows' limit of 29 s for a start that comes out of order. Forgetting a direction is now safe.

On ports of TLS, shipping all that is in doubt would take 247 bytes a frame after a restart. There a segment is judged by itself: it is shipped whole if it is short or holds
16 bytes of ASCII. Of the rest go its length, its edges and what HTTP, SSH and RDP pick. One record's header ends the search, and 64 KiB later the doubt.

| With no exemptions, under six routings | Cases that differ |
|---|---|
| Before | 1,533 of 20,000 |
| After | 6 of 60,000 |
| After, once the test also compared the hello's name, which it had never done | 12 of 60,000 |

## What it cost
`examples/encoding` in `crates/batch`, in the dev profile, alternately. The machine's load was 80 to 100 on 20 cores, so its times are rough. The bytes are exact.
The carrier mix's long flows have no handshake, so it stands for a source that has just restarted. "Before" is the old source at its cheapest, with no time of doubt.

| | Bytes a frame before | After | ns a frame before | After |
|---|---|---|---|---|
| Default mix | 6.55 | 6.60 | 251, 103, 113 | 228, 296, 166 |
| Default mix at 200,000 pps, entered after 3 s | 9.43 | 22.16 | 226, 171, 159 | 290, 326, 292 |
| Carrier mix | 15.94 | 21.51 | 158, 235, 179 | 1,004, 784, 752 |

A cluster then took 16 million frames at 2 Mpps with `--shed`, three times for each build and mix, and refused none. The ingress's CPU time includes the generator's.

| CPU seconds | Ingress before | After | Nodes before | After |
|---|---|---|---|---|
| Default mix | 7.9, 7.9, 6.2 | 8.3, 7.3, 7.2 | 5.3, 5.2, 4.2 | 5.4, 4.9, 4.8 |
| Carrier mix | 15.8, 15.8, 16.9 | 23.5, 25.5, 24.0 | 10.0, 8.6, 10.6 | 11.3, 12.5, 13.7 |

So just after a restart a tap needs about one more core at 2 Mpps, most likely for reading payloads that it never touched before. The runs took 8.3 to 9.5 s for 8 s of traffic, but
one of the carrier mix after the change took 15 s, while builds ran on the same cores. No live tap was measured.

A flood of forged segments now ships whole, except for ciphertext from a port of TLS. A flood to port 21, or of segments that begin with `USER`, always did.
Each direction on a port of TLS now takes about 30 bytes of a source's table, within the same limit.

## What is left
Each has a test in `crates/flow/tests/flows/thinning.rs` whose name begins with `known_issue_`.

- **A false start** (6 of the 12). One tap sees the SYN and a start that no probe knows, and so a perfect stream of no protocol. The other sees a segment that a probe
  knows. Only a source that never trusts a start would ship the rest, which is all TCP payload: 511 to 562 bytes a frame, or over 1 GB/s to each replica at 2 Mpps.
- **A hello from client port 443 to a port that is not one of TLS** (the other 6), at a source that missed its start. Its key share looks like any download. The name
  can be lost or come out wrong. Shipping the first 16 KiB of each download is the 247 bytes above.
- **A hello to port 80 in segments of 3 bytes, amid two changes of rules** (1 of 60,000 such cases). The worker reads its name two packets later than the reference. It was not traced.
- **A hello of over 16 KiB** whose start passed another tap. Covering 64 KiB would ship four times as much of every open direction after a restart.

**Tests.** `workers_find_what_the_reference_finds` and `any_one_segment_may_pass_another_tap`.
