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

## What a check of this found
- A keeper that comes back with an *empty* disk has no folder of another build, and so does not wait. Beside it, one election took all worker nodes to the new build, and stopped all alerts. 0.7.0 held.
  So while any keeper of its own build answers, a node now follows only two that refuse it. A cluster with one replica and a removed keeper that still runs therefore stays behind, as before.
- A keeper whose drain had been called off counted an undrained one toward its quorum. Each now says how far it knows control's log if that shows no drain, and a later one does not count. That alone changed nothing: a waiting keeper also asks the others for a survey, under the plain build and its own name, and so passed for one that had switched. It now asks under another name.

`upgrades/empty-keeper-lures-*` and `upgrades/stale-drain-*` show them.

## The released builds
Their worker nodes cannot be reached by a later build, so nothing can make them follow. A removed keeper that still runs and a quick archiver show in the status, so `seine drain` names them and refuses.
Raising `archive_after_ms` for the switch was the other way, but something would have to put it back afterwards. A keeper whose restart fails cannot be foreseen.
