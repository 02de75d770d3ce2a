//! Files that are damaged, missing, or of another version.

use seine_history::{Cause, Count, Ending, Gap, NameKind, Outcome, Packer};
use seine_model::{Addr, Endpoints, Hosts};

use super::*;
use crate::log::LOG;
use crate::names::FLOWS;

fn three_files() -> (Site, Vec<Delivery>) {
    let (site, deliveries) = (Site::new(), minutes(0, 0..3));
    save_each(&mut site.archiver(), &deliveries);
    (site, deliveries)
}

#[test]
fn no_changed_byte_or_cut_gives_a_wrong_answer_or_costs_another_file() {
    let (site, deliveries) = three_files();
    let (key, all) = (&site.keys(FLOWS)[1], lines(&deliveries));
    let (sound, others) =
        (fs::read(site.path(key)).unwrap(), lines([&deliveries[0], &deliveries[2]]));
    let peer = Some(Hosts::at(deliveries[1].records.iter().next().unwrap().ends.server, None));
    let of_peer = site.search(Filter { peer, ..Filter::default() }).0;
    let changed =
        |at: usize| Vec::from_iter((0..).zip(&sound).map(|(nth, it)| it ^ u8::from(nth == at)));
    let cuts = (0..sound.len()).step_by(97).map(|length| sound[..length].to_vec());
    let mut named = 0;
    for bytes in (0..sound.len()).step_by(7).map(changed).chain(cuts) {
        fs::write(site.path(key), bytes).unwrap();
        let (found, covered) = site.all();
        if let [unread, ..] = &covered.unread[..] {
            assert!(unread.why.contains(key) && covered.share() < 1.0, "{covered}");
            assert!(
                others.iter().all(|it| found.contains(it))
                    && found.iter().all(|it| all.contains(it))
            );
            named += 1;
        } else {
            assert_eq!(found, all);
        }
        let (found, covered) = site.search(Filter { peer, ..Filter::default() });
        assert!(found == of_peer || !covered.unread.is_empty());
    }
    assert!(named > sound.len() / 8);
}

#[test]
fn a_deleted_file_is_named_and_a_damaged_one_is_not_merged_away() {
    for nth in 0..3 {
        let (site, mut deliveries) = three_files();
        fs::remove_file(site.path(&site.keys(FLOWS)[nth])).unwrap();
        deliveries.remove(nth);
        site.wait(2 * HOUR);
        site.archiver().tidy(WEEK).unwrap();
        let (found, covered) = site.all();
        assert_eq!(found, lines(&deliveries));
        assert!(
            covered.to_string().contains(&format!("numbers {nth:010} to {nth:010}")),
            "{covered}"
        );
    }
    let (site, deliveries) = three_files();
    let (key, mut archive) = (&site.keys(FLOWS)[0], site.archiver());
    fs::write(site.path(key), "PAR1").unwrap();
    site.wait(2 * HOUR);
    assert_eq!([(); 2].map(|()| archive.tidy(WEEK).unwrap().files), [3, 2]);
    let (found, covered) = site.all();
    assert!(found == lines(&deliveries[1..]) && covered.unread[0].why.contains(key));
}

#[test]
fn a_damaged_or_lost_log_is_made_up_from_the_files() {
    let damages: [fn(&Site); 2] = [
        |site| fs::write(site.path(site.entries().last().unwrap()), "").unwrap(),
        |site| fs::remove_dir_all(site.path(LOG)).unwrap(),
    ];
    for damage in damages {
        let (site, deliveries) = three_files();
        damage(&site);
        assert_eq!(site.all().0, lines(&deliveries));
        site.archiver().save(ONE_SHARD, &minutes(0, 1..5)).unwrap();
        let (found, covered) = site.all();
        assert_eq!((found, covered.share()), (lines(&minutes(0, 0..5)), 1.0));
    }
}

#[test]
fn lost_entries_cost_no_record_even_after_later_merges() {
    for (lost, restarts) in (1..8).flat_map(|lost| [(lost, false), (lost, true)]) {
        let site = Site::new();
        let mut archive = site.archiver();
        let merge = |archive: &mut Archive| {
            site.wait(2 * HOUR);
            [(); 3].map(|()| archive.tidy(WEEK).unwrap().files)[2]
        };
        save_each(&mut archive, &minutes(0, 0..4));
        merge(&mut archive);
        save_each(&mut archive, &minutes(0, 4..7));
        site.entries()
            .iter()
            .rev()
            .take(lost)
            .for_each(|it| fs::remove_file(site.path(it)).unwrap());
        assert_eq!(site.all().0, lines(&minutes(0, 0..7)), "{lost}");
        archive = if restarts { site.archiver() } else { archive };
        save_each(&mut archive, &minutes(0, 6..12));
        assert_eq!(merge(&mut archive), 2);
        let (found, covered) = site.all();
        assert_eq!((found, covered.share()), (lines(&minutes(0, 0..12)), 1.0), "{lost}");
    }
}

#[test]
fn without_its_log_an_archive_does_not_claim_what_retention_has_deleted() {
    let site = Site::new();
    let mut archive = site.archiver();
    save_each(&mut archive, &minutes(0, 0..3));
    site.wait(200 * HOUR);
    save_each(&mut archive, &minutes(0, 3..6));
    archive.tidy(WEEK).unwrap();
    fs::remove_dir_all(site.path(LOG)).unwrap();
    let (found, covered) = site.all();
    assert_eq!(
        (found, covered.held),
        (lines(&minutes(0, 3..6)), NOON + 180 * SECOND..NOON + 360 * SECOND)
    );
}

#[test]
fn a_missing_file_is_named_for_its_own_span_however_far_its_neighbours_shards_have_come() {
    let (site, origin) = (Site::new(), Origin { cluster: 7, shards: 2 });
    for (shard, span) in [(0, 0..20), (1, 0..1), (0, 20..50), (1, 1..2), (1, 2..90), (0, 50..90)] {
        site.archiver().save(origin, &minutes(shard, span)).unwrap();
    }
    fs::remove_file(site.path(&site.keys(FLOWS)[2])).unwrap();
    let is_named = |minute: u64| {
        let since = NOON + minute * 60 * SECOND;
        let filter =
            Filter { since: Some(since), until: Some(since + SECOND), ..Filter::default() };
        !site.search(filter).1.unread.is_empty()
    };
    assert_eq!([21, 49, 51].map(is_named), [true, true, false]);
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    let (site, _) = three_files();
    let rest = r#""format":3,"entry":[]}"#;
    let entry = format!(r#"{{"checksum":"{:08x}",{rest}"#, crc32fast::hash(rest.as_bytes()));
    fs::write(site.path(site.entries().last().unwrap()), entry).unwrap();
    let refusal = site.archiver().save(ONE_SHARD, &minutes(0, 3..4)).unwrap_err().to_string();
    assert!(
        refusal.ends_with("has format 3, which only a later version of Seine reads"),
        "{refusal}"
    );
}

/// Each field has values that its encoding could get wrong.
pub fn odd_records() -> Delivery {
    let ends = Endpoints { client: Addr::v4(1), server: Addr::v4(u32::MAX), ..Default::default() };
    let plain = Record { ends, start: NOON, end: NOON, due: NOON, ..Record::default() };
    let (client_port, server_port, proto, zone) = (u16::MAX, 443, u8::MAX, u32::MAX);
    let rich = Record {
        ends: Endpoints {
            client: Addr(u128::MAX),
            server: Addr(1),
            client_port,
            server_port,
            proto,
            zone,
        },
        icmp_type: 128,
        start: 1999,
        outcome: Outcome::OneWay,
        ending: Ending::Lasting,
        is_continued: true,
        to_server: Count { packets: 3, bytes: u64::MAX },
        to_client: Count { packets: 1 << 63, bytes: 40 },
        tap: "öst",
        name: "<b>\\x00.example.org",
        name_kind: NameKind::Tls,
        answers: "192.0.2.1 2001:db8::1",
        ..plain
    };
    let mixed = Record { ends: Endpoints { client: Addr(7 << 100), ..ends }, ..plain };
    let mut packer = Packer::default();
    [plain, rich, mixed].iter().for_each(|record| packer.push(record));
    let span = NOON..NOON + HOUR;
    let gaps =
        vec![Gap { tap: "öst".into(), ..Gap::of(NOON..NOON + HOUR / 4, Cause::LostFrames) }];
    Delivery { shard: 0, span, records: packer.finish(), gaps, ..Delivery::default() }
}

/// The sample is never made again. A new format adds its own.
#[test]
fn the_sample_of_format_1_is_read_and_added_to() {
    let (site, sample) = (Site::new(), Path::new(env!("CARGO_MANIFEST_DIR")).join("samples/1"));
    copy(&sample, site.folder.path());
    let (found, covered) = site.all();
    assert_eq!((found, covered.share()), (lines([&odd_records()]), 0.75));
    let more = [vec![odd_records()], minutes(0, 60..61)].concat();
    site.archiver().save(ONE_SHARD, &more).unwrap();
    assert_eq!(site.all().0, lines(&more));
}

/// Each was written by a cluster, and has beside it what that build's `seine flows --json` printed.
#[test]
fn the_archives_of_releases_open_whole_and_go_on() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("samples");
    for name in ["0.7.0", "2"] {
        let site = Site::new();
        copy(&samples.join(name), site.folder.path());
        let printed = fs::read_to_string(samples.join(format!("{name}.jsonl"))).unwrap();
        let mut expected = Vec::from_iter(printed.lines().map(String::from));
        let check = |expected: &mut Vec<String>| {
            let question = Question::Flows { filter: Filter::default(), only: None };
            let (mut found, covered) =
                answer(&site.archiver().searcher(), &question, |it| it.eve_json());
            found.sort();
            expected.sort();
            assert_eq!((&found, covered.unread), (&*expected, vec![]), "{name}");
        };
        check(&mut expected);
        let (more, mut archive) = (minutes(0, 0..2), site.archiver());
        let id = archive.id().unwrap();
        save_each(&mut archive, &more);
        expected.extend(more.iter().flat_map(|it| it.records.iter().map(|it| it.eve_json())));
        site.wait(1_000 * HOUR);
        archive.tidy(Retention { keep: Time::MAX, bytes: None }).unwrap();
        check(&mut expected);
        fs::remove_dir_all(site.path(LOG)).unwrap();
        check(&mut expected);
        assert_eq!(archive.id().unwrap(), id);
    }
}
