# The history missed names, and took an upload's text for one
**Found by** the check of the history (`history/hunt-misses-names-in-whole-segments.py` and `hunt-names-a-host-for-an-uploads-text.py`).

**How it showed.** A hunt listed none of six hosts that had reached its entries, and said that it covered everything. It did list a host that had only posted a text with the line "Host: evil.example".

**Cause.** Ingress sees one packet, and cannot tell a request's second segment from its body. It guessed by ports and lengths, and was wrong both ways. A gauge also held one note, so it lost a segment's second query and all that a first fragment showed.

**Fix.** Ingress no longer decides. It notes that a hello or a request is unfinished, and what looks like a name in any later segment. The flow's record takes such a name only while it waits for one.
A gauge can hold several notes. The packet counts under the first, and each other gets a record with no packets.

**Not fixed.** A body whose segment starts with a whole request, as a pasted one does, still names the flow.

**Cost.** While the history is on, ingress makes one more pass over each segment that does not come from port 443 or start a record of data.

**Tests.** The two scripts, `a_later_segment_names_its_flow_only_while_…` and `each_query_of_a_segment_has_a_record`.
