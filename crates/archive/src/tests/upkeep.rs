use super::*;
use crate::names::{FLOWS, RETIRED};

#[test]
fn records_go_after_their_retention_and_the_coverage_says_so() {
    let (site, retention) = (Site::new(), Retention { keep: 3 * HOUR, bytes: None });
    let mut archive = site.archiver();
    for deliveries in minutes(0, 0..10).chunks(2) {
        site.wait(HOUR + SECOND);
        save_each(&mut archive, deliveries);
        archive.tidy(retention).unwrap();
    }
    let (found, covered) = site.search(Filter { since: Some(0), ..Filter::default() });
    assert_eq!((found, &covered.unread), (lines(&minutes(0, 4..10)), &vec![]));
    assert!((NOON + 200 * SECOND..=NOON + 240 * SECOND).contains(&covered.held.start), "{covered}");

    site.wait(4 * HOUR);
    assert_eq!(archive.tidy(retention).unwrap(), crate::Holdings::default());
    assert_eq!([site.keys(FLOWS), site.keys(RETIRED)], [[""; 0]; 2]);
    assert!(site.entries().len() <= 8);
    // What is gone does not come back with a replay.
    site.archiver().save(ONE_SHARD, &minutes(0, 0..11)).unwrap();
    assert_eq!(site.all().0, lines(&minutes(0, 10..11)));
}

#[test]
fn a_file_that_a_wrong_clock_has_dated_ahead_does_not_outlive_the_next() {
    let site = Site::new();
    save_each(&mut site.archiver().with_clock(|| NOON + 9000 * HOUR), &minutes(0, 0..1));
    save_each(&mut site.archiver(), &minutes(0, 1..2));
    let held = [0, 200 * HOUR].map(|span| {
        site.wait(span);
        site.archiver().tidy(WEEK).unwrap().records
    });
    assert_eq!(held, [40, 0]);
}

#[test]
fn the_oldest_go_at_the_size_limit() {
    let (site, most) = (Site::new(), 500_000);
    let mut archive = site.archiver();
    for deliveries in minutes(0, 0..200).chunks(1) {
        site.wait(60 * SECOND);
        save_each(&mut archive, deliveries);
        archive.tidy(Retention { bytes: Some(most), ..WEEK }).unwrap();
        let files = [FLOWS, RETIRED].map(|folder| site.objects.list(folder, "").unwrap()).concat();
        assert!(files.iter().map(|(_, bytes)| bytes).sum::<u64>() <= most);
    }
    let (found, covered) = site.all();
    let kept = found.len() as u64 / 20;
    assert!((50..200).contains(&kept) && covered.share() == 1.0, "{kept} {covered}");
    assert_eq!(found, lines(&minutes(0, 200 - kept..200)));
}

#[test]
fn small_files_become_one_for_each_hour_and_date() {
    let site = Site::new();
    let (mut archive, deliveries) = (site.archiver(), minutes(0, 630..810));
    for one in deliveries.chunks(1) {
        site.wait(61 * SECOND);
        save_each(&mut archive, one);
        archive.tidy(WEEK).unwrap();
    }
    site.wait(HOUR + SECOND);
    assert_eq!(archive.tidy(WEEK).unwrap().files, 4);
    assert_eq!(site.all().0, lines(&deliveries));
    let since = NOON + 13 * HOUR;
    let (found, covered) = site.search(Filter { since: Some(since), ..Filter::default() });
    let records = deliveries.iter().flat_map(|it| it.records.iter());
    assert_eq!((found.len(), covered.share()), (records.filter(|it| it.end >= since).count(), 1.0));
    site.wait(200 * HOUR);
    archive.tidy(WEEK).unwrap();
    assert_eq!([FLOWS, RETIRED].map(|it| site.path(it).join("2027-01-04").exists()), [false; 2]);
}

#[test]
#[ignore = "needs root"]
fn a_full_disk_is_named_and_retention_still_makes_room() {
    let site = Site::new();
    let run = |line: &str| {
        let mut words = line.split(' ');
        let mut command = std::process::Command::new(words.next().unwrap());
        assert!(command.args(words).arg(site.folder.path()).status().unwrap().success());
    };
    run("mount -t tmpfs -o size=256k tmpfs");
    let mut archive = site.archiver();
    let mut saves = minutes(0, 0..99).into_iter().map(|one| archive.save(ONE_SHARD, &[one]));
    let (saved, refusal) =
        saves.by_ref().enumerate().find_map(|(nth, it)| Some((nth as u64, it.err()?))).unwrap();
    _ = fs::write(site.path("filler"), vec![0; 1 << 20]);
    let found = site.all().0;
    site.wait(200 * HOUR);
    let tidied = archive.tidy(WEEK).map(|held| held.files);
    let saved_later = archive.save(ONE_SHARD, &minutes(0, saved..saved + 1));
    let later = site.all().0;
    run("umount");
    let folder = site.folder.path().display();
    assert!(
        matches!(&refusal, Error::Full(file) if file.starts_with(&folder.to_string())),
        "{refusal}"
    );
    assert_eq!((found, tidied.unwrap()), (lines(&minutes(0, 0..saved)), 0));
    assert!(saved_later.unwrap().gaps.is_empty());
    assert_eq!(later, lines(&minutes(0, saved..saved + 1)));
}
