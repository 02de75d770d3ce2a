# A renewal by the new program barred a keeper of the old one

**Found by** the check of the operator's tools on 5b6dfd8e.

**How it showed.** After `seine grant`, the keeper exited with "charter.json is in format 7".

**Cause.** `grant` wrote the charter in its own format.

**Fix.** It copies the founder's file as it is.

**Test.** `upgrades/renewal-by-the-new-program-bars-the-old-keeper.py`, which fails on 5b6dfd8e.
