# K29: a repeated segment hid a ClientHello from the cluster
**Found by** the check of the rules, with `verdicts/repeated-segment-hides-client-hello.py`: the reference raised 20 alerts and the cluster none.

**Cause.** A source counted the bytes that a direction lacked, and took every segment that lay behind off that count. A copy thus passed for the
missing bytes. On a port of TLS the direction was then forgotten, and nothing was shipped of the real ones.

**Fix.** A source keeps the span of its holes, which only a segment at one of its ends shortens. It also forgets no direction on purpose any more.
[J11](j11-sources-ship-what-they-doubt.md) has that change and its cost.

**Test.** `a_repeated_segment_does_not_pass_for_a_missing_one` in `crates/flow/tests/flows/thinning.rs`.
