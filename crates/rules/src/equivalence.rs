//! The property that the cluster rests on: for any rules and any events, the sliced program,
//! spread over shards and partitions, raises what the unsliced one does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use fastrand::Rng;
use seine_incidents::Attempts;
use seine_model::{
    Addr, Alert, Endpoints, Event, EventData, EventKind, FieldType, Moment, Order, SECOND, Stamp,
    Time, Value,
};
use seine_protocols::Service;

use crate::analysis::Layout;
use crate::check::Rule;
use crate::run::plain::Plain;
use crate::table::stable_hash;
use crate::{Central, Ignored, Keyed, Local, Program, RuleSet, Tier, Whole, random_rule};
use crate::{FLUSH, end_of_instant, is_closing};

const SECRET: u64 = 7;
const RULES: usize = 4;

/// Set `SEINE_SEEDS` for a longer search.
fn seeds() -> Range<u64> {
    0..std::env::var("SEINE_SEEDS").map_or(400, |seeds| seeds.parse().unwrap())
}

fn rule_set(seeds: &[u64; RULES], threshold: Option<u8>) -> RuleSet {
    let rule = |(index, &seed)| random_rule(index, seed, &["login_failed", "login_succeeded"]);
    let text = seeds.iter().enumerate().map(rule).collect();
    let settings = threshold.map(|threshold| ("all.threshold".into(), threshold.to_string()));
    RuleSet {
        files: vec![("random".into(), text)],
        settings: settings.into_iter().collect(),
        ..RuleSet::default()
    }
}

/// Few addresses, ports and users, so that keys meet often. Some events share a moment.
fn events(rng: &mut Rng, count: u32, moment: &mut Moment) -> Vec<Event<'static>> {
    let users: [&[u8]; 6] = [b"", b"al", b"AL", b"bo", b"x.\xff", &[b'u'; 60]];
    let address = |rng: &mut Rng| match rng.u32(..12) {
        host @ 0..10 => Addr::v4(0x0a00_0000 | (host % 4) << 8 | (host / 4)),
        host => Addr(0x2001_0db8 << 96 | u128::from(host)),
    };
    let mut endpoints = Endpoints { proto: 6, ..Endpoints::default() };
    let events = (0..count).map(|index| {
        if index == 0 || rng.u8(..8) > 0 {
            let time = moment.time + [0, 1, SECOND / 50, SECOND / 10][rng.usize(..4)];
            *moment = Moment::of_packet(Stamp { time, source: 0, tie: moment.cause.tie + 1 });
            (endpoints.client, endpoints.server) = (address(rng), address(rng));
            (endpoints.client_port, endpoints.server_port) = (rng.u16(1..4), rng.u16(21..24));
            endpoints.zone = rng.u32(..8) / 7;
        }
        let kind =
            if rng.u8(..4) == 0 { EventKind::LoginSucceeded } else { EventKind::LoginFailed };
        let flow_serial = rng.u32(..2);
        let service = Value::Number(if rng.bool() { Service::Ftp } else { Service::Ssh } as u64);
        let user = Value::Text(users[rng.usize(..users.len())]);
        let data = EventData::with_fields(kind, &[("service", service), ("user", user)]);
        Event { moment: *moment, endpoints, flow_serial, is_unasked: false, data }
    });
    events.collect()
}

fn batch<'a>(updates: impl Iterator<Item = &'a (u64, Order, Vec<u8>)>) -> Vec<(Order, &'a [u8])> {
    updates.map(|(_, order, bytes)| (*order, &bytes[..])).collect()
}

struct Cluster {
    shards: Vec<Local>,
    partitions: Vec<Keyed>,
    central: Central,
}

impl Cluster {
    fn new(program: &Arc<Program>, rng: &mut Rng) -> Self {
        Self {
            shards: (0..rng.u8(2..9)).map(|_| Local::new(program.clone(), SECRET)).collect(),
            partitions: (0..rng.u8(2..6)).map(|_| Keyed::new(program.clone(), SECRET)).collect(),
            central: Central::new(program.clone(), SECRET),
        }
    }

    /// Each owner takes its whole share at once, as it would a batch.
    fn run(&mut self, events: &[Event], alerts: &mut Vec<Alert>) {
        let (shards, partitions) = (self.shards.len() as u64, self.partitions.len() as u64);
        let (mut routed, mut onward) = (Vec::new(), Vec::new());
        for (shard, local) in (0..).zip(&mut self.shards) {
            for event in events {
                let pair = event.endpoints.client.0 ^ event.endpoints.server.0;
                if stable_hash(SECRET, &pair.to_le_bytes()) % shards == shard {
                    local.queue(event, &mut routed);
                }
            }
            local.flush(&mut routed);
        }
        routed.sort_by_key(|update| update.1);
        assert!(routed.is_sorted_by(|a, b| a.1 < b.1), "two updates have one order");
        for (partition, keyed) in (0..).zip(&mut self.partitions) {
            let own = routed.iter().filter(|update| update.0 % partitions == partition);
            keyed.apply(&batch(own), &mut onward).unwrap();
        }
        onward.sort_by_key(|update| update.1);
        self.central.apply(&batch(onward.iter()), alerts).unwrap();
    }

    fn set_program(&mut self, program: &Arc<Program>, from: u64) {
        self.shards.iter_mut().for_each(|local| local.set_program(program.clone(), from));
        self.partitions.iter_mut().for_each(|keyed| keyed.set_program(program.clone(), from));
        self.central.set_program(program.clone(), from);
    }

    /// Expires some owners' state, saves and loads some, and may double the partitions.
    fn disturb(&mut self, program: &Arc<Program>, now: Time, rng: &mut Rng) {
        macro_rules! disturb {
            ($owner:expr, $runtime:ty) => {
                if rng.bool() {
                    $owner.expire(now);
                }
                if rng.bool() {
                    let mut saved = Vec::new();
                    $owner.save(&mut saved);
                    <$runtime>::check(program.clone(), &saved).unwrap();
                    $owner = <$runtime>::load(program.clone(), SECRET, &saved[..]).unwrap();
                }
            };
        }
        for local in &mut self.shards {
            disturb!(*local, Local);
        }
        for keyed in &mut self.partitions {
            disturb!(*keyed, Keyed);
        }
        disturb!(self.central, Central);
        if self.partitions.len() < 4 && rng.u8(..4) == 0 {
            let count = self.partitions.len();
            let half_of = |route| (route % (2 * count) as u64) as usize / count;
            let halves = self.partitions.drain(..).map(|keyed| keyed.split(SECRET, 2, half_of));
            let mut halves = Vec::from_iter(halves.map(Vec::into_iter));
            self.partitions.extend((0..2 * count).filter_map(|nth| halves[nth % count].next()));
        }
    }

    fn ignored(&self) -> Ignored {
        let mut sum = Ignored::new();
        for (rule, count) in
            self.shards.iter().map(Local::ignored).chain([self.central.ignored()]).flatten()
        {
            *sum.entry(rule.clone()).or_default() += count;
        }
        sum
    }
}

/// The unsliced program's alerts, and whether the cluster's were the same.
fn compare(seed: u64, lay_out: fn(&Rule) -> Layout) -> (Vec<Alert>, bool) {
    compare_with(|_| {}, seed, lay_out)
}

fn compare_with(
    edit: impl Fn(&mut RuleSet),
    seed: u64,
    lay_out: fn(&Rule) -> Layout,
) -> (Vec<Alert>, bool) {
    let rng = &mut Rng::with_seed(seed);
    let compile = |mut rules: RuleSet| {
        edit(&mut rules);
        Arc::new(Program::compile_with(&rules, lay_out).unwrap())
    };
    let mut rules = [(); RULES].map(|()| rng.u64(..));
    let mut program = compile(rule_set(&rules, None));
    let (mut whole, mut cluster) = (Whole::new(program.clone()), Cluster::new(&program, rng));
    let (mut expected, mut found, mut moment) = (Vec::new(), Vec::new(), Moment::default());
    let [mut all_attempts, mut found_attempts] = [(); 2].map(|()| BTreeMap::new());
    let by_window = |it: Attempts| ((it.actor, it.rule, it.since), (it.count, it.latest));
    whole.tally_attempts();
    for _ in 0..12 {
        let count = rng.u32(1..120);
        let events = events(rng, count, &mut moment);
        events.iter().for_each(|event| whole.event(event, &mut expected));
        cluster.run(&events, &mut found);
        all_attempts.extend(whole.take_attempts().map(by_window));
        found_attempts.extend(cluster.central.take_attempts().map(by_window));
        cluster.disturb(&program, moment.time, rng);
        if rng.u8(..5) == 0 {
            rules[rng.usize(..RULES)] = rng.u64(..);
            program = compile(rule_set(&rules, rng.bool().then(|| rng.u8(1..12))));
            whole.set_program(program.clone(), moment.time);
            cluster.set_program(&program, moment.time);
        }
    }
    // Only each rule's own alerts have a fixed order.
    for alerts in [&mut expected, &mut found] {
        alerts.sort_by(|a, b| a.rule.cmp(&b.rule));
    }
    let equal = expected == found
        && *whole.ignored() == cluster.ignored()
        && all_attempts == found_attempts;
    assert!(
        all_attempts.values().map(|(count, _)| *count as usize).sum::<usize>() >= expected.len()
    );
    (expected, equal)
}

#[test]
fn sliced_and_sharded_equals_unsliced() {
    let mut alerts = 0;
    for seed in seeds() {
        let (expected, equal) = compare(seed, Layout::of);
        assert!(equal, "seed {seed}");
        let mut keys: Vec<_> = expected
            .iter()
            .map(|a| (&a.rule, &a.subject, a.window_start_s, a.endpoints.zone))
            .collect();
        keys.sort();
        assert!(keys.is_sorted_by(|a, b| a < b), "seed {seed} raised a key twice");
        alerts += keys.len();
    }
    assert!(alerts > 50 * seeds().count(), "too few alerts to prove much: {alerts}");
}

#[test]
fn subscribers_are_sliced_and_sharded_as_addresses_are() {
    let (blocks, mut named) = ([crate::Networks::port_block("10.0.0.0/23=2@1").unwrap()], 0);
    for seed in seeds() {
        let (expected, equal) =
            compare_with(|rules| rules.settings.extend_from_slice(&blocks), seed, Layout::of);
        assert!(equal, "seed {seed}");
        named += expected.iter().filter(|alert| alert.subject.contains(":3-4")).count();
    }
    assert!(named > seeds().count(), "too few subscribers were named to prove much: {named}");
}

#[test]
fn what_shards_drop_as_a_repeat_within_a_second_changes_no_alert() {
    let mut alerts = 0;
    for (seed, key) in
        seeds().step_by(3).zip(["client", "server, server_port", "client, server"].iter().cycle())
    {
        let test = format!("\nif once_a_second({key}) and ");
        let edit =
            |rules: &mut RuleSet| rules.files[0].1 = rules.files[0].1.replace("\nif ", &test);
        let (expected, equal) = compare_with(edit, seed, Layout::of);
        assert!(equal, "seed {seed}");
        alerts += expected.len();
    }
    assert!(alerts > seeds().count(), "too few alerts to prove much: {alerts}");
}

#[test]
fn the_random_programs_use_every_tier() {
    let mut tables = BTreeMap::<Tier, usize>::new();
    for seed in 0..100 {
        let program =
            Program::compile(&rule_set(&[0, 1, 2, 3].map(|rule| 4 * seed + rule), None)).unwrap();
        for table in program.explain().iter().filter(|table| table.state != "fired") {
            *tables.entry(table.tier).or_default() += 1;
        }
    }
    assert!(tables.len() == 3 && tables.values().all(|&count| count > 100), "{tables:?}");
}

/// Whether, with the tables of tier `from` forced into tier `to`, many seeds show a difference.
macro_rules! noticed {
    ($from:expr, $to:expr) => {{
        let force = |rule: &Rule| {
            let mut layout = Layout::of(rule);
            if rule.handlers.len() == 1 {
                layout
                    .tables
                    .iter_mut()
                    .filter(|table| table.tier == $from)
                    .for_each(|table| table.tier = $to);
            }
            layout
        };
        (0..100).filter(|&seed| !compare(seed, force).1).count() > 20
    }};
}

#[test]
fn forcing_a_shared_table_to_be_local_is_noticed() {
    assert!(noticed!(Tier::Keyed, Tier::Shard));
}

#[test]
fn forcing_a_central_table_into_partitions_is_noticed() {
    assert!(noticed!(Tier::Central, Tier::Keyed));
}

#[test]
fn batches_of_planned_code_equal_a_plain_reading_of_the_rules() {
    for (seed, has_no_machine_code) in seeds().flat_map(|seed| [(seed, false), (seed, true)]) {
        crate::run::native::tests::IS_OFF.set(has_no_machine_code);
        let rng = &mut Rng::with_seed(seed);
        let rules = rule_set(&[(); RULES].map(|()| rng.u64(..)), None);
        let program = Arc::new(Program::compile(&rules).unwrap());
        let (mut plain, mut quick) = (Plain::new(program.clone()), Whole::new(program));
        let (mut expected, mut found) = (Vec::new(), Vec::new());
        for event in &events(rng, 500, &mut Moment::default()) {
            plain.event(event, &mut expected);
            quick.queue(event, &mut found);
        }
        quick.flush(&mut found);
        assert!(expected == found && plain.state.ignored == *quick.ignored(), "seed {seed}");
    }
}

/// Their plans expect short-lived values to be absent, and here copies, twins and mended typos abound.
#[test]
fn the_built_in_rules_on_logins_equal_a_plain_reading_of_them() {
    let rules =
        RuleSet { settings: vec![("all.threshold".into(), "3".into())], ..RuleSet::builtin() };
    let (program, mut alerts) = (Arc::new(Program::compile(&rules).unwrap()), 0);
    for seed in 0..20 {
        let rng = &mut Rng::with_seed(seed);
        let mut events = events(rng, 1_000, &mut Moment::default());
        for event in &mut events {
            let user = event.data.field("user").unwrap_or(Value::Number(0));
            let mut fields = Vec::from(
                ["password", "reply_seq", "reply_mark"].map(|it| (it, Value::Number(rng.u64(..3)))),
            );
            fields.extend([("user", user), ("spoofable", Value::Number(rng.u64(..2)))]);
            event.data = EventData::with_fields(event.kind(), &fields);
        }
        let (mut plain, mut cluster) = (Plain::new(program.clone()), Cluster::new(&program, rng));
        let (mut expected, mut found) = (Vec::new(), Vec::new());
        events.iter().for_each(|event| plain.event(event, &mut expected));
        cluster.run(&events, &mut found);
        [&mut expected, &mut found]
            .into_iter()
            .for_each(|all| all.sort_by(|a, b| a.rule.cmp(&b.rule)));
        assert!(expected == found, "seed {seed}");
        alerts += found.len();
    }
    assert!(alerts > 500, "too few alerts to prove much: {alerts}");
}

/// Two networks and two lists, which each hold some of the addresses and names of [`events`].
fn add_sets(rules: &mut RuleSet) {
    let networks = ["ours=10.0.0.0/23,2001:db8::a", "mirrors=10.0.1.1"];
    rules.settings.extend(networks.map(|it| crate::Networks::network(it).unwrap()));
    let feeds =
        [("threats", "10.0.0.1\n10.0.2.0/24\n2001:db8::b\nal.example"), ("more", "10.0.3.0")];
    for (name, feed) in feeds {
        let list = seine_lists::Feed::read(feed.as_bytes(), None).unwrap().list;
        rules.lists.insert(name.into(), list.into());
    }
}

/// The plain reading's alerts, which the cluster's must equal.
#[track_caller]
fn assert_plain(rules: &RuleSet, events: &[Event], rng: &mut Rng) -> Vec<Alert> {
    let program = Arc::new(Program::compile(rules).unwrap());
    let (mut plain, mut cluster) = (Plain::new(program.clone()), Cluster::new(&program, rng));
    let (mut expected, mut found) = (Vec::new(), Vec::new());
    events.iter().for_each(|event| plain.event(event, &mut expected));
    cluster.run(events, &mut found);
    for all in [&mut expected, &mut found] {
        all.iter_mut().for_each(|alert| alert.cause = None);
        all.sort_by(|a, b| a.rule.cmp(&b.rule));
    }
    assert!(expected == found && plain.state.ignored == cluster.ignored(), "{:?}", rules.files);
    expected
}

/// Together they ask about more sets than get a mark.
#[test]
fn marked_events_equal_a_plain_reading_of_random_rules() {
    let mut alerts = 0;
    for seed in seeds() {
        let rng = &mut Rng::with_seed(seed);
        let mut rules = rule_set(&[(); RULES].map(|()| rng.u64(..)), None);
        let mut parts = Vec::from_iter(rules.files[0].1.split("\nif ").map(String::from));
        let mut before = parts[0].clone();
        for part in &mut parts[1..] {
            let has_user = before.rfind("on login") > before.rfind("on alert");
            before += part;
            let (end, not) = (rng.choice(["client", "server"]), rng.choice(["", "not "]));
            let (end, not, subnet) = (end.unwrap(), not.unwrap(), rng.u8(..4));
            let test = match rng.u8(..6) {
                0 => format!("{not}{end}.is_ours"),
                1 => format!("{end} {not}in [@threats, @more]"),
                2 => format!("{end} {not}in @threats"),
                3 if has_user => format!("user {not}in @threats"),
                _ => format!("{end} {not}in [10.0.{subnet}.0/{}, ::/0]", rng.u8(31..=32)),
            };
            *part = format!("{test} {} {part}", rng.choice(["and", "or"]).unwrap());
        }
        rules.files[0].1 = parts.join("\nif ");
        add_sets(&mut rules);
        let mut events = events(rng, 400, &mut Moment::default());
        for event in events.iter_mut().step_by(3) {
            event.data =
                EventData::with_fields(event.kind(), &[("user", Value::Text(b"x.Al.example"))]);
        }
        alerts += assert_plain(&rules, &events, rng).len();
    }
    assert!(alerts > 10 * seeds().count(), "too few alerts to prove much: {alerts}");
}

#[test]
fn the_built_in_rules_with_networks_and_lists_equal_a_plain_reading_of_them() {
    const ADDRESSES: [Addr; 2] = [Addr::v4(0x0a00_0001), Addr::v4(0x0a00_0002)];
    let names: [&[u8]; 4] = [b"", b"al.example", b"WWW.Al.example", b"bal.example"];
    let mut rules =
        RuleSet { settings: vec![("all.threshold".into(), "2".into())], ..RuleSet::builtin() };
    add_sets(&mut rules);
    let mut named = BTreeMap::<_, usize>::new();
    for seed in 0..10 {
        let rng = &mut Rng::with_seed(seed);
        let mut events = events(rng, 10_000, &mut Moment::default());
        for event in &mut events {
            let kind = *rng.choice(EventKind::ALL).unwrap();
            let fields = Vec::from_iter(kind.fields().iter().map(|field| {
                let value = match field.ty {
                    FieldType::Text => Value::Text(rng.choice(names).unwrap()),
                    FieldType::Addr => Value::Addr(&ADDRESSES[rng.usize(..2)]),
                    _ => Value::Number(rng.choice([0, 0, 1, 2, 9_000]).unwrap()),
                };
                (field.name, value)
            }));
            event.data = EventData::with_fields(kind, &fields);
            event.endpoints.proto = rng.choice([1, 6, 17]).unwrap();
            event.endpoints.server_port = rng.choice([23, 25, 53, 443, 40_000]).unwrap();
        }
        for alert in assert_plain(&rules, &events, rng) {
            *named.entry(alert.rule).or_default() += 1;
        }
    }
    for rule in ["listed_contact", "flood_source", "mirai_scan", "beacon"] {
        assert!(named.keys().any(|it| **it == *rule), "{rule}: {named:?}");
    }
}

#[test]
fn keeping_only_the_newest_values_changes_nothing_but_evidence() {
    for seed in seeds() {
        let rng = &mut Rng::with_seed(seed);
        let mut rules = rule_set(&[(); RULES].map(|()| rng.u64(..)), None);
        // A declared bound is meant to change answers.
        rules.files[0].1 = rules.files[0].1.replace(" keep 3", "");
        let events = events(rng, 500, &mut Moment::default());
        let [pruned, unpruned] = [false, true].map(|keep_all| {
            let mut program = Program::compile(&rules).unwrap();
            program.tables.iter_mut().filter(|_| keep_all).for_each(|table| table.keep = u64::MAX);
            let (mut whole, mut alerts) = (Whole::new(Arc::new(program)), Vec::new());
            events.iter().for_each(|event| whole.event(event, &mut alerts));
            alerts.iter_mut().for_each(|alert| alert.evidence.clear());
            alerts
        });
        assert!(pruned == unpruned, "seed {seed}");
    }
}

/// Partitions report most firings seconds later. They are saved and loaded, and the rules change.
#[test]
fn late_reports_give_the_same_tallies() {
    let (mut reports, mut tallied) = (0, 0);
    for seed in seeds() {
        let rng = &mut Rng::with_seed(seed);
        let compile = |rules: &RuleSet| Arc::new(Program::compile(rules).unwrap());
        let mut rules = [(); RULES].map(|()| rng.u64(..));
        let mut program = compile(&rule_set(&rules, None));
        let (mut whole, mut cluster) = (Whole::new(program.clone()), Cluster::new(&program, rng));
        let (mut moment, prompt_keys) = (Moment::default(), rng.choice([0, 0, 3]).unwrap());
        let [mut expected, mut found] = [(); 2].map(|()| BTreeMap::new());
        let by_window = |it: Attempts| ((it.actor, it.rule, it.since), (it.count, it.latest));
        let mut pass_on = |central: &mut Central, mut onward: Vec<(u64, Order, Vec<u8>)>| {
            onward.sort_by_key(|update| update.1);
            central.apply(&batch(onward.iter()), &mut Vec::new()).unwrap();
            found.extend(central.take_attempts().map(by_window));
            reports += onward.len();
        };
        whole.tally_attempts();
        for round in (0..24).rev() {
            let (count, mut routed, mut onward) = (rng.u32(1..60), Vec::new(), Vec::new());
            for event in events(rng, count, &mut moment) {
                whole.event(&event, &mut Vec::new());
                cluster.shards[0].event(&event, &mut routed);
            }
            expected.extend(whole.take_attempts().map(by_window));
            moment.time += [1, 1, SECOND, 25 * SECOND][rng.usize(..4)];
            let (now, partitions) = (moment.time, cluster.partitions.len() as u64);
            for (partition, keyed) in (0..).zip(&mut cluster.partitions) {
                let mut own = batch(routed.iter().filter(|it| it.0 % partitions == partition));
                own.extend(
                    (round == 0 || rng.u8(..9) == 0).then_some((end_of_instant(now - 1), FLUSH)),
                );
                keyed.apply_until(&own, (now, prompt_keys), &mut onward).unwrap();
                let mut saved = Vec::new();
                keyed.expire(now - 1);
                keyed.save(&mut saved);
                Keyed::check(program.clone(), &saved).unwrap();
                *keyed = Keyed::load(program.clone(), SECRET, &saved).unwrap();
            }
            pass_on(&mut cluster.central, onward);
            cluster.central.expire(now - 1);
            if rng.u8(..5) == 0 {
                let mut closing = Vec::new();
                cluster.partitions.iter_mut().for_each(|keyed| keyed.close(now, &mut closing));
                assert!(closing.iter().all(|update| is_closing(update.1)));
                pass_on(&mut cluster.central, closing);
                rules[rng.usize(..RULES)] = rng.u64(..);
                let mut next = rule_set(&rules, None);
                let window = rng.choice(["3s", "20s", "60s"]).filter(|_| rng.bool());
                next.settings.extend(window.map(|it| ("all.window".into(), it.into())));
                program = compile(&next);
                whole.set_program(program.clone(), now);
                cluster.set_program(&program, now);
            }
        }
        tallied += expected.len();
        // A window that goes on with no alert, after a change back, is dated by its first report.
        let [found, expected] = [found, expected].map(|all| {
            Vec::from_iter(all.into_iter().map(|((actor, rule, _), tally)| (actor, rule, tally)))
        });
        assert!(found == expected, "seed {seed}");
    }
    assert!(reports > 1_000 && tallied > 1_000, "{reports} reports, {tallied} tallies");
}
