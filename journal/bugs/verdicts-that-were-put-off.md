# Verdicts that were put off never came, or came too soon
**Found by** the check of the rules: `logins/snmp-burst-behind-one-*`, `verdicts/domain-flood-in-*`, `verdicts/domain-flood-counts-*` and `logins/sip-guesser-*`.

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

## That fix paired answers with the wrong queries
**Found by** the check of the fixes: `verdicts/domain-flood-answers-are-saved-up.py` and `overload/dns-flood-fills-memory-sooner.py`. Earlier answers excused a later flood, an answer that was stamped
before its query was lost, one socket had the wrong domain named, and a flood from many ports filled a node.

**Cause.** An answer showed no name, so `domain_flood` paired answers by counts for each flow, which it kept for a minute.

**Fix.** `dns_answered` has its question's name. When a query is due, the rule looks for an answer with that name, from a second before it on. A loss raises the domain's score by 4,
and an answered name takes 1 back of what that client has put there, so it excuses nothing later. The flows' counts and the ratio are gone.

**Cost.** Ingress ships each good answer's question, and a worker keeps its name for 2 s. An answer that takes over 6 s takes nothing back. A flood of a million names takes 156 MB in `detect`, against 298 MB.

**Left.** Over 200 names that are overdue at once are still named, such as 150 a second whose answers all take 2.5 s.

**Tests.** `answers_cannot_be_saved_up_for_a_flood`, `an_answer_that_is_stamped_before_its_query_counts`, `one_socket_blames_only_the_domain_that_loses_names` and `an_answer_has_the_name_of_its_question`.
The earlier tests' answers had no names, or wrong ones, and now repeat their questions.

**The check of that fix** found that an answer is never used up, so repeats of one answered name excuse a flood. That was a regression against 0.4.0 (`verdicts/one-answer-excuses-*`).
With `lossy`, the remainders of 250 honest clients that lose 12% of their names added up to an alert.

**Fix.** An answer takes back once. Once a window for each name would name honest clients that repeat their names, since each loss counts anew.
A client's debt now also breaks even at a fifth of its random names lost, as the domain's score does.

**Tried and undone.** Asking for the debt again when a name is due kept lossy clients that ask in bursts quiet. But any look-ups in that second then erased a bot's burst (`verdicts/look-ups-after-*`).
Counting a client only from three lost names on would halve their share, by arithmetic, and free bots of 11 names. So `known_issue_many_lossy_clients_…` stays.

**Cost.** None in speed. An answered query for a random name now pays off a quarter of a lost one. One for a word already paid off more.

**Tests.** `an_answer_takes_back_once` and `the_few_losses_of_many_clients_do_not_add_up`. `known_issue_many_slow_answers_pass_for_a_flood` shows what is left: up to its alert, that client sends what a flood sends.

## No answer was due for an event that had been held
**Found by** reading, in the check of the fixes.

**Cause.** Only a packet's own events set the timer, and not those that a hole's timer or a FIN released.

**Fix.** All of a reader's events set it. A timer can now set another, so overdue ones fire a second's worth at a time.

**Test.** `an_answer_is_due_also_for_an_event_that_a_timer_or_a_close_releases`.

**Left.** `logins/sip-guesser-* silent` hides each try behind a request with no response. A phone whose server challenges it and then falls silent sends the same packets, so withdrawing
such a request would name it. With `end`, the burst fills the input's last second, and timers run for only 1 s more. Judging then would count phones that have not had their 2 s.

## Slow domains
A domain whose answers all took over 1 s was named. A patience of 5 s was not built, since it would make every alert miss the promised 2 s. So the verdict waits only where that costs no alert:
in a flood's first 5 s while a later name will bring another verdict, and while most overdue names are getting their answers. Waiting for as long as any flood goes on named one of
100 names a second after 7 s, and failed its test. It now takes about 5 s, where it took 3.
