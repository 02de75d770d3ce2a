# J10: forged handshakes passed for a sampled mirror
**Found by** the trial of wider attacks. One host that forged 100 connections with no SYN, beside 20 honest clients, made the status say `mirror_sampled`.

**Cause.** `Handshakes` counted connections, so one host could outvote all others.

**Fix.** Halved handshakes are counted in 32 groups of clients, and the largest group has no say.

**Cost.** A sampled mirror that carries only one client is not named.

**Second fix.** Three forged addresses were still enough. Counting clients would only ask for more of them. But a forger can add frames and take none away, while a sampler also breaks the connections whose
handshakes it let through. So a source has no say if over half of its whole handshakes are followed by the first data of both ends. A sampler that halves most handshakes keeps under 2/3 of the frames, and so
leaves under 4/9 unbroken. One sum for all sources would let a sound tap cover for a sampled one, so there are 16 groups of them.

**Left.** A forger that also sends more whole handshakes than the tap has honest connections looks like a sampled link in the same mirror. That is a [limit](../../docs/limits.md#traffic).

**Tests.** `one_client_does_not_make_a_mirror_look_sampled`, `verdicts/forged-handshakes-pass-for-a-sampled-mirror.py`, and `sampling.rs` in `crates/flow/tests/flows`.
