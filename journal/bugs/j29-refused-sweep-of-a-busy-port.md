# J29: a sweep of UDP port 443 was missed though every host refused it
**Found by** the check of rules.

**Cause.** `udp_sweep` left out `busy_ports`, whose users look like scanners when seen one way.

**Fix.** A refusal shows that both ways are seen. On those ports refusals count, at three times the threshold, and answers excuse them as elsewhere.

**Cost.** An answered contact on such a port is now an update for the store, once a minute for each service.

**Test.** `a_sweep_of_a_busy_port_is_named_by_refusals_that_no_answers_explain` in `crates/rules/tests/builtin.rs`.
