# A hosts file with two tabs loaded as 0.0.0.0

**Found by** the check of clients and connectors on 5b6dfd8e.

**How it showed.** The load succeeded, and the list lost all its domains. A tab with aliases behind it did the same, and `192.0.2.1 scanner, ssh` was refused.

**Cause.** A line with a tab or a comma was parted only there.

**Fix.** A hosts file is read by its words, and so is a line that begins with an address and has no entry for a field. The check that a second entry is no remark goes by words too.

**What did not work.** Parting every line whose first word is an entry listed the brand in `paypal.com phishing,evil.example`, as the check of this fix found.

**Test.** `any_spaces_and_tabs_part_a_line_…`
