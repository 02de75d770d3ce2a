# A thousand machines
The brief's own scale is 2 Mpps across 1,000 machines of one core. It was last tried [with 0.1.0](real-machines.md#a-thousand-machines), whose six keepers had 8 cores each.

## The first question
Written before any machine was borrowed. Every worker node calls control, each journal and each partition in every round. With 960 nodes that is about 10,000 packets a second for each leader. On loopback that is cheap, but a virtual machine pays for each packet on its own core.
Can a keeper of one core carry that? The keepers cannot tell 960 machines from 960 processes, so 109 machines answer it: 24 keepers, 4 taps, a recorder, and 80 with 12 worker nodes each.
