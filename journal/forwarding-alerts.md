Replaced by [the forwarder's own record](bugs/k5-forwarder-misled-by-neighbours.md).

# Where a forwarder goes on after a crash
## The problem
`eve.json` must hold each alert once, though the forwarder is killed and logrotate moves the file under it. A write and a note of that write cannot be one step.

## Options
1. **A saved offset.** Noted after the write, a crash between the two repeats a batch; noted before, it loses one. Not built.
2. **The file's last line, and a saved offset only when the file is empty.** Exact through crashes, since the line and its offset are the same bytes. It is not exact when a rotation takes the file away after a crash, or when `copytruncate` drops what was written during its copy.
3. **A hard link to the present file.** It follows a rename anywhere, but `copytruncate` empties the linked file too. Not built.
4. **The last line of the rotated files as well.** The copy says exactly what survived, so the forwarder can go back and write again what the truncation dropped. Chosen, with option 2 as what is left when no rotated file is found.

## Measured
Real logrotate every 0.1 to 0.6 s and `kill -9` every 0.01 to 0.5 s, during 40 s of 3,000 alerts a second. Each row is one run: 118,449 alerts, 141 to 165 kills, 109 to 117 rotations. `olddir` hides the rotated files, so those rows are option 2.

| logrotate | lost | repeated | torn |
|---|---|---|---|
| `create` | 0 | 0 | 0 |
| `create`, `compress` | 0 | 0 | 0 |
| `nocreate`, `compress`, `delaycompress` | 0 | 0 | 0 |
| `copytruncate` | 0 | 0 | 0 |
| `copytruncate`, `compress` | 0 | 0 | 0 |
| `create`, `olddir` | 0 | 3,404 | 0 |
| `copytruncate`, `olddir` | 0 | 0 | 0 |

I expected the last row to lose alerts, and it did not: the files were small and the copy short. So the tests do not leave that race to chance; they write between the copy and the truncation. With the rotated files ignored, four of the eight file tests fail.

The same run showed that kills leave temporary copies of the state in the log folder, up to six in 156 kills. The state now has a folder of its own, which is swept at each start.

## Two cases that needed thought
- **An empty copy** means "nothing survived", and no copy means "trust the saved offset". An empty file counts only if it is newer than the file that was being written.
- **A truncation between the check and the write** leaves a file that starts after a hole. Appending the missing lines would break the rule that the last line says where to go on. So the forwarder empties the file and writes it again in order. A shipper may see those lines twice; the files at rest are exact.
