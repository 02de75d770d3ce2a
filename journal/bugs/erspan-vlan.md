# The VLAN in an ERSPAN header was no zone
**Found by** the check of the clients. With `--zones vlan`, two customers with one address shared their counts, and it was named.

**Cause.** ERSPAN II may take a frame's tag off into its own header, which was skipped.

**Fix.** Where the header says that the frame came in ISL or with a tag, its VLAN is a zone. Type III does not say so, and its VLAN is a zone unless the frame starts with a tag of its own. Flows on such a mirror
change their zone once at the upgrade.

**Tests.** `a_tag_that_erspan_has_taken_off_is_a_zone_as_one_that_it_keeps`, `the_vlan_of_erspan_3_is_one_zone_…`, and `verdicts/erspan-vlan-is-no-zone.py`.
