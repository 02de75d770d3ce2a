# J35: a flow that is open through an upgrade from 0.1.0
**Found by** the outside check of upgrades. `upgrades/upgrade-from-0.1.0-splits-a-flow.py` shows two cases, and neither has a fix.
The missing logins on usual ports that it reported fit [K30](k30-upgrade-from-0.1.0-loses-logins.md).

- **A login on an unusual port has no user** (`user`). 0.1.0 read FTP only on port 21, and shipped no `USER` on another. The name is on no disk of the cluster. 0.1.0 itself
  would have raised no alert for that login.
- **A flow counts twice in a `set<flow>`.** The store holds the number that 0.1.0 gave the flow, from a counter in its shard. For a flow that began after the last checkpoint,
  that number is nowhere else, and a stored member does not say whose number it is. Counting again in the replay does not give it back: 0.1.0 numbered a checkpoint's unnamed
  flows anew at each load, and [so split flows in its own replays](../flow-identity.md). Counting on would be right only where no such flow exists, and would keep the
  old numbering alive beside the new. It was not built.
- **An SSH login is lost** (L30). `upgrades/upgrade-from-0.1.0-amid-ssh-logins.py` meets 25 connections at each of their frames, and loses 2 refusals. 0.1.0 held a refusal back until the next
  exchange, and the present reader dates it at once. If the upgrade falls between the two, the replay puts it in a span that 0.1.0 has reported, so it is dropped. With a checkpoint in between, none
  was lost. A fix needs 0.1.0's reader for the replay, and was not built.

The keeper that crashes before it records a layout was not tried.
