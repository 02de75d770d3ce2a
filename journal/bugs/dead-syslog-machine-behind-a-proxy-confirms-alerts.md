Replaced by [a close that must be prompt](../syslog-confirms-only-by-a-prompt-close.md).

# A syslog machine that was off behind a proxy confirmed alerts
**Found by** the check of taps and receivers, with rsyslog and HAProxy's `timeout server-fin 1s`: 13 of 31 alerts were lost.

**Cause.** While it is still connecting, the proxy closes an empty connection at once, and one with bytes at its timer. That passed for a slow reader.

**Fix.** A peer that used to close in time is believed late only if it closes twice as soon after a single alert. A reader does, and a timer does not.

**Cost.** Such a reader gets four more copies of one alert at each late close.

**What no sender can tell.** To a forwarder that starts in the outage, that proxy is a receiver which always takes a second to store its alerts. Never to believe that one would stall it.

**Test.** `one_that_was_prompt_is_believed_late_only_…`.
