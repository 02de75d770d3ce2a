# Forged sources emptied the block list
**Found by** a check under load.

**How it showed.** 510,000 forged sources after midnight took 419 proved attackers off the list 50 minutes early.

**Cause.** The list is read from the incidents, which were dropped by their day, whatever they proved.

**Fix.** The 400,000 actors that were proved last outstay all others.

**Tests.** `a_flood_on_the_next_day_takes_nobody_off_the_block_list`.
