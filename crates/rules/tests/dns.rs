//! The built-in DNS rules tell malware from resolvers, NAT addresses and mail servers.

mod common;

use std::collections::{HashMap, VecDeque};

use common::price::Price;
use common::{NOTHING, Run, START, event, host, with_fields, with_texts};
use fastrand::Rng;
use seine_model::EventKind::{self, ContactMissed, DnsAnswered, DnsQuery, Nxdomain};
use seine_model::{MS, SECOND, Time, Value, proto};

const WORDS: [&str; 8] = ["shop", "night", "star", "works", "cloud", "sports", "blue", "market"];
const LETTERS: &str = "abcdefghijklmnopqrstuvwxyz";
const HEX: &str = "0123456789abcdef";
const A: u64 = 1;
const NULL: u64 = 10;
const MX: u64 = 15;
const TXT: u64 = 16;

fn random(rng: &mut Rng, alphabet: &str, len: usize) -> String {
    (0..len).map(|_| char::from(alphabet.as_bytes()[rng.usize(..alphabet.len())])).collect()
}

fn wordy(rng: &mut Rng) -> String {
    let [first, second] = [(); 2].map(|()| WORDS[rng.usize(..WORDS.len())]);
    format!("{first}{second}{}", rng.u32(..100_000))
}

fn send(run: &mut Run, kind: EventKind, server: u32, query_type: u64, name: &str) {
    let start = name.rmatch_indices('.').nth(1).map_or(0, |(dot, _)| dot + 1);
    let fields = [
        ("name", Value::Text(name.as_bytes())),
        ("registered_domain", Value::Text(&name.as_bytes()[start..])),
        ("query_type", Value::Number(query_type)),
    ];
    run.send(with_fields(event(kind, host(1), host(100 + server), 53), &fields));
}

/// The rules that fire on `count` such events in 50 s.
fn fired(count: u64, mut one: impl FnMut(&mut Run, &mut Rng)) -> Vec<String> {
    let (mut run, mut rng) = (Run::new("", &[]), Rng::with_seed(count));
    for _ in 0..count {
        run.now += 50 * SECOND / count;
        one(&mut run, &mut rng);
    }
    run.wait(SECOND);
    run.alerts.into_iter().map(|alert| alert.rule).collect()
}

/// Of a hundred look-ups, some are mistyped and some are generated.
fn look_ups(count: u64, servers: u32, mistyped: u8, generated: u8) -> Vec<String> {
    fired(count, |run, rng| {
        let (server, draw) = (rng.u32(..servers), rng.u8(..100));
        let label = if draw < generated { random(rng, LETTERS, 12) } else { wordy(rng) };
        let kind = if draw < generated + mistyped { Nxdomain } else { DnsAnswered };
        send(run, kind, server, A, &format!("www.{label}.com"));
    })
}

#[test]
fn mistyped_domains_among_good_ones_raise_nothing() {
    for servers in [1, 2, 8, 30, 500, 100_000] {
        for (count, mistyped) in [(1000, 6), (20_000, 2), (5000, 10)] {
            assert_eq!(look_ups(count, servers, mistyped, 0), NOTHING, "{servers} {count}");
        }
    }
}

#[test]
fn nor_does_a_resolver_whose_users_miss_a_quarter() {
    assert_eq!(look_ups(5000, 30, 25, 0), NOTHING);
}

#[test]
fn neither_do_missing_policies() {
    let policy = |run: &mut Run, rng: &mut Rng| {
        send(run, Nxdomain, 0, TXT, &format!("_dmarc.{}.com", wordy(rng)));
    };
    assert_eq!(fired(200, policy), NOTHING);
}

#[test]
fn nor_random_names_under_a_search_suffix() {
    let probe = |run: &mut Run, rng: &mut Rng| {
        send(run, Nxdomain, 0, A, &(random(rng, LETTERS, 12) + ".station"));
    };
    assert_eq!(fired(200, probe), NOTHING);
}

#[test]
fn hiding_unknown_names_costs_what_the_rules_say() {
    let good = |run: &mut Run, _| send(run, DnsAnswered, 1, A, "good.com");
    let unknown =
        |name: fn(u32) -> String| move |run: &mut Run, nth| send(run, Nxdomain, 0, A, &name(nth));
    Price { rule: "nxdomain_burst", limit: 50, successes: 4, failures: 1 }
        .holds(&unknown(|nth| format!("abode{nth}.com")), &good);
    Price { rule: "subdomain_flood", limit: 150, successes: 0, failures: 1 }
        .holds(&unknown(|nth| format!("n{nth}.victim.com")), &good);
    Price { rule: "subdomain_flood", limit: 450, successes: 0, failures: 1 }
        .holds(&unknown(|nth| format!("{nth:032}.victim.com")), &good);
}

#[test]
fn no_number_of_good_look_ups_hides_a_tunnel_but_names_as_short_as_a_hash_do() {
    for count in [50, 5_000, 500_000] {
        let sent = |bytes| {
            fired(count, |run, rng| {
                send(run, DnsQuery, 0, A, &(random(rng, LETTERS, bytes) + ".t.example"));
                send(run, DnsQuery, 0, A, "www.t.example");
                send(run, DnsAnswered, 0, A, "www.t.example");
            })
        };
        assert_eq!(sent(41), ["dns_tunnel"]);
        assert_eq!(sent(40), NOTHING);
    }
}

#[test]
fn data_that_resembles_the_name_before_it_is_still_data() {
    let mut kept = None;
    let named = fired(50, |run, rng| {
        let start = kept.take().unwrap_or_else(|| kept.insert(random(rng, HEX, 16)).clone());
        send(run, DnsQuery, 0, A, &(start + &random(rng, HEX, 32) + ".t.example"));
    });
    assert_eq!(named, ["dns_tunnel"]);
}

#[test]
fn generated_domains_are_named_alone_behind_a_nat_and_over_many_resolvers() {
    for (count, servers, mistyped, generated) in
        [(60, 2, 0, 100), (60, 1, 100, 0), (1500, 1, 6, 10), (200, 200, 0, 100)]
    {
        assert_eq!(look_ups(count, servers, mistyped, generated), ["nxdomain_burst"], "{count}");
    }
}

#[test]
fn a_flood_of_subdomains_is_told_from_block_lists() {
    let unknown = |name: fn(&mut Rng) -> String| {
        fired(1000, |run, rng| send(run, Nxdomain, 0, A, &(name(rng) + ".example.org")))
    };
    let floods: [fn(&mut Rng) -> String; 6] = [
        |rng| "www.".to_owned() + &random(rng, LETTERS, 12),
        |rng| random(rng, HEX, 32),
        |rng| random(rng, LETTERS, 5),
        |rng| rng.u32(..).to_string(),
        |rng| random(rng, LETTERS, 10) + ".www",
        |rng| random(rng, HEX, 16) + ".a.b",
    ];
    floods.into_iter().for_each(|name| assert_eq!(unknown(name), ["subdomain_flood"]));
    let lists: [fn(&mut Rng) -> String; 4] = [
        |rng| random(rng, LETTERS, 52) + "._file.hbl",
        |rng| format!("{}.{}.2.192.zen", rng.u8(..), rng.u8(..)),
        |rng| wordy(rng) + ".com.dbl",
        |rng| random(rng, HEX, 32) + ".hash",
    ];
    lists.into_iter().for_each(|name| assert_eq!(unknown(name), NOTHING));
}

#[test]
fn tunnels_are_told_from_other_long_names() {
    type Name = fn(&mut Rng) -> String;
    fn labels(rng: &mut Rng, count: usize, len: usize) -> String {
        (0..count).map(|_| random(rng, HEX, len) + ".").collect()
    }
    let asked = |(query_type, name): (u64, Name)| {
        fired(100, |run, rng| send(run, DnsQuery, 0, query_type, &name(rng)))
    };
    let tunnels: [(u64, Name); 9] = [
        (A, |rng| labels(rng, 1, 50) + "t.example"),
        (A, |rng| labels(rng, 1, 52) + "_tag." + &labels(rng, 1, 30) + "t.example"),
        (A, |rng| labels(rng, 12, 8) + "t.example"),
        (A, |rng| labels(rng, 100, 1) + "t.example"),
        (MX, |rng| labels(rng, 1, 18) + "t.example"),
        (NULL, |rng| labels(rng, 1, 6) + "t.example"),
        (TXT, |rng| "tag.".to_owned() + &random(rng, HEX, 18)),
        (A, |rng| "tag.".to_owned() + &labels(rng, 2, 60) + "ab"),
        (TXT, |rng| labels(rng, 2, 60) + &wordy(rng) + ".com"),
    ];
    tunnels.into_iter().for_each(|tunnel| assert_eq!(asked(tunnel), ["dns_tunnel"]));
    let polls =
        fired(300, |run, rng| send(run, DnsQuery, 0, TXT, &(labels(rng, 1, 8) + "t.example")));
    assert_eq!(polls, ["dns_tunnel"]);
    for (query_type, tag) in [(A, ""), (TXT, ""), (A, "tag."), (TXT, "_a.")] {
        let name = |rng: &mut Rng| tag.to_owned() + &labels(rng, 4, 12) + "t.example";
        assert_eq!(
            fired(300, |run, rng| send(run, DnsQuery, 0, query_type, &name(rng))),
            ["dns_tunnel"]
        );
    }
    let in_turn = |rng: &mut Rng| format!("{}t{}.example", labels(rng, 2, 50), rng.u8(..10));
    assert_eq!(fired(200, |run, rng| send(run, DnsQuery, 0, A, &in_turn(rng))), ["dns_tunnel"]);
    let list =
        fired(900, |run, rng| send(run, DnsQuery, 0, TXT, &(wordy(rng) + ".com.dbl.t.example")));
    assert_eq!(list, NOTHING);
    let others: [(u64, Name); 7] = [
        (A, |rng| labels(rng, 1, 52) + "_file.hbl.lists.example"),
        (A, |rng| labels(rng, 1, 40) + "hashes.example"),
        (TXT, |rng| labels(rng, 32, 1) + "origin6.asn.a-long-list-name.example"),
        (TXT, |rng| labels(rng, 1, 32) + "_domainkey." + &wordy(rng) + ".com"),
        (MX, |rng| wordy(rng) + "-and-sons.com"),
        (A, |rng| wordy(rng) + ".cdn.example"),
        (A, |rng| random(rng, HEX, 32) + "-measures-the-nearest-cache.edge.cdn.example"),
    ];
    others.into_iter().for_each(|other| assert_eq!(asked(other), NOTHING));
}

#[test]
fn unanswered_random_names_are_a_flood_whoever_shares_them() {
    let shared = |bots: u32, count| {
        fired(count, |run, rng| {
            let name = random(rng, LETTERS, 12) + ".victim.com";
            let fields = [("name", name.as_bytes()), ("registered_domain", b"victim.com")];
            let query = event(DnsQuery, host(1000 + rng.u32(..bots)), host(100), 53);
            run.send(with_fields(query, &fields.map(|(name, text)| (name, Value::Text(text)))));
        })
    };
    assert_eq!(shared(1, 500), ["domain_flood"]);
    assert_eq!(shared(50, 2500), ["domain_flood"]);
    // Browsers that each try a few names under their provider's search suffix.
    assert_eq!(shared(3000, 9000), NOTHING);
}

#[test]
fn bots_gain_nothing_by_spreading_their_names_over_resolvers() {
    let spread = |bots: u32, kinds: &[EventKind]| {
        fired(2500, |run, rng| {
            let name = random(rng, LETTERS, 12) + ".victim.com";
            let fields = [("name", name.as_bytes()), ("registered_domain", b"victim.com")];
            let (bot, resolver) = (host(1000 + rng.u32(..bots)), host(100 + rng.u32(..16)));
            kinds
                .iter()
                .for_each(|&kind| run.send(with_texts(event(kind, bot, resolver, 53), &fields)));
        })
    };
    assert_eq!(spread(50, &[DnsQuery]), ["domain_flood"]);
    assert_eq!(spread(50, &[DnsQuery, DnsAnswered]), NOTHING);
    assert_eq!(spread(800, &[DnsQuery]), NOTHING);
}

#[test]
fn random_names_are_no_flood_if_they_are_answered_or_few_among_others() {
    let among = |kind, others| {
        fired(2000, |run, rng| {
            send(run, DnsQuery, 0, A, &(random(rng, LETTERS, 12) + ".cdn.com"));
            (0..others).for_each(|_| send(run, kind, 0, A, "www.shop.com"));
        })
    };
    assert_eq!(among(DnsAnswered, 1), NOTHING);
    assert_eq!(among(DnsQuery, 5), NOTHING);
}

#[test]
fn a_short_session_of_a_tunnel_is_named_by_its_few_long_names() {
    let nth = &mut 0;
    let named = fired(80, |run, rng| {
        *nth += 1;
        let labels = if *nth % 4 == 0 { vec![50; 3] } else { vec![10] };
        let data = Vec::from_iter(labels.into_iter().map(|len| random(rng, LETTERS, len)));
        send(run, DnsQuery, 0, TXT, &(data.join(".") + ".t.example"));
    });
    assert_eq!(named, ["dns_tunnel"]);
}

/// Whether it is a flood to ask for so many names, `gap` apart, if each is answered after `delay`.
fn is_flood(port: u16, (count, gap): (u64, Time), delay: Option<Time>) -> bool {
    let (mut run, rng) = (Run::new("", &[]), &mut Rng::with_seed(1));
    let outcome = delay.map_or((SECOND, ContactMissed), |delay| (delay, DnsAnswered));
    let steps =
        (0..count).flat_map(|nth| [(nth * gap, DnsQuery), (nth * gap + outcome.0, outcome.1)]);
    let mut steps = Vec::from_iter(steps);
    steps.sort_by_key(|step| step.0);
    let mut waiting = VecDeque::new();
    for (time, kind) in steps {
        let mut name = random(rng, LETTERS, 10) + ".victim.com";
        match kind {
            DnsQuery => waiting.push_back(name.clone()),
            _ => name = waiting.pop_front().unwrap(),
        }
        let mut step = event(kind, host(1), host(100), port);
        (step.endpoints.proto, run.now) = (proto::UDP, START + time);
        run.send(with_texts(
            step,
            &[("name", name.as_bytes()), ("registered_domain", b"victim.com")],
        ));
    }
    run.raised() == ["domain_flood victim.com"]
}

#[test]
fn queries_that_are_on_their_way_are_no_flood() {
    for (pace, delay) in
        [((900, MS / 100), 30 * MS), ((9000, MS), 30 * MS), ((2000, 5 * MS), 900 * MS)]
    {
        assert!(!is_flood(53, pace, Some(delay)) && is_flood(53, pace, None), "{pace:?}");
    }
    // Its answers are not read.
    assert!(!is_flood(5300, (900, 20 * MS), None));
}

#[test]
fn a_floods_names_count_though_some_pass_for_words() {
    assert!(is_flood(53, (240, SECOND / 10), None) && !is_flood(53, (199, SECOND / 10), None));
}

#[test]
fn an_answer_amid_a_burst_only_puts_off_the_verdict() {
    let named = |answers| {
        let (mut run, rng) = (Run::new("", &[]), &mut Rng::with_seed(1));
        let names = Vec::from_iter((0..300).map(|_| random(rng, "bcdfg", 10) + ".victim.com"));
        for name in &names {
            send(&mut run, DnsQuery, 0, A, name);
            run.now += SECOND / 1000;
        }
        names[..answers].iter().for_each(|name| send(&mut run, DnsAnswered, 0, A, name));
        // Neither this name nor the silence after it hides the flood.
        send(&mut run, DnsQuery, 0, A, "bcdfgbcdfg.decoy.com");
        run.wait(SECOND);
        run.raised() == ["domain_flood victim.com"]
    };
    assert!(named(1) && !named(280));
}

#[test]
fn names_that_are_answered_late_or_nearly_all_are_no_flood() {
    for (bursts, size, delay, lost_every, ports) in
        [(8, 100, 1500 * MS, 1000, 100), (8, 100, 1500 * MS, 1000, 1), (1, 5000, 50 * MS, 10, 5000)]
    {
        let (mut run, rng) = (Run::new("", &[]), &mut Rng::with_seed(1));
        let times =
            (0..bursts * size).map(|nth| (nth / size * 5 * SECOND + nth % size * MS / 10, nth));
        let answers = times.clone().filter(|(_, nth)| nth % lost_every != 0);
        let mut steps = Vec::from_iter(times.map(|(time, nth)| (time, DnsQuery, nth)));
        steps.extend(answers.map(|(time, nth)| (time + delay, DnsAnswered, nth)));
        steps.sort_by_key(|step| step.0);
        let mut names = HashMap::new();
        for (time, kind, nth) in steps {
            let name = names.entry(nth).or_insert(random(rng, "bcdfg", 10) + ".shop.com");
            let mut step = event(kind, host(1), host(100), 53);
            (step.endpoints.client_port, run.now) = ((nth % ports) as u16, START + time);
            run.send(with_texts(
                step,
                &[("name", name.as_bytes()), ("registered_domain", b"shop.com")],
            ));
        }
        run.wait(SECOND);
        assert_eq!(run.raised(), NOTHING, "{bursts} {ports}");
    }
}

#[test]
fn a_few_lost_names_do_not_bring_the_answered_ones_with_them() {
    let (mut run, rng) = (Run::new("", &[]), &mut Rng::with_seed(1));
    for (letters, queries, answers) in
        [(LETTERS, 100, 100); 8].into_iter().chain([("bcdfg", 20, 0); 2])
    {
        let names = Vec::from_iter((0..queries).map(|_| random(rng, letters, 10) + ".shop.com"));
        names.iter().for_each(|name| send(&mut run, DnsQuery, 0, A, name));
        names[..answers].iter().for_each(|name| send(&mut run, DnsAnswered, 0, A, name));
        run.wait(5 * SECOND);
    }
    assert_eq!(run.raised(), NOTHING);
}

/// The alerts for random names from one socket: each query's millisecond, its domain, and its answer's millisecond.
fn raised_by(queries: impl Iterator<Item = (u64, &'static str, Option<u64>)>) -> Vec<String> {
    let (mut run, rng, mut steps) = (Run::new("", &[]), &mut Rng::with_seed(1), Vec::new());
    for (asked, domain, answered) in queries {
        let name = format!("{}.{domain}", random(rng, "bcdfghjklm", 10));
        steps.push((asked, DnsQuery, name.clone()));
        steps.extend(answered.map(|time| (time, DnsAnswered, name)));
    }
    steps.sort_by_key(|step| step.0);
    for (time, kind, name) in steps {
        run.now = START + time * SECOND / 1000;
        send(&mut run, kind, 0, A, &name);
    }
    run.wait(SECOND);
    run.raised()
}

#[test]
fn answers_cannot_be_saved_up_for_a_flood() {
    for domain in ["own.com", "victim.com"] {
        let answered = (0..2000).map(|nth| (nth / 10, domain, Some(nth / 10 + 50)));
        let lost = (0..300).map(|nth| (300 + nth, "victim.com", None));
        assert_eq!(raised_by(answered.chain(lost)), ["domain_flood victim.com"], "{domain}");
    }
}

#[test]
fn an_answer_that_is_stamped_before_its_query_counts() {
    let lost = (0..12).map(|nth| (nth, "dead.com", None));
    let early = (0..500).map(|nth| (2000 + nth / 10, "shop.com", Some(1900 + nth / 10)));
    assert_eq!(raised_by(lost.chain(early)), NOTHING);
}

#[test]
fn one_socket_blames_only_the_domain_that_loses_names() {
    for apart in [0, 1] {
        let by_turns = (0..500).map(|nth| nth * 10).flat_map(|time| {
            [(time, "shop.com", Some(time + 5)), (time + apart, "victim.com", None)]
        });
        assert_eq!(raised_by(by_turns), ["domain_flood victim.com"], "{apart}");
    }
}

#[test]
fn an_answer_takes_back_once() {
    let (mut run, rng) = (Run::new("", &[]), &mut Rng::with_seed(1));
    let cover = "bcdfgbcdfg.victim.com";
    for nth in 0..600 {
        send(&mut run, DnsQuery, 0, A, &(random(rng, "bcdfghjklm", 10) + ".victim.com"));
        (0..4).for_each(|_| send(&mut run, DnsQuery, 0, A, cover));
        if nth % 50 == 0 {
            send(&mut run, DnsAnswered, 0, A, cover);
        }
        run.wait(SECOND / 100);
    }
    assert_eq!(run.raised(), ["domain_flood victim.com"]);
}

/// The alerts for 400 clients that each lose 12% of their names.
fn raised_by_lossy_clients(burst: u32) -> Vec<String> {
    let (mut run, rng) = (Run::new("", &[]), &mut Rng::with_seed(1));
    for turn in 0..60_000 / burst {
        let names = (0..burst).map(|_| random(rng, "bcdfghjklm", 10) + ".shop.com");
        let names = Vec::from_iter(names);
        let queries = names.iter().map(|name| (DnsQuery, name));
        let answers = names.iter().filter(|_| rng.u8(..100) >= 12).map(|it| (DnsAnswered, it));
        for (kind, name) in queries.chain(answers) {
            let step = event(kind, host(1000 + turn % 400), host(100), 53);
            let fields = [("name", name.as_bytes()), ("registered_domain", b"shop.com")];
            run.send(with_texts(step, &fields));
        }
        run.wait(u64::from(burst) * SECOND / 1000);
    }
    run.raised()
}

#[test]
fn the_few_losses_of_many_clients_do_not_add_up() {
    assert_eq!(raised_by_lossy_clients(1), NOTHING);
}

#[test]
fn nor_do_the_last_losses_of_their_bursts() {
    assert_eq!(raised_by_lossy_clients(30), NOTHING, "their last losses add up");
}

#[test]
fn many_slow_answers_are_no_flood() {
    for (names, apart, delay) in [(600, 6, 2500), (6000, 1, 4500), (3000, 20, 1500), (900, 1, 1500)]
    {
        let slow = (0..names).map(|nth| (nth * apart, "shop.com", Some(nth * apart + delay)));
        assert_eq!(raised_by(slow), NOTHING, "{names} {delay}");
    }
}

#[test]
fn a_few_slow_answers_hide_no_flood() {
    let answer = |nth| (nth % 20 == 0).then_some(nth * 6 + 2500);
    for names in [600, 2000] {
        let flood = (0..names).map(|nth| (nth * 6, "victim.com", answer(nth)));
        assert_eq!(raised_by(flood), ["domain_flood victim.com"], "{names}");
    }
}

#[test]
fn nor_does_an_answer_to_its_last_name() {
    let flood = (0..300).map(|nth| (nth, "victim.com", (nth == 299).then_some(300)));
    assert_eq!(raised_by(flood), ["domain_flood victim.com"]);
}

#[test]
#[should_panic(expected = "a slow domain is named")]
fn known_issue_a_burst_that_ends_long_before_its_first_answer_passes_for_a_flood() {
    let slow = (0..300).map(|nth| (nth, "shop.com", Some(nth + 2500)));
    assert_eq!(raised_by(slow), NOTHING, "a slow domain is named");
}

#[test]
fn names_that_a_snap_length_cuts_are_judged_as_whole_ones_are() {
    const SHOWN: usize = 73;
    let cut = |label: fn(&mut Rng) -> String| {
        fired(200, |run, rng| {
            let name = label(rng) + ".cluster-read-only.ap-southeast-2.databases.example.net";
            let fields = [
                ("name", Value::Text(&name.as_bytes()[..SHOWN])),
                ("cut_bytes", Value::Number((name.len() - SHOWN + 5) as u64)),
            ];
            run.send(with_fields(event(DnsQuery, host(1), host(100), 53), &fields));
        })
    };
    assert_eq!(cut(|rng| wordy(rng) + "-database-replica-of-the-region"), NOTHING);
    assert_eq!(cut(|rng| random(rng, LETTERS, 60)), ["dns_tunnel"]);
}
