# Two forwarders could write one file through a link
**Found by** the check of the forwarder, as a lead. The second one started.

**Cause.** The lock lies in a folder that is named after the path, and a link has another name.

**Fix.** It also takes the lock of the name that the link leads to. Locking the file itself was tried first: a reader's `flock` then stopped the forwarder, and a rotation let the second one in.

**Test.** `a_second_forwarder_is_turned_away`.

Chains of links are followed too. A hard link leads to no other name, and still lets a second one in (`delivery/two-forwarders-through-*`).
