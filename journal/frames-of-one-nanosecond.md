# Frames of one nanosecond
No two chunks share a time, so frames of one nanosecond that fill a batch four times over are parted, and the rest are dated a nanosecond later. A replay did not know where, and gave them all one time.

| Option | Result |
|---|---|
| Refuse the excess, and count it | Not built. Frames also share a time while a tap's clock stands still for a correction, for up to 30 ms. Whole frames at 4.5 Gbps would fill 16 MiB in that, so a nanosecond's error would have become a loss. |
| Part them after every 8,192, as in a file | So many large frames can still overfill a chunk, and old receipts would replay differently. |
| List each parting in the receipt's `redated`, with the number of frames that kept their time | **Chosen.** No frame is lost, and a replay dates each as the tap did. |

A receipt lists only its latest `redated` entries. A parting within the chunks that a takeover joins is not listed, unless it ends the last of them.
