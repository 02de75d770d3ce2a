# Lost frames named honest hosts in five rules
**Found by** a tester's records of live taps under faults, against `seine detect` on tcpdump's captures. One stop of an ingress was enough. The stream was a known issue of 0.7.0.

**Cause.** `Silence::behind` ended in `_ => None`, so an event was evidence unless somebody had thought of it. The match is now exhaustive, and [the design](../every-event-names-its-silence.md) has the options.

| Who was named | What rested on silence | Now |
|---|---|---|
| A mail gateway, by `domain_flood` | `answer_due`, which only a refused flood withheld | Any loss does. Rules get `answer_withheld`, by which `snmp_guessing` and `password_guessing` also forget what waited. |
| A call, by `amplifier` | The requests behind a `service_datagram` | It is withheld. |
| A stale password, which was blocked | The request behind a refusal, sought for 5 s back and only if the user was lost too | It is sought since the connection began, whenever the password is missing. The least drop explains it. |
| A resolver, by `listed_contact` | Its client's query, in another pair and on another tap | A resolver is judged at `answer_due`, which says whether any tap has lately lost frames. |
| A stream that was asked for once, by `flood_source` | That request, long after the blind spot | A stream whose contact was credited stays agreed until it pauses. |
| A hub, by `tunnel_sweep`. Only read, and then shown by the new test. | `tunnel_probed` | It is withheld. |

**The first version excused too much,** as a tester showed with drops of 0.3%. They hid a guesser of whom only the server's side shows, and any look-up without recursion. The least drop now explains a refusal only after a whole handshake, and a host of ours is doubted only if it has answered DNS. That guesser still went unnamed in 3 runs of 20. The likely cause is that drops excuse an eighth of all pairs, by a lot that lasts.

**Cost.** An amplifier or a flood of names is not named while its other direction may be lost. A UDP flood that begins in a blind spot is named only after a pause of 10 s, where 0.7.0 named it 5 s after the spot. No packet tells it from a stream that was asked for. A resolver's own look-up is named 1 s later, and not within 30 s of a loss.

**Tests.** `cuts::` in `detect/tests/everyday`, and `verdicts/lost-answers-name-an-*`, `lost-credentials-*`, `lost-query-*` and `lost-requests-*`.
