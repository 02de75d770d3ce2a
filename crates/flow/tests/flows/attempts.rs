//! The boundaries of a flow's life.

use seine_flow::Config;
use seine_model::EventKind::*;
use seine_model::proto;

use crate::harness::*;

#[test]
fn a_timer_fires_before_a_packet_of_its_time() {
    let mut talk = Talk::tcp(445);
    talk.flags(UP, SYN).just_before(1000).flags(DOWN, ACK);
    assert_eq!(talk.attempts(), [(AttemptAnswered, 1000)]);

    let mut talk = Talk::tcp(445);
    talk.flags(UP, SYN).at(900).flags(UP, SYN).at(1000).flags(DOWN, ACK);
    assert_eq!(talk.attempts(), [(AttemptFailed, 1000)]);
    assert_eq!(talk.starts(), [0, 1000]);
    assert_eq!(talk.run(&config(&[AttemptFailed])).0[0].moment.cause, talk.trace[0].header.stamp);
}

#[test]
fn advancing_to_a_timers_time_does_not_fire_it() {
    let mut talk = Talk::tcp(445);
    talk.flags(UP, SYN);
    let fired = |end| whole(&config(&[AttemptFailed]), &talk.trace, end).0.len();
    assert_eq!((fired(1000 * MS), fired(1000 * MS + 1)), (0, 1));
}

#[test]
fn a_refused_attempt_is_forgotten_with_its_timer() {
    let mut talk = Talk::tcp(445);
    talk.flags(UP, SYN).at(10).flags(DOWN, RST | ACK).at(500).flags(UP, SYN);
    assert_eq!(talk.attempts(), [(AttemptFailed, 10), (AttemptFailed, 1500)]);
}

#[test]
fn a_clients_reset_is_ignored_until_the_attempt_is_decided() {
    let mut talk = Talk::tcp(445);
    talk.flags(UP, SYN).flags(UP, RST | ACK);
    assert_eq!(talk.attempts(), [(AttemptFailed, 1000)]);
    talk.flags(UP, ACK).at(2000).flags(UP, SYN).at(9000).flags(DOWN, RST);
    assert_eq!(talk.attempts(), [(AttemptUnconfirmed, 1000)]);
    assert_eq!(talk.starts(), [0]);
}

#[test]
fn idle_flows_are_forgotten_on_the_nanosecond() {
    for (proto, idle) in [(proto::TCP, 300_000), (proto::UDP, 60_000)] {
        let mut talk = Talk::new(proto, 445);
        talk.flags(UP, ACK).just_before(idle).flags(DOWN, ACK).at(idle + 5).flags(UP, ACK);
        talk.at(2 * idle + 5).flags(UP, ACK);
        assert_eq!(talk.starts(), [0, 2 * idle + 5]);
    }
}

#[test]
fn a_closed_flow_lingers_for_five_seconds_whatever_comes() {
    let mut talk = Talk::tcp(445);
    talk.flags(UP, FIN | ACK).flags(UP, FIN | ACK).at(9000).flags(DOWN, FIN | ACK);
    talk.at(12_000).flags(UP, RST).just_before(14_000).flags(UP, ACK);
    assert_eq!(talk.starts(), [0]);
    talk.at(14_000).flags(UP, RST).at(14_001).flags(UP, ACK);
    assert_eq!(talk.starts(), [0, 14_001]);
}

#[test]
fn a_syn_takes_the_place_of_a_flow_that_it_cannot_belong_to() {
    for (first_up, first, starts) in
        [(UP, ACK, 2), (UP, SYN, 1), (DOWN, SYN, 1), (DOWN, SYN | ACK, 1), (UP, SYN | ACK, 2)]
    {
        let mut talk = Talk::tcp(445);
        talk.flags(first_up, first).at(1).flags(UP, SYN);
        assert_eq!(talk.starts().len(), starts, "{first_up} {first}");
    }
}

#[test]
fn without_a_handshake_the_lower_port_serves_or_else_the_receiver() {
    for (port, first_up, server) in
        [(80, DOWN, SERVER), (50_000, UP, CLIENT), (40_000, DOWN, CLIENT)]
    {
        let mut talk = Talk::tcp(port);
        talk.flags(first_up, ACK);
        assert_eq!(talk.run(&config(&[FlowStarted])).0[0].ends.server, server);
    }
}

#[test]
fn probes_and_stray_segments_name_their_sender_as_client() {
    let config = config(&[ProbeUnanswered, StraySegment]);
    for (proto, flags) in [(proto::UDP, 0), (proto::ICMP, 8), (proto::TCP, FIN)] {
        let mut talk = Talk::new(proto, 50_000);
        talk.flags(UP, flags).at(1000).flags(DOWN, 0);
        assert_eq!(
            talk.run(&config).0.iter().map(|seen| seen.ends).collect::<Vec<_>>(),
            [talk.ends]
        );
    }
    let mut talk = Talk::new(proto::UDP, 123);
    talk.flags(UP, 0).just_before(1000).flags(DOWN, 0);
    assert_eq!(talk.run(&config).0, []);
}

#[test]
fn timers_stay_in_order_when_a_setting_shortens_them() {
    let mut quick = needs(&[AttemptFailed]);
    quick.limits.set("attempt", "100ms").unwrap();
    let configs = [config(&[AttemptFailed]), Config::new(&quick).unwrap()];
    let (mut flows, mut times) = (seine_flow::Flows::default(), Vec::new());
    for (config, port) in configs.iter().zip([1, 2]) {
        let mut talk = Talk::tcp(port);
        let packet = talk.at(port.into()).flags(UP, SYN).last().packet();
        flows.packet(config, &packet, &mut |_| unreachable!());
    }
    flows.advance(&configs[1], 2000 * MS, &mut |event| times.push(event.moment.time / MS));
    assert_eq!(times, [102, 1001]);
}
