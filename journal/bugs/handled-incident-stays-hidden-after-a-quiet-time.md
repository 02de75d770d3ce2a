# A handled incident stayed hidden after a quiet time
**Found by** a check of incidents on real processes.

**How it showed.** After 20 quiet minutes a handled host made an attempt that raised no alert, and 10 s later one that did. It returned only if both came in one file.

**Cause.** The attempt's tally moved `last_seen`, and with it went all trace of the quiet time. The model test had the same mistake.

**Fix.** A handled incident remembers each rule's last pauses, and an alert looks for one that all share. So that a batch shows no pause that was none, each minute with attempts now gets a tally.
A tally has only its minute's last attempt, so a pause of 14 minutes can pass for 15.

A check then found the mirror: a file's alerts are saved before its tallies, so a host that never paused returned. A later tally now cuts a pause, and the mark is judged when it is shown.
Past 256 pauses of one rule the verdict is fixed, which can only bring an incident back too soon.

**Cost** (reckoned). With files and windows over a minute, up to one tally for each actor, rule and minute.

**Test.** `attempts_and_marks_are_those_of_a_model_…`, whose model now goes by the times of all attempts. `tallies_that_come_after_an_alert_…` has the mirror.
Without the fixes they fail at `seed 0, step 35` and at `scan until 60`.
