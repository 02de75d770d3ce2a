# Taps that were started again in turn held all alerts
- **Found by** the check of taps' starts. Sixteen stopped taps were started a second apart, and a running tap's alerts took 18.5 s. 0.4.0 does not have it.
- **Cause.** Control took each such start for a return from an outage, after which time stands for 2 s for taps that have yet to register. The waits chained. The finder's guess, the wait of 1.2 s at a gap, was tried first and changed nothing.
- **Fix.** A tap whose frames end before its session's start was not waited for, so it tells of no outage. A new leader still counts every open tap, and an ingress with a backlog still holds time itself.
- **Its check** cut such a tap off again before its first batch. That outage went unnoticed, and another tap's spool was refused. Such a tap now counts as away while control does not hear it.
- **Tests.** `live/taps-that-start-in-turn-*` and `record/flap-after-a-taps-restart-*`, which fail without their fixes, the second in 3 of 8 runs.
