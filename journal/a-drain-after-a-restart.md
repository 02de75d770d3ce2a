# A drain after a restart
## The problem
`reload::a_stall_between_a_reload_and_the_switch_ends_no_ingress` failed in one of four full runs of the tests, on 47b65d72. It runs `seine down`, `seine up` and `seine upgrade` in a row, beside a live tap. The upgrade's drain never ended.

Run many at once, it failed 1 time in 16, and 4 of 44 were stuck in the drain. The horizon, the saved alerts, the trim and both worker nodes all stood at one time, from about the `down`.
`stores_left` was 2, so neither the partition nor the central one had told control of an image at the horizon.

## The cause
The stores never heard of the drain. A keeper passed control's word on to its replicas only if one of a list of fields had changed, and `is_draining` was not in that list.
A drain nearly always moves the trim, which was, and so the word came along. If every shard was already saved at the horizon, nothing moved.

So it needed no restart: any cluster whose time had stood for a period of checkpoints had it. `scenes::drains::a_drain_ends_though_every_shard_…` hung on its first seed.
The first guess was wrong. It blamed `next_piece` in `store/src/upload.rs`, which holds an image back until the output before it is safe.

## Options
| Option | Verdict |
|---|---|
| Add the drain to the list | The next field that a replica reads would be forgotten in the same way. |
| Keep the list, and send the rest once a second | A timer, and such a bug would then be a delay that nobody finds. |
| Give every replica each of control's answers | Chosen, and the list is gone. Journals already got each one. It costs the other replicas three to five turns a second. |

The test then passed 208 times of 208, with 26 copies at once on a machine whose load was up to 450. The same fault had made `seine down` say `not drained` just after a restore or a reshape of an idle cluster: twice in two tries before, and never after.
