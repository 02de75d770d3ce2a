# Verdicts that were put off never came, or came too soon
**Found by** the check of the rules: `field/snmp-burst-behind-one-*`, `field/domain-flood-in-*`, `field/domain-flood-counts-*` and `field/sip-guesser-*`.

**Cause.** Three rules wait for answers, and had no timer. They judged at the client's next request or at its flow's contact. That may never come, so bursts were missed.
Or it comes early, so they guessed from half a second, and named slow answers. `domain_flood` also kept one domain for each pair, and answers stopped counting once nothing was owed.

**Fix.** Flows raise `answer_due` for each such request, and the rules judge then. Their half seconds and their handlers of contacts are gone.
`domain_flood` counts each name in its own flow, a late answer takes it back, and a client that loses under a fifth does not count.
In SIP, a fault of the request withdraws its `challenge_met`. Putting the client off again would name a trunk whose calls all fail so.

**Cost.** One more event, and a timer of 1 s for each DNS query and SNMP request. Not timed. These alerts come up to 1 s later.

**Left.** One burst of over 200 random names whose answers all take over 1 s is named. Waiting longer would miss a flood at the end of a file, where timers run for 1 s.
A SIP guesser can still hide a try behind a request that gets no response at all, as a phone's does whose server is down.

**Tests.** `each_query_has_its_answer_due_a_second_later`, `an_answer_amid_a_burst_only_puts_off_the_verdict`, `names_that_are_answered_late_or_nearly_all_are_no_flood`,
`a_few_lost_names_do_not_bring_the_answered_ones_with_them`, `a_burst_of_communities_is_judged_when_its_answers_are_due` and `delays_count_once_they_are_due_and_a_bad_request_takes_back_none`.
