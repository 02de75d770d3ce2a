# A slow actor's attempts were lost once its count slid
**Found by** the check of [an earlier fix](slow-actor-has-its-count-added-at-each-alert.md), on real processes.

**How it showed.** Ten bursts of five misses, 40 minutes apart, gave 18 attempts under a count over an hour.

**Cause.** After a pause, an alert added its `count` less all that had been tallied, though part of that had left the count.

**Fix.** The central partition cannot know that part: bursts of 5, 5 and 5 send it the same as bursts of 1, 9 and 1. So the tier that keeps the count notes each key's last firing.
After a pause it reports which share of the table's entry is newer, and the central partition adds that share of `count`. A partition that is split passes those notes on.

**What is left.** Where `count` is not simply an entry's count, the share is in proportion. Where it is kept in another tier than the one that decides the alert, no tier knows both the entry and its firings, and the old lower bound stays (`known_issue_a_count_that_slides_…`).

**Cost** (reckoned). For rules whose count outlasts their window: one row for each key that fires, two look-ups at each firing, and a walk over the entry after a pause.

**Test.** `a_count_that_slides_adds_what_came_since_its_last_alert` compares each tier with a model. Without the fix: `left: [50, 50], right: [57, 57]`.
