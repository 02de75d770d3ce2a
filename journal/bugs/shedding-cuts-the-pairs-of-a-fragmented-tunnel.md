# Shedding cut the pairs inside a tunnel that fragments
**Found by** the check of rules, with a script whose load a fast machine did not shed.

**Cause.** Fragments were shed by the tunnel's own pair, and other frames by the pair inside.

**Fix.** A first fragment is shed by the pair that it shows, and the later ones follow it. One that overtakes its first is accepted, within a budget.

**Cost.** Receipts list the refusals near such fragments by number, at up to 16 bytes each. The ledger's bound on listed refusals is unchanged.

**Test.** `an_overload_sheds_whole_pairs_…`. Without the fix 262 pairs are cut, beside 439 whole ones. It allows 12 of 1,500, the script's share, since a pair can begin just as the share changes.

**Open.** If all fragments come in reverse and under a quarter of the pairs are kept, that budget runs out. The script's case `reversed` cut 505 pairs beside 1,118 whole ones.
Its plain case held three times on busy cores, and is in no list, since an idle machine sheds nothing.

**What is left.** Where all datagrams are reversed and under a quarter of the pairs are kept, that budget runs out. `known_issue_a_heavy_overload_cuts_pairs_…` shows it.
