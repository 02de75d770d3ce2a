# Every event names its silence
Testers found [four rules](bugs/lost-frames-name-honest-hosts.md) that took a lost frame for evidence, and each had the same cause: a new event passed the blind spots unless it was listed. `Silence::behind` now lists all events, so a new one does not compile until it has a place.

Withholding the event was enough for only two. The other options were weighed on paper, and not built.

| Problem | Option | Why, or why not |
|---|---|---|
| A rule counts at the question and judges later. | Withhold `answer_due`. | The first one after the loss judges all that has piled up, as in `snmp_guessing`. |
| | Give `answer_due` a field. | Rules that a cluster has stored would not read it. |
| | **Withhold it, and raise `answer_withheld`.** | Old rules are safe, and new ones can forget. |
| The missing frame is long past, as a stream's one request. | Look back to the flow's start. | Any later drop would spare a flood for good, and floods cause drops. Blind spots keep only their ends, so they cannot say whether one held the start. |
| | **Let the rule remember the credited contact.** | It is exact to the flow's start, and `flow_repeated` renews it through the loss. |
| The same, for a refusal's password. | **Look back to the flow's start.** | Here the reader knows that bytes are missing, so a guesser gains nothing by a loss elsewhere. A flow's serial is its start in milliseconds. |
| The missing frame is another pair's, as a resolver's client's. | Withhold every `dns_query` after any loss. | One tap that is away would blind `listed_contact` on all others. |
| | **Mark `answer_due`, and let the rule doubt only resolvers.** | A subscriber is still named at once. |

`cuts::` sends each honest scene over two taps, one for each direction. It cuts each for 8 s and for 25 s, under the four records that a cluster makes of a loss, and requires no alert. It also requires that the same cut fools the rule when nothing records it, which showed that the first SNMP scene tested nothing: communities that differ only after `@` are one.
