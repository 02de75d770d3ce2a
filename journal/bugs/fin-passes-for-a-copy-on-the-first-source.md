# A FIN passed for a copy of the data before it, on the first source only
**Found by** the simulator's seed 302. The reference withheld a stray flow's miss, where the cluster took its four packets for a conversation.

**Cause.** A packet's name and its place are told apart by XOR. Data had the digest 1, and the first source's places add 1 too, so data's place was a FIN's name.
The reference numbers sources by rank and a cluster by registration, so they differed. No release had this.

**Fix.** Data's digest shares no bit with a source's number.

**Test.** `a_fin_is_no_copy_…`, which fails without the fix.
