//! Memory, and state and updates as bytes.

mod common;

use std::sync::Arc;

use common::{NOTHING, Run, START, addr, compile, event, host, rule_set, with_texts};
use fastrand::Rng;
use seine_model::{Addr, Event, EventData, EventKind, Order, SECOND};
use seine_rules::{Central, Keyed, Local, Program, RuleSet, StateError, Whole};

/// The sample's rules are its own, so that the built-in ones can change.
const RULES: &str = "rule r {
    table servers[addr]: set<addr> within window
    table failures[addr, addr]: counter within window
    table last_user: value<text> within window
    on login_failed {
        servers[client].add(server)
        failures[client, server].add()
        if servers[client].count >= 3 and failures[client, server].count >= 3 { alert last_user }
        last_user = user
    }
}";

fn sample() -> Vec<u8> {
    let mut run = Run::new(RULES, &[]);
    for server in [host(2), addr("2001:db8::1"), host(3), host(3), host(3)] {
        run.now += SECOND;
        run.login(false, host(1), server, "old");
    }
    run.login(false, host(1), host(2), "new");
    assert_eq!(run.raised(), ["r old"]);
    let mut saved = Vec::new();
    run.whole.save(&mut saved);
    saved
}

fn as_stored(rules: &str) -> Arc<Program> {
    Program::compile(&RuleSet { routes_by_network: true, ..rule_set(rules, &[]) }).unwrap().into()
}

/// Their state lies in the partitions of their networks, where the new rules do not look.
#[test]
fn only_ipv6_hosts_lose_their_counts_when_stored_rules_are_applied_anew() {
    let rules = "rule r {
        table tries[addr]: counter within window
        on attempt_failed { tries[client].add()  if tries[client].count > 1 { alert client } }
    }";
    let (mut whole, mut alerts) = (Whole::new(as_stored(rules)), Vec::new());
    for _ in 0..2 {
        for client in ["192.0.2.1", "2001:db8::1"] {
            whole.event(&event(EventKind::AttemptFailed, addr(client), host(2), 22), &mut alerts);
        }
        whole.set_program(compile(rules, &[]), 0);
    }
    assert!(alerts.iter().map(|alert| &alert.subject).eq(["192.0.2.1"]), "{alerts:?}");
}

#[test]
fn once_a_second_counts_one_event_of_all_shards_and_sends_one_from_each() {
    let rules = "rule r {
        table seconds[addr]: counter within window
        on attempt_failed {
            if not once_a_second(server) { return }
            seconds[server].add()
            if seconds[server].count == 3 { alert client }
        }
    }";
    let mut run = Run::new(rules, &[]);
    for nth in 0..300 {
        run.now = START + u64::from(nth) * SECOND / 100;
        run.send(event(EventKind::AttemptFailed, host(nth), addr("192.0.2.1"), 22));
    }
    assert_eq!(run.raised(), [format!("r {}", host(200))]);
    assert_eq!(run.updates.len(), 3 * run.shards.len());
}

#[test]
fn a_saved_sample_still_opens() {
    let path =
        |version| format!("{}/tests/samples/state-v{version}.bin", env!("CARGO_MANIFEST_DIR"));
    if std::env::var_os("SEINE_WRITE_SAMPLES").is_some() {
        std::fs::write(path(4), sample()).unwrap();
    }
    for version in 1..=4 {
        let program = if version < 3 { as_stored(RULES) } else { compile(RULES, &[]) };
        let mut whole = Whole::load(program, &std::fs::read(path(version)).unwrap()).unwrap();
        let mut failure = event(EventKind::LoginFailed, host(1), host(2), 21);
        failure.moment.time = START + 10 * SECOND;
        let failure = with_texts(failure, &[("user", b"old")]);
        let mut alerts = Vec::new();
        (0..2).for_each(|_| whole.event(&failure, &mut alerts));
        assert!(alerts.iter().map(|alert| &alert.subject).eq(["new"]), "{alerts:?}");
    }
}

#[test]
fn damaged_state_is_an_error_or_harmless() {
    let (program, saved) = (compile(RULES, &[]), sample());
    let load = |bytes: &[u8]| {
        let loaded = Whole::load(program.clone(), bytes);
        assert_eq!(
            seine_rules::Local::check(program.clone(), bytes).err().as_ref(),
            loaded.as_ref().err()
        );
        loaded
    };
    assert!((0..saved.len()).all(|len| load(&saved[..len]).is_err()));
    assert_eq!(load(&[9]).err(), Some(StateError::Version(9)));
    let rng = &mut Rng::with_seed(1);
    for _ in 0..20_000 {
        let mut damaged = saved.clone();
        (0..rng.u8(1..4))
            .for_each(|_| damaged[rng.usize(..saved.len())] = rng.u8(..) >> rng.u8(..8));
        let Ok(mut whole) = load(&damaged) else { continue };
        for server in 2..6 {
            let mut failure = event(EventKind::LoginFailed, host(1), host(server), 21);
            failure.moment.time = START + u64::from(server) * 20 * SECOND;
            whole.event(&failure, &mut Vec::new());
            whole.expire(failure.moment.time);
        }
    }
}

#[test]
fn damaged_updates_are_errors_or_harmless() {
    let program = compile("", &["all.threshold=1"]);
    let (mut keyed, mut central) = (Keyed::new(program.clone(), 1), Central::new(program, 1));
    let (rng, mut applied) = (&mut Rng::with_seed(1), 0);
    for _ in 0..100_000 {
        let mut bytes = vec![rng.u8(..25), 4, 10, 0, 0, 1, 4, 10, 0, 0, 2];
        bytes.extend((0..rng.u8(..12)).map(|_| rng.u8(..) >> rng.u8(..8)));
        applied += usize::from(keyed.apply(&[(Order::default(), &bytes)], &mut Vec::new()).is_ok());
        applied +=
            usize::from(central.apply(&[(Order::default(), &bytes)], &mut Vec::new()).is_ok());
    }
    assert!((1000..100_000).contains(&applied), "{applied}");
}

#[test]
fn a_batch_gives_what_its_sound_updates_give_one_by_one() {
    let program = compile("", &["all.threshold=3"]);
    let (mut shard, mut updates) = (Local::new(program.clone(), 1), Vec::new());
    let rng = &mut Rng::with_seed(1);
    for nth in 0..3000 {
        let mut failure = event(EventKind::ContactMissed, host(rng.u32(..900)), host(nth), 22);
        failure.moment.time = START + u64::from(nth);
        shard.event(&failure, &mut updates);
    }
    let [mut single, mut batched] = [(); 2].map(|()| Keyed::new(program.clone(), 1));
    let (mut expected, mut found) = (Vec::new(), Vec::new());
    for (_, order, bytes) in &mut updates {
        match rng.u8(..20) {
            // Their first parts are sound. The second has more parts than there are handlers.
            0 => bytes.push(0xff),
            1 => bytes.extend([0; 100]),
            _ => single.apply(&[(*order, bytes)], &mut expected).unwrap(),
        }
    }
    let batch: Vec<_> = updates.iter().map(|(_, order, bytes)| (*order, &bytes[..])).collect();
    assert_eq!(batched.apply(&batch, &mut found), Err(StateError::Malformed));
    assert!(found.iter().all(|update| expected.contains(update)));
    [&mut found, &mut expected].into_iter().for_each(|all| all.retain(|it| !common::is_report(it)));
    assert!(expected.len() > 500 && found == expected);
}

#[test]
fn a_batch_of_a_scanners_attempts_costs_the_central_tier_one_report_for_each_rule() {
    let program = compile("", &[]);
    let (mut shard, mut updates, mut onward) = (Local::new(program.clone(), 1), vec![], vec![]);
    for nth in 0..5000 {
        let mut miss = event(EventKind::ContactMissed, host(1), host(nth << 8), 22);
        miss.moment.time = START + u64::from(nth);
        shard.event(&miss, &mut updates);
    }
    let batch = Vec::from_iter(updates.iter().map(|(_, order, bytes)| (*order, &bytes[..])));
    Keyed::new(program.clone(), 1).apply(&batch, &mut onward).unwrap();
    let batch = Vec::from_iter(onward.iter().map(|(_, order, bytes)| (*order, &bytes[..])));
    let (mut central, mut alerts) = (Central::new(program, 1), Vec::new());
    central.apply(&batch, &mut alerts).unwrap();
    assert_eq!((alerts.len(), onward.len()), (2, 4));
    assert_eq!(central.take_attempts().filter(|tally| tally.count == 5000).count(), 2);
}

#[test]
fn a_key_is_shared_only_with_an_access_that_has_run() {
    let rules = "rule r {
        table other[addr, int]: counter within window
        table ssh[addr]: counter within window
        on attempt_failed {
            other[client, server_port].add()
            if server_port == 22 { ssh[client].add() }
            if other[client, server_port].count >= 2 { alert client with { ssh: ssh[client].count } }
        }
    }";
    let mut run = Run::new(rules, &[]);
    [22, 23, 23].into_iter().for_each(|port| run.fail(host(1), host(2), port));
    assert_eq!(run.alerts[0].evidence, [("ssh".into(), vec!["1".into()])]);
}

#[test]
fn one_off_sources_cost_little_and_are_forgotten() {
    const SOURCES: usize = 100_000;
    let (mut run, rng) = (Run::new("", &[]), &mut Rng::with_seed(1));
    assert_eq!(run.shards.iter().map(Local::memory_bytes).sum::<usize>(), 0);
    for _ in 0..SOURCES {
        run.miss(Addr::v4(rng.u32(..)), host(rng.u32(..65_536)), rng.u16(..));
    }
    assert_eq!(run.raised(), NOTHING);
    let store_bytes = |run: &Run| run.partitions.iter().map(Keyed::memory_bytes).sum::<usize>();
    assert!((64 * SOURCES..125 * SOURCES).contains(&store_bytes(&run)), "{}", store_bytes(&run));
    // After a minute, only the slow scan's are left.
    for (seconds, most) in [(0..65, 10 * SOURCES), (65..1100, 0)] {
        for second in seconds {
            run.partitions.iter_mut().for_each(|keyed| keyed.expire(START + second * SECOND));
        }
        assert!(store_bytes(&run) <= most, "{}", store_bytes(&run));
    }
}

#[test]
fn a_hot_key_keeps_only_its_newest_members() {
    let mut run = Run::new("", &[]);
    (0..50_000).for_each(|server| run.miss(host(1), host(server), 22));
    let bytes: usize = run.partitions.iter().map(Keyed::memory_bytes).sum();
    assert!((1000..150_000).contains(&bytes), "{bytes}");
}

#[test]
fn an_unanswered_query_with_a_long_name_costs_little() {
    const QUERIES: usize = 20_000;
    let mut run = Run::new("", &[]);
    for nth in 0..QUERIES as u32 {
        let domain = format!("d{nth}.com");
        let name = format!("{0}.{0}.{0}.{1}.{domain}", "x".repeat(63), "y".repeat(40));
        let mut query = event(EventKind::DnsQuery, Addr::v4(nth << 8), host(1), 53);
        query.endpoints.proto = 17;
        run.send(with_texts(
            query,
            &[("name", name.as_bytes()), ("registered_domain", domain.as_bytes())],
        ));
        run.send(Event { data: EventData::with_fields(EventKind::ContactMissed, &[]), ..query });
    }
    let store: usize = run.partitions.iter().map(Keyed::memory_bytes).sum();
    let bytes = (store + run.shards.iter().map(Local::memory_bytes).sum::<usize>()) / QUERIES;
    assert!((250..1500).contains(&bytes), "{bytes}");
}

#[test]
fn a_handler_of_alerts_uses_its_own_keys_though_its_code_equals_an_events() {
    let rules = "rule a { on attempt_failed { alert client } }
    rule b {
        table seen[addr]: counter within window
        on login_failed { seen[client].add() }
        on alert a { seen[client].add() }
        on contact_missed { if seen[client].count > 0 { alert client } }
    }";
    let mut run = Run::new(rules, &[]);
    let logins = [(EventKind::LoginFailed, 2); 100].into_iter();
    for (kind, client) in
        logins.chain([(EventKind::AttemptFailed, 1), (EventKind::ContactMissed, 1)])
    {
        let mut event = event(kind, host(client), host(3), 22);
        // In zone 0 an event's code differs, since its keys leave the zone out.
        event.endpoints.zone = 1;
        run.send(event);
    }
    assert_eq!(run.raised(), ["a 10.0.0.1", "b 10.0.0.1"]);
}

/// The percentage of a flood's updates that the busiest of 8 partitions gets. Clients and servers
/// are this far apart.
fn busiest_share(client_step: u128, server_step: u128) -> usize {
    let (mut shard, mut routed) = (Local::new(compile("", &[]), 1), Vec::new());
    for nth in 0..1_000 {
        let client = Addr(addr("2001:db8::").0 + nth * client_step);
        let server = Addr(addr("2001:db9::").0 + nth * server_step);
        shard.event(&event(EventKind::ContactMissed, client, server, 22), &mut routed);
    }
    let load = |partition| routed.iter().filter(|(route, ..)| route % 8 == partition).count();
    100 * (0..8).map(load).max().unwrap() / routed.len()
}

#[test]
fn a_flood_at_one_victim_loads_all_partitions_alike_even_from_one_network() {
    for client_step in [1 << 80, 1 << 64, 1] {
        let share = busiest_share(client_step, 0);
        assert!(share < 25, "one partition of 8 gets {share}%");
    }
}

/// It is a scan by that network, whose one score must count each miss in order.
#[test]
#[should_panic(expected = "one partition")]
fn known_issue_a_flood_from_one_network_at_ever_new_servers_loads_one_partition() {
    let [of_many, of_one] = [1 << 80, 1].map(|client_step| busiest_share(client_step, 1 << 80));
    assert!(of_many < 25, "{of_many}%");
    assert!(of_one < 25, "one partition of 8 gets {of_one}%");
}

#[test]
fn a_wider_window_begins_a_later_tally() {
    let rule = "rule r { on attempt_failed { alert client } }";
    let mut run = Run::new(rule, &["r.window=1s"]);
    let attempt = |run: &mut Run| {
        run.wait(seine_model::SECOND);
        run.fail(host(1), host(2), 22);
        run.central.take_attempts().last().unwrap()
    };
    let first = attempt(&mut run);
    run.set_program(rule, &["r.window=60s"]);
    let second = attempt(&mut run);
    assert!(first.since < second.since && (first.count, second.count) == (1, 1));
}
