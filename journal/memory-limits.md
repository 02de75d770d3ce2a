What is refused, and the keepers' share, were replaced by [refusing floods](refusing-floods.md).

# Keeping a memory limit without evicting

## What to measure
Resident size is what an operator limits, but an allocator need not give pages back, and a node that stayed
"full" would refuse for ever. The tables count their own bytes and shrink as they expire, so control compares
those with a share of the limit.

Under `--memory 256MiB` and a flood of 20,000 sources a second for 400 s:

| A keeper's share for state, and for caches | Peak resident size | Frames accepted of 17.2M |
|---|---|---|
| a third, a quarter | 251 MiB, and still creeping | 4.0M |
| a quarter, a sixth | 183 MiB | 2.8M |

The second was kept. Both runs resumed by themselves several times, in 12 runs of refusals.

## Files
A file at full speed would be refused to its end before any state had expired. It is refused one second of
packet time at a time, and then waits for that second to be saved. It waits 1 s at most, since another source may
hold time back. Before memory is full, its credit shrinks with the room that is left, at 16 bytes of state for a
byte of journal. A live source gets no such forecast: during a failover it would refuse ordinary traffic on the
suspicion that all of it is a flood.

## A spoofed source
3.9M one-off sources, a fifth of them IPv6, took 665 MiB in each replica of the store and 138 MiB on workers:
179 and 37 bytes each. The goal was 150 in all. [The tables' layout](rule-tables.md) has the reasons.
