
**Taken since, for light taps.** Once the rules have changed, a tap of up to 50,000 frames a second keeps that copy in memory, and writes it when it notices an outage. By the table that takes 2% of a core. `word` now holds.
A busier tap still loses the first second.
