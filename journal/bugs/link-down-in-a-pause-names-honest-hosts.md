# A link that was down during a pause named honest hosts
**Found by** the tester of the way in. The same six false alerts as in a crash. 0.6.0 had it.

**Cause.** On waking, the reader took the watcher's last counters for fresh ones, and sent the whole backlog. The watcher's next look found the flap, which was then dated after the pause.

**Fix.** If the watcher's last look is over 0.4 s old, the reader waits for a new one. That surveys all links, and goes on while the interface has counted frames that no capture has seen. So hidden frames and a card's drops are dated within the pause too. **Cost.** After a pause the ring is read about 20 ms later, or 0.3 s if frames were hidden. The reader gives up on a look that takes 0.5 s. At first that bounded all four looks, and hidden frames were dated late in one run of eight under a load of 400.

**Tests.** `taps/link-down-in-a-pause-*`.
