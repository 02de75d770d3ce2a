# Getting traffic to flow again after a partition
## Problem
Alerts may be at most 15 s late during recovery, and TCP doubles its retransmission interval without regard to that. With the kernel left alone, the first frame after a 28 s cut arrived 26 s after the link had healed. Giving up early fixes that, but must not kill a connection that is only slow, lossy or paused.

## Method
`examples/recovery.rs` runs the kernel's TCP through a TUN device that delays and drops packets, in a private network namespace. The variants were scratch copies.
- Cuts: ten lengths from 0.3 to 28 s, one run each. The table gives the worst wait after healing. The lossy link has a 20 ms round trip and 2% loss.
- Pause: the receiver stops reading for 30 s with 64 MiB queued.
- Heavy loss: 4 MiB frames, one at a time, over a 2 ms round trip. Totals of six runs of 45 s.

| Option | Cut, clean link | Cut, lossy link | Pause | 20% loss: frames, connections lost | 30% loss |
|---|---|---|---|---|---|
| Nothing | 26.1 s | 3.8 s | survives | | |
| `TCP_USER_TIMEOUT` of 2 s | 0.8 s | 1.0 s | queue lost | 494, 13 | 55, 30 |
| `TCP_RTO_MAX_MS` of 1 s alone | 1.0 s | 1.0 s | survives | | |
| Close after 3 timeouts in a row | 0.8 s | 0.7 s | survives | 496, 8 | 43, 20 |
| 3 to 7 timeouts, by recent loss | 0.8 s | 3.8 s | survives | 487, 0 | 22, 1 |
| 3 to 7 timeouts and `TCP_RTO_MAX_MS` | 0.8 s | 0.8 s | survives | 482, 2 | 54, 1 |

With 128 KiB frames, no option lost a connection at round trips of 0.1, 0.5 or 2 s with 10%, 2% and no loss.

## Wrong guesses
- `TCP_USER_TIMEOUT` was the plan. It also fires when the peer's window stays full, so a keeper that stalls for 2 s loses everything queued for it.
- I thought that extra patience on lossy paths was free. It makes a cut on such a path last up to 3.8 s longer, and in the first runs, with small frames, it seemed to buy nothing. Only the heavy-loss runs showed its use: a fixed limit loses a connection every 14 s at 30% loss, and a frame that takes much longer than that, such as a large snapshot, would rarely get through.

## Choice
The last row. Four times a second the network thread reads `TCP_INFO` and counts timeouts in a row, which the kernel already scales to the round trip. A window that is full but whose probes are answered does not count. Each check that sees both retransmissions and progress earns one more timeout, and each clean one takes one back. `TCP_RTO_MAX_MS` needs Linux 6.15, so it cannot be the only mechanism; older kernels get the row above.

Connecting has the same conflict: a short timeout finds a healed path soon, but fails for ever on a slow one. So attempts overlap. A new one starts every 0.4 s, the earlier ones go on for up to 4 s, and the first to connect wins.

## What happens in each fault
| Fault | What happens |
|---|---|
| The path is cut while data is in flight | The connection is closed after three retransmissions in a row go unanswered, under 2 s on a LAN. A path that has been losing packets and still delivering gets up to seven. |
| The path is cut while idle | The connection is closed after ten unanswered probes, a second apart. |
| The peer restarts or loses power | The first probe or retransmission that reaches its new kernel ends the connection. |
| The peer is paused | The connection stays open and its queue waits. |
| The peer cannot be reached | While there is something to send, a new attempt starts every 0.4 s. Each round resolves the name again and is reported as failed after 4 s. |

Frames flow again by themselves when the path is back. On a lossy link that is quicker with Linux 6.15 or later, which lets Seine cap the time between retransmissions.
