# Lists as data
**Problem.** A list could only be written in the rules. Every node compiled that text at every change, and each version was held whole in control's map, in the
store's logs and in the history for receipts. With 600,000 addresses [any change made alerts 3 to 8 s late](bugs/long-list-stalls-a-change-of-rules.md), and
quick changes took a keeper past its memory.

## Choices
Only the chosen designs were built. The others were turned down on paper.

| Question | Chosen | Turned down |
|---|---|---|
| How a list changes | As a version of the rules that names its hash, so the start, replays and receipts are those of any change | A schedule of its own, which needs all that again |
| Where it is stored | In control, where one command checks that it is whole and starts the rules | A vault. It is off the alerts' path, but two groups would have to agree on what may be deleted. |
| Its form | One sorted image. Nested prefixes are cut into stretches, so one binary search does for all lengths. | A hash table for each length, which every node must build |
| Who searches | Only shards. Answers about an alert's two ends travel with the firing, as bits. | The store too. Its replays reach back to its oldest image, which control does not know. |
| Lists in the text | The command takes out those of 1,000 members or more, if the rules still compile. Receipts carry their entries. | Asking users to rewrite their rules |
| A URL in a feed | An error, unless a type column says what it is | Listing its host, which may be a site that everyone uses |

## Runs
All are of a development build (`opt-level = 2`) on a machine of 32 cores with a load of 70 to 145, so times are upper bounds. Each ran once unless it says otherwise.

**A million entries, replaced every minute at 1 Mpps.** The cluster and the generator shared two cores. The source was `gen:rate=1M,seconds=610,seed=8191,cut`, paced.
Each list had 999,000 random addresses and 1,000 /20s. All 18,115 alerts equalled the reference's, and 4,878 were `listed_contact`.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| `lists load`, s | 1.9 | 1.9 | 2.5 | 2.7 | 2.6 | 2.5 | 2.3 | 2.3 | 1.6 | 1.9 |
| Slowest alert, s from its timestamp | 0.66 | 0.58 | 1.06 | 1.41 | 1.31 | 1.30 | 0.85 | 1.08 | 0.55 | 0.60 |
| Control's disk, MiB | 5 | 18 | 23 | 28 | 34 | 29 | 34 | 39 | 44 | 34 |
| Leading keeper, MiB | 105 | 255 | 316 | 335 | 369 | 363 | 378 | 407 | 446 | 444 |
| The same with one list throughout | 113 | 234 | 261 | 297 | 345 | 330 | 360 | 366 | 386 | 391 |
| A worker node, MiB | 81 | 164 | 223 | 253 | 272 | 318 | 344 | 368 | 389 | 389 |
| The same with one list throughout | 78 | 171 | 208 | 229 | 271 | 281 | 298 | 311 | 344 | 351 |

The median delay was 0.28 s, and 99% took under 0.88 s. Five minutes missed the limit of 1 s on this clock. The slowest alert came 30 s after a load had ended,
which points to the machine, but no quiet run has shown that. Memory grows with the rules' state, and about as fast with one list, though that run had idle priority and may have lagged.

| Other runs | Result |
|---|---|
| `delay/rule-change-stalls-on-a-long-list.py`, twice | Alerts took up to 1.19 and 1.35 s from their packets. |
| Rules with 600,000 new addresses, applied every 9 s | A keeper's peak was 187 MiB after 8 changes, and about 270 MiB from the 13th to the 16th. With 0.5.0 it was 2,192 MiB after 8. |
| That command itself | 5.3 to 8.1 s, against 3.7 to 6.0 s for 0.5.0's release build. It still compiles the whole text, to name mistakes by their lines. |
| A keeper and a worker node killed amid the upload of 2 million entries | The load ended, and the alerts equalled the reference's. |
| `detect` on 3.1M frames, user CPU less start-up, five alternating runs | 1.30 to 1.90 s with the rule disabled, 1.40 to 2.10 with no list, 1.58 to 2.08 with 1,000 addresses, 1.57 to 2.07 with a million, and 1.08 to 2.70 with a million domains. The noise hides any difference. The first two have the same handlers. |

## A wrong guess
That keeping entries out of the store made a change free there. It holds a compiled program for each version since its oldest image. After 33 quick loads
the leading keeper had 382 MiB. Versions that differ only in a list's entries now share a program, and it had 265 MiB.

## What is left
- Each load stores the rules' text again for receipts, which list the last 32 MiB. With a load every minute that is some hours. Versions could share their text.
- Large text that is no list of addresses or lower-case names is still held whole for each version. Nothing was tried for it.

## Naming the tap in every alert
It was built, in ten lines, and left out. Five Rust tests then failed, since each holds records equal across sources of other names or across a release. A live tap and
a capture of it would differ likewise. So `tap` still comes only with `--network` or `--port-block`.
