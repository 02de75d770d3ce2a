Its doubts were replaced by [thinning with no memory](thinning-with-no-memory.md).

# Where a worker still differed from the reference
**Problem.** The random comparison in `crates/flow/tests/flows/thinning.rs`, and three written scenes, showed workers that lacked bytes which the reference read.
For each seed we looked for the first packet whose thinning changed an event.

| Cause | Fix |
|---|---|
| After a hole, a source shipped only text. | It doubts the next 16 KiB, as after a missed start. That takes 0.23 bytes a frame. |
| Doubt ended after 16 KiB, and a hello may have 64. | It lasts for 64 KiB. That made no measurable difference. |
| A source that had run out of room took a forged SYN for a start. | It then doubts new directions for five minutes. |
| A flow awaited a start that it already held, after new rules had dropped its reader. | A held start is not awaited. |
| While rules read no stream, only the reference had the numbers of a close. | Neither has. |
| Noise before a command was filler in one of two honest copies, so only that one seemed to hold a login, and they conflicted. | The earlier copy fills in what the later lacks. |
| Three bytes passed for a record of TLS. | It takes a whole header. |

## Forged starts
One cause was left, and is [now mended for clients](bugs/forged-start-hides-a-login.md). A client shows a source a SYN and a start that no probe knows, while the real start passes another tap, or passed before a restart.
That source sees a perfect stream of no protocol, as it does in any download. Before the last two fixes above, 17 of 120,000 seeds differed. Of the 13 that were traced, 12 had this cause, or junk that only the other tap saw.

Two cures were built and measured with `examples/encoding` in `crates/batch`, with `seed=7,rate=100k,seconds=6,attacks=light`. All rows had the first, dearer way to [keep line ends](opaque-segments.md#commands-amid-noise).

| A source doubts | Bytes a frame | With `carrier` | Outcome |
|---|---|---|---|
| only directions whose start it has missed | 6.93 | 30.31 | Kept. |
| the first 16 KiB of every direction too | 9.99 | 38.58 | A client needs only a longer decoy. |
| everything | 24.42 | 41.80 | No start matters. But it reads every payload, and puts all cleartext in the journal. |

The reference could instead be made as blind as a worker where two starts disagree. That was not built: one tap finds those logins today, and would then miss them.
