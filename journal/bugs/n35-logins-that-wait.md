# N35 and N38: a login's event waited 5 s
**Found by** the check of the clients, with `logins/login-waits-behind-a-doubtful-segment.py`: a refusal with a wrong checksum gave its alert 5 s later.

**Cause.** Every damaged reply waited 5 s for a better copy, since junk can be forged to hide a refusal that the server delays.

**Fix.** No guesser gains by forging a refusal. So a damaged reply is tried out on a copy of the readers, and waits only 1 s if it refuses a login. A login
[behind a hole](missing-segment-hides-later-logins.md) that the other end has answered also waits 1 s, and is no longer lost.

**Cost.** If a refusal is really damaged and its copy takes over 1 s, the damaged one is read.

**Test.** `a_corrupt_refusal_waits_only_a_second_for_a_sound_copy` in `crates/flow/tests/flows/disputes.rs`.

**Left.** Any other damaged reply, and a verdict behind a hole that nothing has acknowledged, still wait up to 5 s. For the first 2 s they are the same frames as those of a reply
whose sound copy is still to come, and the right answer goes before the delay. The limits on pending logins, and SSH's, are unchanged.
