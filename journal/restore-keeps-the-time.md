# A restore does not reopen the past

## The problem
A restored cluster started at packet time 0, so it took the backup's own frames again, and any older capture. The log and the incidents then had to guess what they had seen before:
by the last million keys, by an actor's first attempt, and by the span of each tally. Three cases stayed wrong. Alerts before the last million were saved twice, files that began amid an attack
counted some attempts twice, and an older capture gave a wrong `first_seen`.

## Options
| Option | Verdict |
|---|---|
| Keep every key, and each tally's history | A backup would grow without bound, and earlier ones lack both. |
| A new era that takes old frames as new | One log would hold a key twice. |
| **Start the horizon at the backup's time** | Chosen. The old cluster would have refused those frames too. |

## Which time
The backup's `saved_ns` is read before its alerts and incidents, which go on meanwhile. So the restore takes the latest of that, the last alert and the last attempt. That needs nothing new in the backup, so those of earlier releases get it too.

## What still needs keys
The new cluster counts afresh in the windows that were open. An attack that goes on raises its alert again, and retention may have dropped the first. An alert does not say when its window ends,
but a rule's next window shows that. So the view keeps each rule's latest window, with no bound on its keys but that of the store, which holds the same ones.

## A wrong guess
All reconciling of tallies was to go. But the alert log is applied anew at each start. A cluster that an earlier release restored, and then fed its files again, has those repeated tallies in its log,
and would count them twice after the upgrade. So that logic stays in `incidents/src/earlier/reread.rs`, which only such a log reaches.

## Cost
An older capture can no longer be added to a restored cluster. It is refused as `late`, and `restore` says where to put it.
