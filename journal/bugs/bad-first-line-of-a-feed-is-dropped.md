# A feed's bad first line was dropped, and some networks were listed as one host
**Found by** the check of clients and connectors, with `bücher.example,phishing` as the first row, and with the headers `ip,bits` and `ip,end`.

**Cause.** Any first row with as many fields passed for a header. Few columns were known to give an entry's extent.

**Fix.** A header has no dotted word above the entries. More names give a mask or a last address, as does `/24` behind a blank. A row that Zeek's `meta.whitelist` spares is a bad line.
A bare number, as in `192.0.2.0,24`, stays a remark, since feeds put counts there.

**Failed attempt.** The first fix also passed over headers in comments, such as `# ioc.value`, let a date in `end` hide a mask, and refused amounts in `bits`.

**Tests.** `a_bad_or_unclear_line_is_named` and `every_form_of_a_feed_gives_the_same_list`.
