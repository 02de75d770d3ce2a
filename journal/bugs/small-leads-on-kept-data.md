# Small leads on kept data
**Found by** reading. None was seen on a real cluster.

| Row | Outcome | Test |
|---|---|---|
| J15: another cluster's credential passes for the renewal of one from before 0.6.0 | Fixed for keepers, which take their cluster's name from the charter. [Other roles](old-credential-is-renewed-by-another-clusters.md) hear it from them. | `another_clusters_credential_does_not_renew_…` |
| J60: two statements fire one key for one event | No bug. The manual defines an attempt as each run of an `alert` statement. Two statements can run in different tiers, which could not agree on a single count without an update for each firing. | |
| J94: totals step back after an election | Open. A leader shows what it has heard, and the next has only what was committed until it hears the same groups. To commit before each status would cost every status a sync, and full disks their status. Not built either: to take the next step of the horizon at once when a status shows more than is committed, and hold the answer for up to 0.5 s until that is applied. | `known_issue_totals_step_back_…` |
| L8: a power loss at a reshape's `founding` or `copying` | No bug showed. Both steps are now pinned. Other tests in that file reach `needs_keepers` and `needs_memory`. | `a_power_loss_while_groups_are_founded_or_copied_…` |
| L15: a healthy upgrade advises `seal` for a moment | Fixed by reading: it gave all problems as its reason to wait, also that of an ingress which had yet to switch. Its lost logins are [another bug](upgrade-loses-a-success-behind-a-missed-segment.md). | `a_wait_for_nodes_advises_no_seal` |
| L25: a stored `\xnn` changes its meaning | It had been fixed. | `a_setting_of_0_4_has_no_escapes` |
| L25: a restore reuses a spool's rule numbers | [Fixed](restore-reuses-a-spools-rule-number.md). | |
| L31: a file of 5 sound frames and 500 of next year costs the next file | Not shown in one run. The 500 were refused as `future`, and the next two files gave all their alerts. | |
| L31: a handover for a snapshot takes 1.2 s | No bug by reading, since that is within the 2 s. It was not run again. | |
| L33: a keeper lacks a layout after a crash | No bug by reading. The record only stops a build that lays rules out differently, which `released_rules_keep_their_layout` forbids, and the keeper writes it at its next start. | |
| L33: two GRE keys share a zone | Impossible. A frame with such a key is bit for bit one of NVGRE, whose last byte varies within one network. | |
| L34: a search for two common words that never meet takes 3 to 4 s | No bug. It is right, no promise bounds its time, and it goes in steps between which alerts are saved. | |
