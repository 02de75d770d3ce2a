# A writer whose link was down passed frames that its standby held
**Found by** the check of the roster. A standby was cut off for 8 s, and the writer's link was down for 4 s of those. 52 of 160 alerts were lost, and their frames were in no count. 0.4.0 has it too.

**Cause.** A sitting writer waited for nobody on [the roster](stopped-standby-ends-the-source.md), and passed its gap after 1.2 s. The simulator took links down only beside a standby that was heard.

**Fix.** It waits until its oldest unsent frames are 11 s old, as long as one that is away may hold the gap's. It does not wait if it is leaving, or its spool is half full.

**Tests.** `record/link-down-passes-*`, and `a_writer_whose_link_goes_down_…` in the simulator.

**The check of this fix** saw no wait at all in about one flap of 20: the chunk that showed the link down was sent before the ingress had dropped control's earlier choice. It is now dropped right after the read.
`taps/writer-outruns-*`, with 12 flaps, failed 5 of 13 runs before and 1 of 16 after. That one had a gap of 2.2 s, so the script stays open.
In a later one the writer learned of the flap only after the link was back. The likely cause is [a wait for the kernel's lock on interfaces](cases-that-delay-each-other.md), in which its last reading passes for the present one.

**Cost.** If the link goes down within a minute of a standby's death, all alerts are 11 s late.

**Left.**
- A standby that stays away for longer is given up (`known_issue_a_link_that_flaps_…`). A wait without end was tried, and lost no frame. But a flap after a standby's death then held all alerts, and the seal that the status advises ended the tap's only ingress.
- A writer that is stopped during the wait gives the frames up (`record/stop-after-a-link-*`, from the check of this fix). Letting it wait too still lost them in one of two runs, and was undone.
- A report says only since when a link has been up. So a standby whose own link flapped later in one outage seems to lack the frames too (`record/link-down-passes-* outage`). A report that lists each time that the link was down passed the script, and was undone (6993afa9). Its check found that a standby whose link was down then ousted the writer (`record/standby-whose-link-is-down-*`), and that one wrote on past its own, longer gap (`record/standby-that-fills-*`). Both lost more.

## A change of rules beside a standby that is cut off
The same check found that such a standby's frames are refused as `late` once the writer crashes, since they lack bytes that the new rules read (`record/rule-change-spoils-*`). 0.4.0 has it too. It is open, and two ways were weighed but not built.
- New rules could wait for all on the roster. Its attendance is not enough, since a cut shows only after 2 s. Control would have to commit each one's version of the rules, and a dead standby would hold new rules back for a minute.
- An ingress could keep whole frames whenever it is out of touch. That slows capture in every outage, and a cut shows too late there as well.

The second way was then built for standbys alone, with a writer that waits 2 s before new rules start, so that a cut has shown. That passed the script, but has had no independent check and no run at a high rate.
A writer that is cut off while its standby takes over has the same fault (`known_issue_a_writer_that_is_cut_…`).
