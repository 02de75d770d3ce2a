# `silence add` gave up after 3 s

**Found by** the check of a record under faults.

**How it showed.** It exited with 1 while two keepers were paused for 8.5 s. Other commands wait 15 s.

**Cause.** The check of a rule's name had the console's short patience, whoever called it. `alerts --rule` used it too.

**Fix.** It takes its caller's patience.

**Test.** `commands/silence-add-gives-up-after-3-s.py`.
