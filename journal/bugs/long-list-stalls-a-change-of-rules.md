# A long list makes each change of rules stall alerts
[Lists as data](../lists.md) have since fixed this.

**Found by** the check of the clients: `delay/rule-change-stalls-on-a-long-list.py`. With 600,000 addresses in one rule, a new threshold in another made alerts 3 to 8 s late, and 1.2 s with 600.

**Cause.** That text takes about 1 s and 600 MB to compile. Control, each ingress and each worker node compile it in their working paths, one after another. A profile shows no single cause: half is fresh memory, and the rest is reading the text.

**In 0.5.0.** No fix was tried. [The one for patterns](patterns-built-everywhere.md) does not carry over, since every role needs the compiled rules. Keeping a parsed file would help only while its text stays the same, and such a list
changes daily. Each role must compile in the background, control must check rules before it proposes them, and the change must wait for the workers too.
