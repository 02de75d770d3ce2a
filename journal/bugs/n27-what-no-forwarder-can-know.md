# N27: what no forwarder can know about a rotation
A [later design](../what-a-keeper-can-know.md) replaces part of what this leaves open.

- **Found by** reading the promises: the manual excused lost and repeated lines under `copytruncate`, and without the rotated files.
- **Fixed** as far as [K5](k5-forwarder-misled-by-neighbours.md) and [J5](j5-rotated-files-out-of-sight.md) go. `deploy/logrotate/seine.logrotate` is exact: it renames, and makes no new
  file, so nothing is compressed or deleted while the forwarder is down.
- **Cost.** See J5.

What stays, and why:

| Case | Why it cannot be exact | Choice |
|---|---|---|
| A kill in mid-write, and the file is gone at the restart | A write and its note are two steps. A kill before the write and one after it leave the same state, and only the file differed. | That write is repeated. |
| A kill in mid-line, and compression before the restart | The part of a line is inside a file that logrotate has finished. | It stays. The whole line begins the next file. |
| `copytruncate` and a shipper | The dropped lines are in no file, but the shipper may have read them. | They are written again. |
| `copytruncate`, and the copy is out of sight | Only the copy says where it ended. Any line may have come after it, and to repeat them all would refill the file at each rotation, for ever. | The last 5 s are repeated. A longer pause between copy and truncation loses lines. |

- **Tests.** `known_issue_a_write_is_repeated_if_its_file_is_gone_after_a_kill` and `known_issue_a_slow_copytruncate_whose_copy_is_out_of_sight_loses_lines`.
