# A tap that was shut down was never missed
**Found by** a tester. One of two taps was stopped in good order and never came back, and 75 s later the status said "Keeping up."

**Cause.** A stopped tap has ended, and only the end of the last one was a problem.

**Fix.** A tap that has ended and is not sealed is `source_lost` once another source has gone on for 30 s. The shipped rule `SeineSourceLost` fires on that.

**Tests.** `taps/tap-that-is-shut-down-*`.
