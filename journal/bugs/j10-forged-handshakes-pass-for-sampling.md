# J10: forged handshakes passed for a sampled mirror
**Found by** the trial of wider attacks. One host that forged 100 connections with no SYN, beside 20 honest clients, made the status say `mirror_sampled`.

**Cause.** `Handshakes` counted connections, so one host could outvote all others.

**Fix.** Halved handshakes are counted in 32 groups of clients, and the largest group has no say. Whole ones stay one sum, since they are counted on the fast path.

**Cost.** A sampled mirror that carries only one client is not named. A host that forges many addresses can send the very frames that a sampled mirror shows, so no rule can tell those apart
(`known_issue_handshakes_from_forged_addresses_…`, where three are enough).

**Tests.** `one_client_does_not_make_a_mirror_look_sampled`, and `rules/forged-handshakes-pass-for-a-sampled-mirror.py`.
