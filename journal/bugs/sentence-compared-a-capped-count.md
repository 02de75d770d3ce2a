# A sentence compared a capped count
- **Found by** the check of rules. With a threshold of 3, `saying if count >= 10` was never true. 0.4.0 has it.
- **Cause.** Only the comparisons that decide an alert or a change counted for what a table keeps.
- **Fix.** A table also keeps enough for each comparison with a known number in a sentence or in evidence. Nothing stored changes, and the built-in rules keep what they kept.
- **Tried first.** Taking all such comparisons for decisions. `max` of two counts is one, so two tables of `udp_sweep` lost their bound.
- **Not covered.** Any other use of the count there, such as `count * 2 > 10`, sees the count that evidence shows.
- **Test.** `verdicts/sentence-compares-*` and `a_comparison_that_an_alert_only_shows_…`.
