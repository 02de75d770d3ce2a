# Two forwarders could write one file through a link
**Found by** the check of the forwarder, as a lead. The second one started.

**Cause.** The lock lies in a folder that is named after the path, and a link has another name.

**Fix.** The file itself is locked too. The first lock stays, since it holds through a rotation.

**Test.** `a_second_forwarder_is_turned_away`.
