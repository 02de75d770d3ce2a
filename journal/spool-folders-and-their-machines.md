# A spool folder's name holds on one machine

## The problem
A free lock in a spool folder proves that its ingress has ended, and so does the folder's name with no lock. A copy of the folder has both. So an ingress that
started from a copy, on another machine, told the journal that the original had ended, and the frames that only the original held were given up.
`look_for_copies` guessed at this: a stream that was heard for 2.4 s from another host under this folder's name was a namesake. An original that was cut off
was never heard, and the simulator's scene lost its frames on every seed.

## Options
| Bind the name to | Why not, or why |
|---|---|
| The folder's inode | It also tells a copy on one machine. But a local cluster's spool lies in `data`, so each restore from a copy would wait for an operator. |
| The file system's id | XFS derives it from the device's number, which can change at a boot. |
| The machine's id, mixed into the name | It needs no new file. But a successor's name would differ from that of its predecessor of 0.6.0, and the status would call a healthy upgrade a lost tap. |
| **The machine's id and host name, noted beside the name** | Chosen. Images and containers often share or lack the id, so the host name counts too. |

None of the others was built. A name of another machine marks the folder as a copy. Its frames are sent, it gets a name of its own, and it proves nobody's end.
The timer and the lists of namesakes are gone. On one machine, the kernel still tells whether the original holds its lock.

## The cost
A disk that is moved to another machine, or a container that comes back under another host name after a crash, now holds alerts until `seine seal --silent`. The status
says so. That is a wait where there was a loss. A clone with the same id and the same host name still passes for the original.
