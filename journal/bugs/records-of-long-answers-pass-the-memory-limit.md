# Records' text took a worker node past `--memory`
**Found by** the check of hostile input of 0.7.0.

**How it showed.** 9,000 forged DNS answers a second took a node to 690 of 384 MiB, while its status showed 76 MiB of state.

**Cause.** Each flow's text was charged with 16 bytes, and can have over 1,000.

**Fix.** The table charges each text with its size whenever it changes. Every test of the recorder holds that sum against the flows after each burst.

**Cost.** Two additions for each packet that leaves the quiet path.

**Tests.** `overload/records-of-long-answers-pass-the-memory-limit.py`.
