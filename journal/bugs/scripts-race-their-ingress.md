# Scripts raced their ingress's start
**Found by** a full run of the tests on 6cdc6deb, which had 21 failures on a machine that had been busy for hours.

**Cause.** An ingress asks the kernel about its link many times before it captures. Each question takes one lock that all network namespaces share, and other tests hold it while they make links.
Many scripts slept for a few seconds after starting an ingress, or counted its start against a later limit.

**Attempts to show it.** A preloaded library delayed the netlink messages of the scripts' processes, and of nothing else. The scripts were those of the 21 that use live taps.

| Delay | Old rig | New rig |
|---|---|---|
| None, in a full run at a load of up to 80 | No failure | |
| The lock is held for 1.7 s of every 2.2 s | 1 of 18 failed: `reload-detours-*` ran past its 170 s | The same |
| 0.3 to 1.2 s for each message | 13 of 16 failed, several with the words of the first report | 4 of 16 failed |

Of those four, one took its taps from a config, which the rig now reads too. Three need their tap to see a link's change in time, which [it cannot](cases-that-delay-each-other.md) while the lock is held.

**Fix.**
- `launch` in the rig returns only once each of an ingress's taps has its watching thread. Five scripts race on purpose, or time the start, and say so.
- Scripts that change links run in `still_links`, and the two that count hidden frames run alone.
- Tests on real processes no longer start beside those that only compute, which took the load to 90. The scripts of open bugs run last.

**Not traced.** No delay gave the missing alerts of `reload-detours-*`, `one-taps-end-*` and `seal-of-one-tap-*`, or the differing receipt of `receipt-names-wrong-*`. Those, and the failures of
`pipe-whose-clock-steps-back-*`, `spool-probe-*`, `oversized-report-*`, the two on empty founders, `seine/timed`, `outside/keepers3` and `tap-drill`, have not come again.
