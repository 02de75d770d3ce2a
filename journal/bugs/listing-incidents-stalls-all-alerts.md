# A list of incidents cost the alert log its leader
**Found by** a check under load.

**How it showed.** With 450,000 incidents and 1,000 silences, one `seine incidents` caused 15 elections.

**Cause.** Each page tested every incident against every silence without a client, in one turn of the thread that sends heartbeats. The block list, provisional alerts and a backup's export also took one turn for all.

**Fix.** Silences are looked up by client, server and rule. The leader takes one short step of one list in a turn, and a later page reads only its own incidents. An export copies nothing in advance.

**Tests.** `a_listing_takes_short_steps_and_a_later_page_only_those_that_fill_it` and `a_backup_has_the_view_of_its_start`.
