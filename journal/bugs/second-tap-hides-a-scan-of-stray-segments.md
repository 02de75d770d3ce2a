# A second tap hid an ACK scan whose probes carry data
**Found by** a check with two taps, of `nmap -sA --data-length 8`.

**Cause.** More data makes a stray flow a contact. Copies of data were left to the connection, and such a flow has none.

**Fix.** Data is a copy there if another source has just shown some, and this one has not.

**Still open.** Within one source the copy counts: `known_issue_a_copy_of_a_stray_probe_…`. A source need not ship such a segment's numbers, so a worker sees the same of two honest segments in a row.
Own rules on `port_closed` also get one event from each tap.

**Test.** `a_second_taps_copy_of_a_stray_probe_is_not_more_data`.
