# N16: a second tap's file of the same minute is refused as late
**Found by** the check of clients (`files/second-taps-file-*`). **There is no fix.**

**How it shows.** East's file is ingested with `--wait`, and then west's, of the same time. All of west's frames are refused as `late`, with exit 3.

**Why it stays.** `--wait` returns when east's alerts are saved. They are a function of all frames up to their time, and the log never takes one back. West's frames can change
them: an answer in west's file clears a host that east's named as a scanner. So after the first command no run can give the reference's alerts for both files.
To apply west's frames at the cluster's present time, or in a detector of their own, would give alerts that no reference has, with exit 0.
To hold time for a source that nobody has named would mean that `--wait` never returns.

The refusal is counted and loses no frame, since the file is still there. Both files can go to one command, or west can be named first with `--more`.
