# The cost with runners, families and short flows
[Performance](figures-before-0.7.0.md#since-060) has the commands. 0.6.0 generated the files, with the seeds 8101 to 8103, and the builds ran in turns on a machine of 32 cores that ran nothing else.
In the third round its processors waited 76 to 99 s for their host, and under 1 s in the others. No frame was refused, and the alerts were each build's reference's. 0.6.0 and 56d0cee3 both had 321, 481 and 57,401.

Each cell has the three runs in their order, in ns a packet.

| | Whole cluster | Ingress | Keepers | Workers | `seine detect` |
|---|---|---|---|---|---|
| Default, fedd0cd | 316, 328, 439 | 126, 133, 180 | 77, 84, 116 | 113, 111, 144 | 137, 138, 191 |
| Default, 0.6.0 | 576, 522, 630 | 256, 255, 306 | 171, 138, 159 | 150, 130, 165 | 348, 355, 390 |
| Default, 56d0cee3 | 453, 481, 715 | 178, 197, 278 | 90, 92, 146 | 185, 192, 291 | 392, 395, 672 |
| Carrier, fedd0cd | 625, 599, 865 | 193, 169, 278 | 235, 240, 332 | 198, 190, 255 | 293, 243, 464 |
| Carrier, 0.6.0 | 1,221, 1,370, 1,276 | 324, 355, 349 | 397, 449, 410 | 501, 566, 517 | 857, 1,062, 1,279 |
| Carrier, 56d0cee3 | 1,158, 1,119, 1,298 | 233, 210, 268 | 177, 181, 195 | 749, 728, 836 | 1,189, 1,168, 1,226 |
| Scans, fedd0cd | 2,073, 1,990, 3,396 | 265, 281, 477 | 1,290, 1,137, 2,089 | 518, 572, 829 | 749, 687, 1,484 |
| Scans, 0.6.0 | 4,969, 5,456, 5,699 | 531, 613, 648 | 2,216, 2,366, 2,437 | 2,223, 2,478, 2,614 | 3,820, 4,163, 6,231 |
| Scans, 56d0cee3 | 4,871, 4,648, 6,180 | 422, 415, 546 | 995, 938, 1,262 | 3,455, 3,295, 4,372 | 2,786, 3,382, 3,628 |

## What stands in the way
The aim was half of 0.6.0, and this is nine tenths.

- **Most of the gain is at ingress.** Keepers and workers together take 930 on the carrier mix, against 927, and 4,450 on scans, against 4,844.
- **Much of the gain on flows and rules only repaid [the redesigns](cost-of-format-8.md).** Side by side on one file of 7.5M packets, on a busy machine, `seine detect` took 5.1 s in 0.6.0, 6.7 s in faf34aa5 and 5.6 s in 56d0cee3. So it is still slower than 0.6.0's, except on scans.
- **The profile is still flat.** No function of that run has over 5%. Queueing and opening the rules' work (`Batch::run`, `add_run`, `queue_event`, `Records::open`) takes 15%, and evaluating it 4%. So compiling plans alone cannot gain much there.
- **Runners were not timed alone.** Updates and images now cross the network once more, which may be why the cluster gains less on scans than `detect` does.

The first version does the same files for about half of today's CPU. It has fewer rules, and sends fewer updates. Fewer events and updates for each flow are what is left to try.
