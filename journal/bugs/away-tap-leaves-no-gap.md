# A tap that was away left no gap in the history
**Found by** the check of the flow history of 0.7.0. 400 connections were missing at a coverage of over 99%.

**Cause.** Gaps were made from detection's blind spots. Those say whose silence a loss explains, which for a tap that sees both sides is nobody's. What the tap told at its return lay behind the shards' time, and was dropped.

**Fix.** Control lists when each tap was away in `Map::away`, apart from detection's absences, so no alert or receipt changes. An entry opens when the tap is sealed or a batch says that its link was down, and before time goes on. A gap of lost frames may now reach back behind what is stored. A tap that an operator seals is missed for ten more minutes, since a retired one must not spoil the coverage for ever; if it returns, the whole time is listed. A longer absence for detection was rejected, as it would excuse scanners.

**Cost.** A tap that is stopped for good is a gap until it is sealed. A quiet link is a gap while its ingress is stopped, even if it showed no frame.

**Test.** `history/away-tap-leaves-no-gap.py`, also with `link`; `history/drill.py`; `a_tap_is_away_while_…` in control.
