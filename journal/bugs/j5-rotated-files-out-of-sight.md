# J5: the forwarder repeated or lost alerts when rotated files were out of sight
- **Found by** the measurements in [forwarding-alerts.md](../forwarding-alerts.md): with `olddir` and kills, 3,404 of 118,449 alerts were repeated.
- **Cause.** It looked only beside its file, and only by name.
- **Fix.** It knows its file by inode under any name, and also looks in the folder's own folders and in the one that it last saw the open file moved to. If
  the file was emptied and no copy is found, it writes the last 5 s again, where it used to lose what the truncation had dropped.
- **Cost.** That repeat, at each `copytruncate` into a folder that it cannot see. [N27](n27-what-no-forwarder-can-know.md) has what stays inexact.
- **Tests.** `a_file_is_followed_into_another_folder_after_a_kill` and `a_truncation_with_no_copy_in_sight_repeats_only_the_last_seconds`.

One run with the real logrotate: 30,222 alerts in 30 s, and for each setting 62 to 72 kills and 71 to 89 rotations (21 with `dateext`).

| logrotate | lost | repeated | torn |
|---|---|---|---|
| `create`: plain, with `compress`, and with `delaycompress` too | 0 | 0 | 0 |
| `nocreate`, `compress`, `delaycompress` | 0 | 0 | 0 |
| `create`, `dateext`, `compress` | 0 | 0 | 0 |
| `create`, `olddir` inside or outside the folder, with and without `compress` | 0 | 0 | 0 |
| `copytruncate`: plain, with `compress`, and with `olddir` inside the folder | 0 | 0 | 0 |
| `copytruncate`, `olddir` outside the folder | 0 | 203,744 | 0 |

The last row rotated more than twice a second, and each rotation repeats up to 5 s.
