# The baseline

Commit `fedd0cd`, the baseline, is the first on which the whole main job ran: three keepers,
TLS, syncs, three replicas, all built-in rules. Later versions are measured against it.

`seine bench`, on a 32-core AMD EPYC virtual machine that was also compiling (load average 12):

```
input             gen:seed=385146066,rate=2M,seconds=60,taps=4
pool              20 workers on 4 worker nodes, 3 keepers
packets           119,109,678 accepted, 0 refused, in 60.4 s: 2.0 Mpps
cluster           1.98M packets per CPU-second, 505.2 ns each
  ingress         189.0 ns a packet
  keepers         200.7 ns a packet
  workers         115.4 ns a packet
journal           5.9 bytes a packet and copy
store             0.0050 updates a packet
flows             1,019,981 open at the end, 110 bytes each on workers
alert delay       median 0.081 s, 90% 0.124 s, 99% 0.170 s, slowest 0.273 s
reference         5.48M packets per CPU-second, 182.4 ns each
alerts            1,288, equal to the reference's
```

Ingress and the reference both include the generator here.

The guess before this run was that journal bytes would be the cost, at about 4 ns a byte. They
came out at 6 a packet, a third of the goal, and the keepers still took 200 ns. See
[cluster-cpu.md](cluster-cpu.md) for where that went.

A later commit, `8628b7e`, did 1.65 times its packets per CPU-second when paced, and
1.43 times at full speed. `3366b81` did 2.4 and 2.0 times. [The performance page](earlier-figures.md) has those runs.
