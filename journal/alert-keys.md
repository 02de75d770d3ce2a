# The alert log takes each key once

## The problem
The central partition numbered alerts, and the log took each number once. That is right only if every replica, of every build, numbers
alike. A leader also applied *previews*, reports that were in no log, and saved their alerts. An upgrade killed it, and the next build
judged the last 2 s again. With a build that differed on one port, 64 saved alerts were missing and 32 were saved twice. A change of rules
that gave a key another form, as zones did after 0.1.0, also saved one key twice.

Previews saved about 1% of a core, and are deleted. That alone leaves the numbering to trust, so the log now decides by key.

## Where the log decides
| Option | Verdict |
|---|---|
| Every replica filters as it applies | The keys become replicated state. With retention they must be in each snapshot, and snapshots wait in memory until their entries are dropped: about half the log's size, on paper. An entry would also hold alerts that are not in the log. |
| Forget a key when its window is over | The log does not know a window's length, and a later rule can widen it. |
| Look keys up in the search index | An alert with a window of an hour would have to be sought in every block of that hour. |
| **The leader filters, and appends only new alerts** | Chosen. Entries keep their shape and their effect, so old logs need no conversion. The keys are built from the log like the index, and cost about 25 bytes an alert. |

The leader filters only when all its own entries are applied, and answers an offer only when it finds every key in the applied log. So the
answer is true even from a leader that has been deposed. It costs no further round trip.

Retention drops keys with their alerts. Alerts come in order of time, so an offer that is older than the oldest kept alert is a repeat.
For that to be exact, retention now cuts only between two instants.

Both scripts hold, the first with this build and a patched one switched both ways: 601 alerts were due, and each was saved once.

## Alerts that were missing after an upgrade from a killed 0.1.0
A check from outside missed 3 to 8 of about 1,200, all from rules that count FTP or HTTP logins by user. Its input is not known. I
upgraded from a killed 0.1.0 to 0.3.0, the build that it had used, and compared with `seine detect` of 0.1.0.

| Input | Runs | Missing |
|---|---|---|
| Generated, one tap or four, of either release's generator, killed after 2 to 13 s, with and without checkpoints. Most had a rule that alerts on every login. | 20 | 0 of 1,240 to 6,396 |
| Among those: four partitions, zones, the textbook rules, and rules that count by user | 4 | 0 |
| The samples' three taps | 3 | 0 of 707 |
| 3,177 copies of recorded conversations, one cut at each step, from a checkpoint | 1 | 0 of the 1,297 that both builds raise |
| The same, replayed from 0.1.0's journal | 1 | 1, an SSH login. I did not trace it; that journal has no acknowledgements. |

My guesses were a key that changed its form, a route that changed its partition, and a reader's state that was converted wrongly. None held.

Against `seine detect` of 0.3.0, logins by user do go missing, in one way: FTP or HTTP on an unusual port, with the user name before the
kill and the verdict after it. 0.1.0 never stored those bytes and would not have raised the alert, so the login counts with no user.
That fits the report, and no later build can mend it. It is not proved that the check met this case.
