use std::collections::BTreeMap;
use std::net::IpAddr;

use fastrand::Rng;
use seine_model::{Alert, Endpoints, Hosts, Label, Way};

use super::*;
use crate::group::background::LentJob;
use crate::message::alert_log::sample_alert as alert;
use crate::message::backup::BackupPart;
use crate::message::search::{Filter, Subject};

struct Log {
    machine: AlertLog,
    entries: Vec<Bytes>,
    alerts: Vec<Alert>,
}

impl Log {
    fn new(retain: Option<u64>) -> Self {
        let machine = AlertLog { retain, ..AlertLog::new(&Shape::smallest()) };
        Self { machine, entries: Vec::new(), alerts: Vec::new() }
    }

    /// The entry begins with this many alerts that the log already has. Some are stored
    /// as an earlier release would have.
    fn append(&mut self, repeated: usize, new: impl IntoIterator<Item = Alert>) {
        let offset = self.alerts.len().saturating_sub(repeated);
        self.alerts.extend(new);
        let append =
            Append { offset: offset as u64, saved_at: 0, alerts: self.alerts[offset..].to_vec() };
        let mut entry = pack(&append).to_vec();
        if self.entries.len() % 5 == 4 {
            entry[0] = 2;
        }
        self.entries.push(entry.into());
        self.machine.apply(self.entries.len() as u64 - 1, append, Bytes::new()).unwrap();
        self.machine.index.work(&(Box::new(|_, job: LentJob| job()) as Background)).unwrap();
    }

    /// The offsets and the counts that it finds, and how many entries it reads.
    fn search(&self, mut search: Search) -> (Vec<u64>, BTreeMap<String, u64>, usize) {
        let (mut offsets, mut counts, mut reads) = (Vec::new(), BTreeMap::new(), 0);
        while !search.offsets.is_empty() {
            let mut entry = |index| {
                reads += 1;
                Ok(self.entries[index as usize].clone())
            };
            let (page, _) = self.machine.step(&search, &mut entry).unwrap();
            offsets.extend(page.alerts.iter().map(|saved| saved.offset));
            page.counts.into_iter().for_each(|(rule, n)| *counts.entry(rule).or_default() += n);
            search.offsets = page.rest;
        }
        (offsets, counts, reads)
    }
}

fn naming(subject: &str) -> Filter {
    Filter { subject: subject.parse().unwrap(), ..Filter::default() }
}

fn all(filter: Filter) -> Search {
    Search { filter, ..Search::all_from(0) }
}

#[test]
fn an_alert_is_found_by_whatever_it_names_as_a_person_types_it() {
    let evidence = [
        ("pairs", "10.0.0.12 2001:db8:5::7"),
        ("users", r"CORP\x5calice m\xc3\xbcller J\xf6rg HQ\x5cxaddy bob@mail.example 1001"),
        ("names", "a.b.Tunnel.test"),
        ("last_user", r"ann\xe3\x80\x80lee\x09may"),
        ("count", "25"),
        ("summary", "tried 25 servers"),
    ];
    let mut log = Log::new(None);
    log.append(0, vec![alert("sweep", "203.0.113.7", "100.64.8.0/22 23", &evidence); 2_048]);
    let found = |subject: &str| log.search(all(naming(subject))).0.len();
    let named = r"203.0.113.7 198.51.100.1 198.51.100.1:2 10.0.0.12 10.0.0.8/29 10.0.0.13/30
        0.0.0.0/0 ::/0 100.64.0.0/10 100.64.8.0/22 100.64.9.0/24 100.64.11.255 23 sweep
        2001:DB8:5:0::7 [2001:db8:5::7]:53 2001:db8::/32 ::ffff:10.0.0.12
        CORP\alice corp\ALICE alice CORP\x5calice müller MÜLLER m\xc3\xbcller jörg HQ\xaddy
        bob bob@mail.example @mail.example 1001
        a.b.tunnel.test tunnel.test TUNNEL.test. *.tunnel.test .test";
    for word in named.split_whitespace().chain([
        "203.0.113.7 23",
        " alice  10.0.0.0/8 ",
        "ann\u{3000}lee\tmay",
    ]) {
        assert_eq!(found(word), 2_048, "{word}");
    }
    let others = r"10.0.0.1 10.0.0.120 10.0.0.0/29 100.64.12.0 100.64.7.0/24 2001:db8:5::70 12 2
        2001:db8:4::/48 lice CORP OTHER\alice muller unnel.test a.b 25 servers";
    for word in others.split_whitespace().chain(["203.0.113.7 24"]) {
        assert_eq!(found(word), 0, "{word}");
    }
}

#[test]
fn an_address_with_a_port_finds_only_that_subscriber() {
    let mut log = Log::new(None);
    let from = |port, subject, evidence: &[_]| {
        let mut alert = alert("scan", "192.0.2.50", subject, evidence);
        alert.endpoints.client_port = port;
        alert
    };
    log.append(0, [from(20_555, "192.0.2.50 23", &[]), from(4_100, "192.0.2.50 23", &[])]);
    log.append(0, [from(20_480, "192.0.2.50:20480-20991", &[("@client_ports", "20480-20991")])]);
    log.append(0, [from(4_100, "192.0.2.50:4096-4607", &[("@client_ports", "4096-4607")])]);
    log.append(0, [alert("outbreak", "10.0.0.1", "all", &[("clients", "192.0.2.50:20480-20991")])]);
    let found = |filter| log.search(all(filter)).0;
    assert_eq!(found(naming("192.0.2.50:20555")), [0, 2, 4]);
    assert_eq!(found(naming("192.0.2.50")), [0, 1, 2, 3, 4]);
    assert_eq!(
        found(Filter { client: Hosts::read("192.0.2.50:20555"), ..Filter::default() }),
        [0, 2]
    );
    assert_eq!(found(Filter { port: "4607".parse().ok(), ..Filter::default() }), [3]);
}

#[test]
fn the_index_changes_no_answer_about_a_flow() {
    let (rng, mut log) = (&mut Rng::with_seed(1), Log::new(None));
    let host = |rng: &mut Rng| format!("10.0.{}.{}", rng.u8(..8), rng.u8(..));
    let random = |_| {
        let mut alert = alert("scan", &host(rng), "", &[]);
        let (block, server) = (rng.u16(2..128) * 512, host(rng).parse::<IpAddr>().unwrap().into());
        alert.endpoints = Endpoints {
            server,
            client_port: block + 7,
            server_port: rng.u16(..),
            ..alert.endpoints
        };
        alert.add_label(Label::Direction, Way::ALL.get(rng.usize(..5)).map(|way| way.name()));
        alert.add_label(Label::ClientPorts, rng.bool().then(|| format!("{block}-{}", block + 511)));
        alert
    };
    log.append(0, (0..5_000).map(random));
    let fruitful = (0..400).filter(|_| {
        let mut hosts = || Hosts::read(&format!("{}/{}", host(rng), rng.u8(22..60)));
        let filter = Filter {
            client: hosts(),
            server: hosts(),
            port: rng.u32(..100_000).to_string().parse().ok(),
            direction: Way::ALL.get(rng.usize(..8)).copied(),
            ..Filter::default()
        };
        let expected =
            Vec::from_iter((0..5_000).filter(|at| filter.passes(&log.alerts[*at as usize])));
        assert_eq!(log.search(all(filter.clone())).0, expected, "{filter:?}");
        let counts = log.search(Search { want: Want::Counts, ..all(filter) }).1;
        assert_eq!(counts.values().sum::<u64>(), expected.len() as u64);
        !expected.is_empty()
    });
    assert!(fruitful.count() > 200);
}

#[test]
fn a_search_that_could_only_find_nothing_is_refused() {
    let wrong = "10.0.0 10.0.0. 10.0.0.* 10.0.0.256 10.0.0.0/33 10.0.0/24 10.0.0.1-10.0.0.9 \
        10.0.0.1,10.0.0.2 010.0.0.1 2001:db8 2001:db8::/129 2001:db8:::1";
    for subject in wrong.split(' ').chain(["", " ", "a b c d e f g h i"]) {
        assert!(subject.parse::<Subject>().is_err(), "{subject}");
    }
}

fn random_word(rng: &mut Rng) -> String {
    let (a, b) = (rng.u8(..), rng.u8(..40));
    match rng.u8(..200) {
        0 => format!("10.{b}.{a}.0/{}", rng.u8(17..=26)),
        1..80 => format!("10.{b}.{a}.{}", rng.u8(..2)),
        80..120 => format!("2001:db8:{a:x}::{b:x}"),
        120..160 => format!(r"R{b}\x5cuser{a}"),
        _ => format!("h{b}.d{a}.test"),
    }
}

#[test]
fn the_index_changes_no_answer() {
    let rng = &mut Rng::with_seed(1);
    for retain in [None, Some(5_000)] {
        let mut log = Log::new(retain);
        while log.alerts.len() < 9_000 {
            let (now, size) = (log.alerts.len() as u64, [1, 9, 200, 900, 2_048][rng.usize(..5)]);
            let repeated = rng.usize(..3);
            let new = (0..size).map(|_| {
                let [subject, evidence] = [random_word(rng), random_word(rng)];
                let rule = ["a", "b", "c"][rng.usize(..3)];
                let alert = alert(rule, "192.0.2.1", &subject, &[("seen", &evidence)]);
                Alert { time: now + rng.u64(..900), severity: rng.u8(1..4), ..alert }
            });
            log.append(repeated, new);
        }
        let (kept, mut fruitful) = (log.machine.kept(), 0);
        assert_eq!(kept.start > 0, retain.is_some());
        for _ in 0..500 {
            let mut place = || (rng.u8(..3) == 0).then(|| rng.u64(..10_000));
            let (since, until) = (place(), place());
            let offsets = place().unwrap_or(0)..place().unwrap_or(u64::MAX);
            let filter = Filter {
                rules: rng.bool().then(|| "b".into()).into_iter().collect(),
                severity: rng.bool().then_some(2),
                since,
                until,
                ..match rng.u8(..5) {
                    0 => Filter::default(),
                    1 => naming(&format!("10.{}.0.0/{}", rng.u8(..40), rng.u8(14..24))),
                    _ => naming(&random_word(rng)),
                }
            };
            let passes = |offset: &u64| filter.passes(&log.alerts[*offset as usize]);
            let mut expected: Vec<_> = overlap(&offsets, &kept).filter(passes).collect();
            let mut counts = BTreeMap::new();
            for offset in &expected {
                *counts.entry(log.alerts[*offset as usize].rule.clone()).or_default() += 1;
            }
            fruitful += usize::from(!expected.is_empty());
            let run =
                |want| log.search(Search { offsets: offsets.clone(), want, ..all(filter.clone()) });
            assert_eq!(run(Want::OldestFirst).0, expected, "{filter:?}");
            expected.reverse();
            assert_eq!(run(Want::NewestFirst).0, expected, "{filter:?}");
            assert_eq!(run(Want::Counts).1, counts, "{filter:?}");
        }
        assert!(fruitful > 80, "{fruitful}");
    }
}

#[test]
fn a_search_reads_only_the_entries_that_hold_what_it_wants() {
    let mut log = Log::new(None);
    for entry in 0..40 {
        let alerts = (0..512).map(|nth| match nth % 2 {
            0 => alert("scan", &format!("10.{entry}.{}.1", nth / 4), "victim", &[]),
            _ => alert("guess", "192.0.2.1", &format!("user{entry}"), &[]),
        });
        log.append(0, alerts.map(|alert| Alert { time: entry, ..alert }));
    }
    let reads = |filter| log.search(all(filter)).2;
    assert_eq!(
        ["10.7.3.1", "user7", "10.8.0.0/15", "10.7.3.2"].map(naming).map(reads),
        [1, 1, 2, 0]
    );
    assert_eq!(reads(Filter { since: Some(36), ..Filter::default() }), 4);
    assert_eq!(reads(Filter { rules: vec!["guess".into()], ..naming("victim") }), 0);
    assert_eq!(log.search(Search { want: Want::Counts, ..Search::all_from(0) }).2, 0);
}

#[test]
fn pages_of_large_alerts_end_at_their_size_and_leave_none_out() {
    let mut log = Log::new(None);
    log.machine.page_bytes = 10_000;
    let large = alert("scan", "10.0.0.1", "a", &[("seen", &"x".repeat(1_000))]);
    (0..3).for_each(|_| log.append(0, vec![large.clone(); 50]));
    for want in [Want::OldestFirst, Want::NewestFirst] {
        let search = Search { want, ..Search::all_from(0) };
        let entry = &mut |index| Ok(log.entries[index as usize].clone());
        assert_eq!(log.machine.step(&search, entry).unwrap().0.alerts.len(), 10);
        let mut offsets = log.search(search).0;
        if want == Want::NewestFirst {
            offsets.reverse();
        }
        assert_eq!(offsets, Vec::from_iter(0..150));
    }
}

#[test]
fn a_key_is_its_rule_subject_zone_and_window_and_nothing_else() {
    let (mut log, saved) = (Log::new(None), alert("scan", "10.0.0.1", "a", &[]));
    log.append(0, [saved.clone()]);
    let is_new = |change: fn(&mut Alert)| {
        let mut offered = saved.clone();
        change(&mut offered);
        !log.machine.new_among(&[offered]).is_empty()
    };
    assert!(is_new(|it| it.rule.push('s')) && is_new(|it| it.subject.push('s')));
    assert!(is_new(|it| it.endpoints.zone = 1) && is_new(|it| it.window_start_s = 60));
    assert!(!is_new(|it| (it.time, it.revision, it.endpoints.client_port) = (9, 9, 9)));
}

#[test]
fn what_retention_has_dropped_is_not_taken_again_even_after_a_restart() {
    let nth = |nth: u64| {
        let time = nth / 150;
        Alert { time, window_start_s: time, ..alert("scan", "10.0.0.1", &nth.to_string(), &[]) }
    };
    let mut log = Log::new(Some(50));
    for first in (0..9_000).step_by(100) {
        log.append(0, (first..first + 100).map(nth));
        let (kept, mut restarted) = (log.machine.kept(), Log::new(Some(50)).machine);
        assert!(kept.end - kept.start <= 300);
        restarted.restore(pack(&kept.start)).unwrap();
        restarted.push(0, 0, log.alerts[kept.start as usize..].to_vec());
        let offered = Vec::from_iter((kept.end.saturating_sub(900)..=kept.end).map(nth));
        for machine in [&log.machine, &restarted] {
            assert_eq!(machine.new_among(&offered), [&nth(kept.end)]);
        }
    }
    assert!(!log.machine.keys.has(log.machine.keys.of(&nth(0))));
}

#[test]
fn an_instant_that_a_snapshot_has_cut_in_two_is_not_saved_again() {
    let at = |time, subject| Alert { time, ..alert("scan", "192.0.2.1", subject, &[]) };
    let mut log = AlertLog::new(&Shape::smallest());
    log.push(1, 0, vec![at(5, "dropped")]);
    log.restore(log.snapshot()).unwrap();
    log.push(2, 0, vec![at(5, "kept")]);
    log.push(3, 0, vec![at(6, "later")]);
    assert_eq!(log.new_among(&[at(5, "dropped"), at(6, "new")]), [&at(6, "new")]);
}

fn annotate(log: &mut AlertLog, annotation: Annotation) {
    log.apply(0, Append::default(), put_marked(&annotation, Vec::new())).unwrap();
}

fn scan_at(time: u64) -> Alert {
    Alert { time, window_start_s: time, ..alert("scan", "192.0.2.1", "192.0.2.1", &[]) }
}

#[test]
fn the_retention_comes_with_the_log_and_its_snapshots() {
    let (mut log, mut reopened) = (Log::new(None), Log::new(None).machine);
    (0..10).for_each(|time| log.append(0, [scan_at(time)]));
    annotate(&mut log.machine, Annotation::Retain(Retention(Some(3))));
    reopened.restore(log.machine.snapshot()).unwrap();
    assert_eq!((log.machine.kept(), reopened.retain), (7..10, Some(3)));
}

#[test]
fn the_log_of_an_earlier_restore_takes_older_alerts() {
    let (mut old, mut new) = (Log::new(Some(2)), Log::new(Some(2)).machine);
    (10..15).for_each(|nth| old.append(0, [scan_at(10 * nth)]));
    annotate(&mut new, Annotation::Restored(BackupPart::Start { offset: 3 }));
    new.push(1, 0, old.alerts[3..].to_vec());
    let pieces = old
        .machine
        .incidents
        .pieces(1)
        .map(|it| BackupPart::Incidents(put_marked(&it, Vec::new())));
    pieces
        .chain([BackupPart::ReopeningEnd { time: 200 }])
        .for_each(|it| annotate(&mut new, Annotation::Restored(it)));
    assert_eq!(new.new_among(&[5, 105, 130, 140].map(scan_at)), [5, 105].map(scan_at).each_ref());
    for time in 5..9 {
        let append = Append { offset: new.len, saved_at: 0, alerts: vec![scan_at(time)] };
        new.apply(time, append, Bytes::new()).unwrap();
        assert_eq!(new.new_among(&[5, time + 1].map(scan_at)), [&scan_at(time + 1)]);
    }
    assert_eq!(new.kept(), 7..9);
}

#[test]
fn a_restored_log_knows_each_dropped_alert_of_an_open_window_also_after_another_restore() {
    let scan_at =
        |time| Alert { subject: format!("192.0.2.1 {time}"), window_start_s: 0, ..scan_at(time) };
    let mut log = Log::new(Some(2));
    (1..9_000).for_each(|nth| log.append(0, [scan_at(10 * nth)]));
    for _ in 0..2 {
        let mut new = Log::new(Some(2)).machine;
        annotate(&mut new, Annotation::Restored(BackupPart::Start { offset: 8_997 }));
        new.push(1, 0, log.alerts[8_997..].to_vec());
        let pieces = log.machine.incidents.pieces(10_000);
        let pieces = pieces.map(|it| BackupPart::Incidents(put_marked(&it, Vec::new())));
        for part in pieces.chain([BackupPart::End { time: 90_000 }]) {
            annotate(&mut new, Annotation::Restored(part));
        }
        log.machine.restore(new.snapshot()).unwrap();
        assert_eq!(log.machine.new_among(&log.alerts).len(), 0);
        assert_eq!(log.machine.new_among(&[15, 45_005].map(scan_at)).len(), 2);
    }
}

/// The samples are the two pieces of a backup that a cluster of format 6 wrote.
#[test]
fn incidents_of_format_6_keep_their_attempts_marks_silences_and_proofs() {
    let head = include_bytes!("../tests/samples/incidents-format-6-0");
    let records = include_bytes!("../tests/samples/incidents-format-6-1");
    let [mut restored, mut reopened] = [(); 2].map(|()| Log::new(None).machine);
    for piece in [&head[..], records] {
        annotate(&mut restored, Annotation::Restored(BackupPart::Incidents(piece.into())));
    }
    assert_eq!(restored.incidents.silences(0)[0].scope.names(), [Some("port_scan"), None]);
    // The lengths of both streams, the view with its mark, and no restore.
    reopened.restore([&[6, 4, 6, 0, records[0]], &records[2..], &[0; 4]].concat().into()).unwrap();
    for AlertLog { incidents: view, .. } in [restored, reopened] {
        let listed = view.list(&Default::default(), Default::default(), []).incidents;
        let shown = Vec::from_iter(listed.iter().map(|it| (it.attempts, it.handled, it.returned)));
        assert_eq!(shown, [(150, true, false), (30, false, false), (130, false, true)]);
        let mut blocked =
            seine_incidents::BlockListing::new(&view, (1, 0), Default::default(), None);
        while blocked.step(&view) {}
        let blocked = Vec::from_iter(blocked.found.iter().map(|it| it.address.to_string()));
        assert_eq!(blocked, ["203.0.113.7", "203.0.113.8"]);
    }
}
