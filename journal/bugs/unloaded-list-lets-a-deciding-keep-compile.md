# A `keep` that decides compiled behind an unloaded list
**Found by** a check that applied a rule before its list was loaded.

**Cause.** A search in a list with no entry of its kind was folded to `false` before the rule was analysed.

**Fix.** Rules are checked and laid out with every search in place. Empty lists decide only which handlers are spared.

**Test.** `a_fault_behind_an_empty_list_is_refused_at_once`.
