# Honest hosts that are named, and attackers that are not
These rows were found by reading this journal. None has a fix. The arguments are a model's, from the code, unless a test is named, and nobody else has checked them yet.

## Impossible
| Row | The two cases with the same frames |
|---|---|
| J48 | Five devices behind one address poll one IMAPS server with stale passwords of five lengths. A guesser sorts its list into those lengths, and keeps their pace. TLS shows only sizes and times. |
| J52, forms of a name | A program tries one password under five names, and the last works. So does a spray that gets in, and an attacker chooses its names. |
| J52, a stale password | A client under TLS sends one password three times every 18 s. A guesser sends three of that length. |
| J52, a missed USER | The hole held `USER anonymous`, or another name of nine letters. Where a reply says "anonymous" they differ, and [that case is fixed](guest-behind-a-missed-user.md). |
| J52, 30 people who mistype | Until the first of them gets in, they are a guesser on 30 accounts, whose alert is due in 2 s. |
| J53, a resolver sweep | It asks each silent host for a new name, as does a resolver whose replies pass no tap. |
| J54 | A SIP client meets each challenge and gets 500 or 100. So does an exchange in an outage. |
| J56, a SYN stamped over 1 s early | A server that answers after over 1 s. The miss is due then, and the late answer takes it back. |
| J58, reduced SRv6 | It is DS-Lite byte for byte. |
| J84, which breaks the promised delay | Until the wait ends, the frames are those of a refusal that the server delays, or of a reply whose sound copy is still to come. |
| X25 | A scanner probes a balancer's address and a backend with the same port and numbers. To declare the backends is what `ignore_servers` does. |
| X27 | Any time for which roles are kept has the same two cases just after it. `flow.tcp_idle` sets that time. |
| X31, J44 | A forger sends the very segments of a sampled link that shares the mirror. To warn only where no long flow is whole would miss that link. |

## No promise is broken
| Row | Why |
|---|---|
| J53, a /24 over hours, or 4 addresses | Both keep under what `subnet_guessing` and `slow_guessing` state. To name them takes a new rule. |
| J55 | For junk that looks sound the promise is an anomaly, and one is raised. Whether a server checks timestamps or MD5 is in no packet. |
| J58, unknown tunnels | Only the listed ones are opened, and others are named in the status. |
| J59, L17 | A table that moves is promised to be reported as `emptied`. Of two tables with different keys the first chooses the partition, so to reorder them moves both. That is reported: `tables_that_trade_places_are_reported_as_emptied`. |
| J71, J72 | Such state is larger, but is counted like any other, and a flood of it is refused. |

## No longer shown
| Row | Test |
|---|---|
| J46 | `a_client_that_is_met_in_mid_stream_gets_its_own_login_and_no_other` |
| J49, L19 | `each_direction_may_have_a_tap_with_its_own_delay` |
| J57 | `redis_reports_a_second_success_and_one_after_writes` |
| L30, a hello amid changes of rules | 60,000 cases of `a_reader_that_rules_drop_and_take_up_again_changes_no_answer`. Its SSH login from 0.1.0 was not tried. |
