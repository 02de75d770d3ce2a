//! Clusters that go back in time, and places that hold another archive than they did.

use std::os::unix::fs::PermissionsExt;

use seine_history::{Cause, Count, Packer, Timeline};

use super::*;

fn timeline(index: u64, eras: &[(u64, u64)]) -> Timeline {
    Timeline { origin: ONE_SHARD, eras: eras.into(), index }
}

/// The lost timeline, and those of a copy that is put back and of a backup that is restored.
fn timelines() -> (Timeline, [Timeline; 2]) {
    let restored = Timeline { origin: Origin { cluster: 8, shards: 1 }, ..timeline(9, &[(4, 1)]) };
    (timeline(40, &[(1, 1)]), [timeline(30, &[(1, 1), (3, 21)]), restored])
}

fn with_records<'a>(like: &Delivery, records: impl Iterator<Item = Record<'a>>) -> Delivery {
    let mut packer = Packer::default();
    records.for_each(|record| packer.push(&record));
    Delivery { records: packer.finish(), ..like.clone() }
}

#[test]
fn what_is_read_again_is_stored_once_and_what_only_one_cluster_saw_is_kept() {
    let (lost, heirs) = timelines();
    for heir in heirs {
        let (site, old, new) = (Site::new(), minutes(0, 0..4), minutes(1, 1..6));
        for one in old.chunks(1) {
            site.archiver().save(lost.clone(), one).unwrap();
        }
        // It reads every second flow again, from another source, beside some that are new.
        for (nth, new) in (1..).zip(&new) {
            let again = old.get(nth).into_iter().flat_map(|it| it.records.iter().step_by(2));
            let again = again.map(|it| Record { tap: "renamed", ..it });
            let both = with_records(new, again.chain(new.records.iter()));
            site.archiver().save(heir.clone(), &[Delivery { shard: 0, ..both }]).unwrap();
        }
        // An archiver that stood still through the restore.
        site.archiver().save(lost.clone(), &old).unwrap();
        let (found, covered) = site.all();
        assert_eq!((found, covered.share()), (lines(old.iter().chain(&new)), 1.0));

        let files = site.objects.list("flows", "").unwrap();
        let bytes = Some(files[old.len()..].iter().map(|(_, bytes)| bytes).sum());
        site.archiver().tidy(Retention { bytes, ..WEEK }).unwrap();
        let covered = site.all().1;
        assert!(covered.held.start > old[3].span.start, "{covered}");
    }
}

#[test]
fn a_record_with_more_than_the_stored_one_is_kept_and_a_gap_says_so() {
    let ((lost, [heir, _]), site, old) = (timelines(), Site::new(), minutes(0, 0..1));
    site.archiver().save(lost, &old).unwrap();
    let first = old[0].records.iter().next().unwrap();
    let richer = Record { to_client: Count { packets: 1 << 40, bytes: 1 << 50 }, ..first };
    let new = [with_records(&old[0], [richer].into_iter())];
    site.archiver().save(heir, &new).unwrap();
    let (found, covered) = site.search(Filter { since: Some(0), ..Filter::default() });
    assert_eq!(found, lines(old.iter().chain(&new)));
    assert_eq!(Vec::from_iter(covered.gaps.iter().map(|it| it.cause)), [Cause::Repeated]);
}

#[test]
fn the_folder_under_a_lost_mount_gets_no_record_and_answers_no_search() {
    let site = Site::new();
    let (mut archive, aside) = (site.archiver(), tempfile::tempdir().unwrap());
    let id = archive.id().unwrap();
    save_each(&mut archive, &minutes(0, 0..1));
    let move_all = |from: &Path, to: &Path| {
        for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
            fs::rename(entry.path(), to.join(entry.file_name())).unwrap();
        }
    };
    move_all(site.folder.path(), aside.path());
    let save = |archive: &mut Archive| archive.save_into(id, &ONE_SHARD.into(), &minutes(0, 1..2));
    let question = Question::Flows { filter: Filter::default(), only: None };
    assert!(save(&mut archive).is_err() && archive.tidy(WEEK).is_err());
    assert!(archive.searcher().search(&question, |_, _| ControlFlow::Continue(())).is_err());
    assert_eq!(fs::read_dir(site.folder.path()).unwrap().count(), 0);
    // One that starts there founds another.
    assert!(save(&mut site.archiver()).unwrap_err().to_string().contains("another archive"));

    fs::remove_dir_all(site.folder.path())
        .and_then(|()| fs::create_dir(site.folder.path()))
        .unwrap();
    move_all(aside.path(), site.folder.path());
    fs::remove_dir_all(site.path("log")).unwrap();
    save(&mut archive).unwrap();
    assert_eq!(site.all().0, lines(&minutes(0, 0..2)));
}

#[test]
fn other_users_are_barred_from_a_folder_that_was_open_to_them() {
    let site = Site::new();
    let modes = [("flows", 0o755), ("retired", 0o750)];
    for (folder, mode) in modes {
        fs::create_dir(site.path(folder)).unwrap();
        fs::set_permissions(site.path(folder), fs::Permissions::from_mode(mode)).unwrap();
    }
    save_each(&mut site.archiver(), &minutes(0, 0..1));
    let mode = |folder| fs::metadata(site.path(folder)).unwrap().permissions().mode() & 0o777;
    assert_eq!(["flows", "log", "pending", "retired"].map(mode), [0o700, 0o700, 0o700, 0o750]);
}
