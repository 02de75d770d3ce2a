# K12: readers kept the seeds of their start
- **Found by** the check of files, the forwarder and the API, and the check of the clients' record.
- **How it showed.** Once the first keepers were all replaced, the forwarder hung at its next rotation, and `seine console` answered 503.
- **Cause.** Both open a new reader, at each rotation or request, with the seeds that the process had read at its start. Only the old reader knew the new keepers.
- **Fix.** All clients of one folder share the keepers that any of them has learnt, and a new client also reads `cluster.json`. A client, worker or
  ingress that hears no keeper for 0.7 s reads it again, so one that slept through the whole replacement comes back too.
- **Cost.** One small file is read for each new client, and about once a second during an outage.
- **Why tests missed it.** None had a reader outlive all its seeds and then open again. The simulator has no `cluster.json`.
- **Test.** `alerts_out::readers_outlive_the_keepers_that_they_were_first_told_of`: a forwarder that is never told, one that is frozen throughout, and a console.
