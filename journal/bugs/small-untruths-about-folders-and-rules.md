# Small untruths about folders and rules
The check of clients found these, all of which 0.4.0 has. The scripts are in `testing/bugs`, and each failed when it was found.

| Bug | Cause | Outcome | Test |
|---|---|---|---|
| Two taps' folders that were each given as `.` were one source. | Such a path has no base name. | Resolving it was undone at first: after an upgrade the same command made a new source, and all alerts waited for the old one (`upgrades/upgrade-renames-*`). It is now resolved unless the cluster has a source of the old name. | `folder-given-as-a-dot-*` |
| A link that loops, or leads through a file, kept a folder from being read. | Only a missing target counted as dangling. | Those count too. | `stray-entry-*` |
| So does a file that cannot be opened or unpacked. | It may be a capture. | It stays an error that names the file, and the manual says so. That case left the finder's script. | |
| A constant cannot name a param. | Constants are evaluated first. | The error is clear, and the manual was wrong. | |
| `tcp_overlap` alone names nobody. | Sources ship only the bytes that a reader wants, and it has no reader. | It now needs the readers of logins, and costs what they cost. | `overlap-rule-alone-*`, `junk_that_wins_is_named` |
