# Who withdraws provisional alerts after a restore

**The problem.** A backup holds no provisional alerts, so those that a forwarder had sent stayed open for ever (`restores/restore-leaves-provisional-*`).

| Option | Result |
|---|---|
| Put the open ones into the backup | Not built. Those that were raised after the backup would still stay open, and they are the likely ones. |
| The forwarder keeps them in its state file | Not built. A wait of five minutes at 50 a second is 15 MB, which would be written again at every page. |
| **A file for each page that had records** | Chosen. Each is written once, and deleted when the cluster says that all before its end is settled. |

The stream tells of withdrawals, but not of confirmations, so a page now names its oldest open offset. In a new stream, the forwarder searches the restored log from the earliest open window,
and withdraws the keys that are not there. The files go only once the target has those withdrawals, so a kill can only repeat them.
