# What a flood of forged sources, and a sum of bytes, may keep

## The problem
A forged SYN makes four entries in the store. Three last a minute, but `slow_scan`'s lasts 15. With [flat state](flat-rule-state.md) that is 107 bytes
for a minute and about 25 after it, so at 5,000 a second the long table is 112 of 137 MB. A keeper with `--memory 256MiB` has 56.

A counter of bytes over an hour kept 16 bytes for each packet.

## Floods
**A log of raw updates, with state built only when a bound could fire,** was thought through and not built. An update takes 20 bytes, against 25 for
the entry that lasts, so it gains only on disk. And replaying the window is not exact: an update that has left it may have decided what a later one wrote.

**A second table for lone misses** would cost each miss and each answer another look-up.

**`forget N after DURATION`** was chosen. A key that holds at most N, and whose newest amount is that old, is empty. Until the next raise its sum can only fall
and its newest amount only get older, so the answer does not depend on when memory is freed. It is part of the table's identity, since taking it away
would otherwise bring back whatever had not yet been freed.

The two slow-scan rules forget a lone miss after a minute. That hides one miss a minute for each score, and only while the score is down to one miss,
against a threshold of 200 in 15 minutes. The carrier mix raised as many alerts as before, and its store held 214 MB after 300 s in place of 274.

A flood now takes 107 bytes for each source of the last minute. A cluster with `--memory 256MiB` read `gen:rate=1k,seconds=1200,attacks=light` with
`flood=5k` and `flood=8k`, once each. Its store peaked at 35 and 52 of 56 MB, nothing was refused, and all 1,476 alerts equalled the reference's.
So 20,000 a second do not fit. A flood of lone ACKs still stays ten minutes, in `address_scan`'s `signs`.

## Sums
Scores already join the amounts of one tick. A counter now does so too, but only if it may keep over 1,024, and only for a key that holds 128 amounts.
So small thresholds and quiet keys are as exact as before, and a busy key holds about 256 amounts at most. A joined amount fades up to 1/128 of a
window early, never late, so no threshold fires sooner than it did. Each packet is still one update.
