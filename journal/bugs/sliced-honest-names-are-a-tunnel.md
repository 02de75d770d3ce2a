# Honest names in cut frames raised `dns_tunnel`
**Found by** a check with a snap length of 128 bytes.

**Cause.** The rule compares a name with the last two of its length. All cut names show the same length, so names whose common parts lay at other offsets were compared, and seemed wholly new.

**Fix.** `dns_query` has `cut_bytes`, and cut names are grouped by their length on the wire and their labels.

**Test.** `names_that_a_snap_length_cuts_are_judged_as_whole_ones_are`.
