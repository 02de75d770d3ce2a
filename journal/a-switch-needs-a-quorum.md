# A switch needs a quorum

## The problem
Two builds refuse each other, so a node learns of a switch only by being refused. It followed once it had also heard nothing for 0.7 s. Any old keeper or archiver broke that silence.
And a keeper took drained data for a switch, so one that crashed after the drain converted its folder alone.

## Options
| Option | Verdict |
|---|---|
| Follow once most keepers refuse | A client does not know who holds control, and does not dial them all. |
| Follow once no leader answers, and any keeper refuses | An election beside one keeper that has come back early would take all worker nodes away. |
| **The same, and a keeper runs the new build only beside a quorum** | Chosen. Its refusal is then the quorum's word. |

A keeper with another build's folder greets as `BUILD~waiting`. All other parties refuse that, and take it for no build that is installed. Waiting keepers tell each other their names.
One goes on once most of control's holders wait too, or refuse it as the plain build. It needs no new message between builds.

## The released builds
Their worker nodes cannot be reached by a later build, so nothing can make them follow. A removed keeper that still runs and a quick archiver show in the status, so `seine drain` names them and refuses.
Raising `archive_after_ms` for the switch was the other way, but something would have to put it back afterwards. A keeper whose restart fails cannot be foreseen.
