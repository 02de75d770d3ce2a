# Which interfaces get the hook

## The problem
The eBPF hook of `capture-hook.md` was used on every Ethernet interface. Scripts that played a host's own traffic showed five faults.

| Fault | Cause |
|---|---|
| A host's traffic stopped while Seine watched | The hook left its stamp in `skb->cb`, where another program kept a label. |
| A host that translates addresses at `tc` was named for a ping sweep | The hook took sent frames before the translation, and answers before its reverse. |
| 1,000 broadcasts counted as 2,000 | The kernel loops a copy back through the ingress hook. |
| Frames that a later program dropped first were counted nowhere | Nothing compared the capture with the interface's counter, but at a start. |
| GRO merged frames under a bridge or bond | It was turned off on the upper interface, and runs on the card. |

Two cards' drops were missed too: `ice` reports them as `rx_dropped`, and `ixgbe` from a 2 s timer.

## Options
| Option | Verdict |
|---|---|
| Mend the hook for hosts: last at egress, first at ingress, and attach again when overtaken | Legacy filters run after every `tcx` program, so it can never see what leaves. Two Seines would fight for first place. |
| Choose once, at the start | A port that gets an address or a firewall later would stay wrong. |
| Call a port a mirror if it sends little | `tcpreplay` onto a dummy interface sends everything, and the hook is right there. It also needs a threshold. |
| **The hook while nothing shows that the host uses the port, and a move to a socket when something does** | Chosen. |

The move needed a way to change feeds with no frame lost or doubled. The old code had two, each for one kind of ring: a fanout group with a steering program,
and the replacement of a hook's program. Now there is one. The next feed starts first, the old one ends at a count 20 ms later, and the reader passes over frames that it has
seen, by digest and stamp. It serves a ring's growth too, so the fanout group, its lanes and their merge are deleted. A host's interface is thus limited to one socket's 1.7 Mpps.

What was given up: two hooks no longer share the stamp of a *sent* frame, since there is no harmless place to leave it. `skb->tstamp` means a time of departure there.

## Reconciling
Only received frames are compared, since a card counts the segments of a large sent one. The excess of the interface's count must last for three looks, so frames on their way
do not count, and a card gets 2.5 s at the start to count what came before. Hidden frames are `kernel_drops`, not `missed`: missed frames withhold every
unanswered try, so one XDP firewall would have blinded scan detection for good.

## Cards
From `ixgbe_get_ethtool_stats` in Linux's source: asking for the driver's statistics reads the card's registers, which ends the 2 s lag. They also leave out what the kernel drops after the capture,
such as MPLS that no protocol wants, which `rx_dropped` includes. So known drivers are asked by name. Where the name is missing, the kernel's field is used, and time stays behind by the driver's lag.
The other drivers' rows are from memory of their source. **No row has met a real card.**

All calls that can wait for the kernel's `rtnl` lock moved from the reader to a thread of their own.
