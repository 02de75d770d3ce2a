# J10: forged handshakes pass for a sampled mirror
**Found by** the trial of wider attacks. One host that forges 100 connections with no SYN, beside 20 honest clients, makes the status say `mirror_sampled`.

**Cause.** `Handshakes` counts connections, so one host can outvote all others.

**Open, and not tried.** Let groups of clients vote, as `Conversations` does for `replies_unseen`. That would stop one address. A host that forges many
can send the very frames that a sampled mirror shows, so no rule can tell those apart.

**Test.** `rules/forged-handshakes-pass-for-a-sampled-mirror.py` is expected to fail.
