# `lists load` emptied a rule's counts
**Found by** a check that loaded a list between 80 misses and 60 more.

**Cause.** A search in a list with no entry of its kind was folded to `false` before the rule was analysed. So the feed decided where tables lived.

**Fix.** Rules are checked and laid out with every search in place. Empty lists decide only which handlers are spared. Rules that format 6 stored keep their layout until they are applied anew, and a load that would empty their counts is refused.

**Test.** `a_load_keeps_all_counts`.
