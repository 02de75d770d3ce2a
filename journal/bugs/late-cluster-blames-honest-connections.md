# A late cluster blamed honest connections
**Found by** `overload/lasting-flood-costs-only-itself.py alerts`, in about one run of three. It was the [doubt](quiet-tap-is-cut-for-anothers-backlog.md) of an earlier fix.

**How it showed.** A flood was refused as it should be. Four seconds later the SYNs of 16,000 honest connections a second were too, and again whenever the flood's sample grew.

**Cause.** The guess had been that a lone tap passed for a bystander of its own backlog. A run with `SEINE_LOG=debug` showed otherwise: the set paid with `is_late`, at the spool's exit. The flood's accepted part had cost the source
over 8 s, and from there any set with a third of the work was blamed. The flood had been sifted out, so the honest SYNs had two thirds of what was left. Once blamed, a set is a surge for 15 minutes.

**Fix.** Lateness blames no set that had half of its size while all was well, which a cut already did not. Nor does it blame conversations: they go on without their first packets, so the refusal brought no relief either.
The second rule alone was tried first, and the script failed again. In batches of 68 ms, these connections have too few packets to count as conversations.

**Cost.** A flood that has fitted for over 15 minutes, or that never was a surge, pays no sooner than other traffic if the cluster gets slower.

**Test.** `a_late_cluster_blames_no_connections_that_go_on_or_that_it_has_managed`.
