# A reload with a link down never ends
**Found by** the script `manual/reload-with-a-link-down-never-ends.py`.

**Cause.** A handover needed a successor with every frame of the mirror, which none on a dead link has.

**Fix.** On one dead link, it is enough that the successor has captured all along.

**Test.** `a_successor_replaces_an_ingress_whose_link_is_down`
