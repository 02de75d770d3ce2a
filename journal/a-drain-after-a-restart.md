# A drain after a restart
`reload::a_stall_between_a_reload_and_the_switch_ends_no_ingress` failed in one of four full runs of the tests, on 47b65d72. It runs `seine down`, `seine up` and `seine upgrade` in a row, beside a live tap. The upgrade's drain never ended.

Run many at once, it failed 1 time in 16, and 4 of 44 were stuck in the drain. Two of those were looked at. The horizon, the saved alerts, the trim and both worker nodes all stood at one time, from about the `down`. The bands were on the worker nodes, and the logs had no error.
`stores_left` was 2, so neither the partition nor the central one had told control of an image at the horizon.

The cause is not found, and it is not known whether a6c39c89 has it. The note of an image is repeated, so it was not merely lost. The next thing to look at is `next_piece` in `store/src/upload.rs`: it holds an image back until the output before it is safe, and a runner that has just
started may learn that only from a later round.
