# A hello in several records lost its name off the ports of TLS
**Found by** the check of real traffic on 0.7.0 (`verdicts/hello-in-several-records-* listed`). Of 1,500 hellos that were cut so, 581 lost their name or gave a wrong one. 0.6.0 read them.

**Cause.** Only on six ports was a hello's later segment shipped whole. Elsewhere the reader knew a name by its header, and took a record's header amid the name for its text.

**Fix.** While rules read names, a segment with the header of a handshake's record is shipped whole on any port, unless it comes from a port of TLS. A reader that has missed a length still counts down to its record's end, so it takes later headers out.

The test of the ports of TLS, which also takes three small bytes in a row, was rejected for other ports. It would ship most binary transfers whole.

**Cost.** With a feed, one more pass over each searched segment. About one full segment of noise in 2,300 has such three bytes, and is shipped whole.

**Tests.** The script, and `a_name_in_several_records_is_read_wherever_they_part_it`.
