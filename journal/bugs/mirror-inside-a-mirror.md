# A mirror inside another proved no address
**Found by** reading, in the check of the fix for one-way tunnels.

**Cause.** A route kept two tunnels, and only the first could be a mirror's.

**Fix.** It keeps three. The second is passed over too if a named mirror sent it to the first one's receiver. Any other tunnel from a mirror's address may be half of a two-way one, as where a switch
has one address for both, so it is judged as before.

**Cost.** A decoded packet takes 16 bytes more, and one in three tunnels up to 21 more in the journal.

**Test.** `a_mirror_inside_another_proves_what_it_would_alone`, which was expected to fail.
