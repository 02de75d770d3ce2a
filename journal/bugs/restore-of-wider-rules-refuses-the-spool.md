
**Taken since, for light taps.** Once the rules have changed, a tap of up to 50,000 frames a second keeps that copy in memory, and writes it when it notices an outage. By the table that takes 2% of a core. `word` now holds.
A busier tap still loses the first second.

The check of that fix found that the copy counted towards `batch_bytes`. With 4 KiB, a tap of 30,000 frames a second then sent so many batches that it refused frames. Now its first 2 MiB do not count: `deferred_originals_make_no_more_chunks`.
Jumbo frames did the same to default batches, so a tap of over 80 Mbps no longer counts as light.
