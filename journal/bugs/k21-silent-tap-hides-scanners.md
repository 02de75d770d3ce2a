# K21: a silent one-way tap hid scanners
**Found by** the check of recorded faults. While the tap that carries answers had nothing to carry, five of five scanners that forge their ACKs went unnamed, with no frame lost.

**Cause.** Half a second of silence was a blind spot, in case the mirror had stopped. So was a gap in which the interface counted no frame.

**Fix.** Both are deleted. A blind spot now needs a loss, or a time that nothing captured. The check of this fix found that silence had also covered an ingress that restarts on a dead link,
so the journal now makes that spot from the link's state (`live/restart-while-reply-*`).

**Cost.** A mirror that stops while its link stays up gets honest clients named, as the reference would name them.

**What has no fix.** A lost answer and no answer leave the same frames. So while a link is down, or an ingress is away, tries that still wait are withheld (`verdicts/link-down-*`,
`verdicts/missing-reply-*`). And a tap that has only ever shown whole conversations, or that loses frames without any sign, can lose an answer to another tap's try (`verdicts/lost-answers-*`).
Each cure for one of the two kinds is the other.

**Tests.** `verdicts/silent-reply-tap-hides-scanners.py`. The simulator's `Vigilant` excused a withheld miss whenever any source was quiet, and no longer does.
The drill's `tap-silent` and `spool-outlives-crash` stop a mirror, and required the withholding: 69 and 7 monitors are now named in them, as in the reference. They now require the reference's alerts with no receipt.
