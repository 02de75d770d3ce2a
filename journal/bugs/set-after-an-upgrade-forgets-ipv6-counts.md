# A change of rules silently forgot the counts of IPv6 hosts
**Found by** checks with `rules apply --set` after an upgrade from 0.5.0, and with a new table by subnet.

**Cause.** An amendment dropped the stored rules' layout, and the report of emptied tables left out where IPv6 hosts live.

**Fix.** An amendment keeps the layout. Any other change that moves those hosts is reported as `emptied`.

**Test.** `a_table_by_subnet_is_reported_to_move_ipv6_hosts`.
