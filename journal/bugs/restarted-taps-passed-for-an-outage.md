# Taps that were started again in turn hold all alerts
- **Found by** the check of taps' starts. Sixteen stopped taps were started a second apart, and a running tap's alerts took 18.5 s. 0.4.0 does not have it.
- **Cause.** Control took each such start for a return from an outage, after which time stands for 2 s for taps that have yet to register. The waits chained. The finder's guess, the wait of 1.2 s at a gap, was tried first and changed nothing.
- **Tried and undone** (66fd3f4a, 56ce0fdd). A tap whose frames end before its session's start was taken to tell of no outage. That mended it, but its check cut such a tap off again before its first batch.
  That outage went unnoticed, and another tap's spool was refused (`record/flap-after-a-taps-restart-*`, which guards that now). Counting it as away while it is unheard mended that, until the next check started a standby in the cut, and lost the spool in 5 of 6 runs.
  Late alerts are the lesser harm.
- **Open.** `live/taps-that-start-in-turn-*`.
