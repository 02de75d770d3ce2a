# A change of authority shut out the nodes of a cluster that 6cdc6deb had restored
**Found by** the check of the manual's steps after an upgrade, on real processes.

**How it showed.** Nodes logged "it is another cluster's" and kept their old credentials. Once the keepers had restarted, no alert was saved.

**Cause.** Since 3de0668c, a restored cluster's name in credentials includes its id. 6cdc6deb had left that out, so one cluster had two names.

**Fix.** The id counts only in a charter of format 7 or later. A charter keeps its format for good, and so a cluster keeps its name.

**Test.** `restores/authority-change-strands-nodes-of-an-earlier-restore.py`.
