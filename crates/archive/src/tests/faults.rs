//! A crash or a pause before and after each of an archiver's calls to its storage.

use std::collections::BTreeSet;

use super::*;
use crate::file::{Reader, Rows};
use crate::names::{FLOWS, Name, PENDING, RETIRED};

const TWO_SHARDS: Origin = Origin { cluster: 7, shards: 2 };

/// Commits, merges and clears up. It ends at the first error, and tells how far it was confirmed.
fn work(site: &Site, archive: &mut Archive, confirmed: &mut u64) -> Result<(), Error> {
    for minute in 0..3 {
        archive.save(TWO_SHARDS, &minutes(0, minute..minute + 1))?;
        *confirmed = minute + 1;
    }
    site.wait(2 * HOUR);
    archive.tidy(WEEK).map(drop)
}

/// Another archiver, with the same shard's deliveries in other lots, or with only the other shard's.
fn rival(site: &Site, shard: u16) {
    let mut archive = site.archiver();
    // It makes more entries than the log keeps.
    for end in 1..12 {
        archive.save(TWO_SHARDS, &minutes(shard, 0..end.max(2))).unwrap();
    }
    if shard == 0 {
        settle(site, &mut archive);
    }
}

fn settle(site: &Site, archive: &mut Archive) {
    for _ in 0..4 {
        site.wait(2 * HOUR);
        archive.tidy(WEEK).unwrap();
    }
}

/// What a search finds now is just what the coverage says, and no search of the folder finds a record twice.
fn check(site: &Site) -> [u64; 2] {
    let coverage = crate::log::Log::new(site.objects.clone())
        .newest()
        .unwrap()
        .state
        .coverage(&TWO_SHARDS.into());
    let reached =
        [0, 1].map(|it| coverage.progress(it).map_or(0, |end| (end - NOON) / SECOND / 60));
    let (found, covered) = site.all();
    assert_eq!(found, lines(&[minutes(0, 0..reached[0]), minutes(1, 0..reached[1])].concat()));
    assert_eq!((covered.unread, coverage.gaps), (vec![], vec![]));
    let mut seen = BTreeSet::new();
    for name in Name::list(&site.objects, FLOWS, "").unwrap() {
        for mut group in Reader::open(&site.objects, vec![name.key()], name.bytes).unwrap().groups()
        {
            group
                .records(&Rows::All, |record| {
                    assert!(seen.insert(line(record)), "{:#?}", site.keys(""))
                })
                .unwrap();
        }
    }
    reached
}

/// Runs `work` on a new site for every `stride`th step that it takes, with `fault` from that step on.
fn at_each_step(
    new_site: &dyn Fn() -> Site,
    stride: usize,
    fault: fn(&Site, u64) -> Result<(), Error>,
) {
    for step in (0..).step_by(stride) {
        let (site, calls, mut confirmed) = (new_site(), Arc::new(AtomicU64::new(0)), 0);
        let (mut archive, seen, counted) = (site.archiver(), site.clone(), calls.clone());
        archive.log.objects.fault = Some(Arc::new(move || {
            let since = counted.fetch_add(1, Ordering::Relaxed).checked_sub(step);
            since.map_or(Ok(()), |since| fault(&seen, since))
        }));
        let worked = work(&site, &mut archive, &mut confirmed);
        assert!(check(&site)[0] >= confirmed, "step {step}");
        if calls.load(Ordering::Relaxed) <= step {
            assert!(
                worked.is_ok() && step > 50 && site.keys(FLOWS).len() == 1,
                "{step} {worked:?}"
            );
            return;
        }
        let mut heir = site.archiver();
        heir.save(TWO_SHARDS, &minutes(0, 0..4)).unwrap();
        settle(&site, &mut heir);
        assert!(check(&site)[0] >= 4, "step {step}");
        assert_eq!([site.keys(PENDING), site.keys(RETIRED)], [[""; 0]; 2], "step {step}");
    }
}

fn pause_for(site: &Site, since: u64, rivals_shard: u16) -> Result<(), Error> {
    if since == 0 {
        rival(site, rivals_shard);
    }
    Ok(())
}

fn failure() -> Result<(), Error> {
    Err(Error::Full("it".into()))
}

pub fn crashes(new_site: &dyn Fn() -> Site, stride: usize) {
    at_each_step(new_site, stride, |_, _| failure());
}

pub fn pauses(new_site: &dyn Fn() -> Site, stride: usize) {
    at_each_step(new_site, stride, |site, since| pause_for(site, since, 0));
}

#[test]
fn a_crash_at_any_step_loses_and_doubles_nothing() {
    crashes(&Site::new, 1);
}

#[test]
fn nor_does_a_call_that_fails_once() {
    at_each_step(&Site::new, 1, |_, since| if since == 0 { failure() } else { Ok(()) });
}

#[test]
fn nor_does_one_that_wrongly_finds_nothing() {
    let nothing =
        |_: &Site, since| if since == 0 { Err(Error::Missing("it".into())) } else { Ok(()) };
    at_each_step(&Site::new, 1, nothing);
}

#[test]
fn nor_does_an_archiver_that_stands_still_while_another_takes_its_shard() {
    pauses(&Site::new, 1);
}

#[test]
fn nor_one_whose_neighbour_commits_meanwhile() {
    at_each_step(&Site::new, 1, |site, since| pause_for(site, since, 1));
}

#[test]
fn a_search_that_stands_still_through_a_merge_finds_each_record_once() {
    search_through_a_merge(|_| {});
}

#[test]
fn so_does_one_at_the_size_limit_where_the_parts_go_at_once() {
    search_through_a_merge(|site| {
        site.keys(RETIRED).iter().for_each(|key| site.objects.delete(key).unwrap());
    });
}

fn search_through_a_merge(after: fn(&Site)) {
    for step in 0.. {
        let (site, calls) = (Site::new(), Arc::new(AtomicU64::new(0)));
        save_each(&mut site.archiver(), &minutes(0, 0..4));
        let (mut slow, seen, counted) = (site.clone(), site.clone(), calls.clone());
        slow.objects.fault = Some(Arc::new(move || {
            if counted.fetch_add(1, Ordering::Relaxed) == step {
                seen.wait(2 * HOUR);
                assert_eq!(seen.archiver().tidy(WEEK)?.files, 1);
                after(&seen);
            }
            Ok(())
        }));
        let (found, covered) = slow.all();
        assert_eq!((found, covered.unread), (lines(&minutes(0, 0..4)), vec![]), "step {step}");
        if calls.load(Ordering::Relaxed) <= step {
            return assert!(step > 20);
        }
    }
}

pub fn races(site: &Site) {
    std::thread::scope(|scope| {
        for (shard, lot) in [(0, 1), (0, 3), (1, 1), (1, 2)] {
            scope.spawn(move || {
                let mut archive = site.archiver();
                for deliveries in minutes(shard, 0..24).chunks(lot) {
                    archive.save(TWO_SHARDS, deliveries).unwrap();
                    site.wait(HOUR / 8);
                    archive.tidy(WEEK).unwrap();
                }
            });
        }
    });
    // This clock has run so fast that a bucket's copy may have outlasted a merge.
    if site.objects.is_remote() {
        settle(site, &mut site.archiver());
    }
    assert_eq!(check(site), [24, 24]);
}

#[test]
fn a_copy_that_arrives_after_its_merge_is_passed_over_and_deleted() {
    let site = Site::new();
    let mut archive = site.archiver();
    work(&site, &mut archive, &mut 0).unwrap();
    for part in Name::list(&site.objects, RETIRED, "").unwrap() {
        fs::copy(site.path(&part.retired_key()), site.path(&part.key())).unwrap();
    }
    assert_eq!((site.keys(FLOWS).len(), site.all().0), (4, lines(&minutes(0, 0..3))));
    site.wait(HOUR);
    archive.tidy(WEEK).unwrap();
    assert_eq!((site.keys(FLOWS).len(), check(&site)), (1, [3, 0]));
}

#[test]
fn four_archivers_that_race_store_each_record_once() {
    races(&Site::new());
}
