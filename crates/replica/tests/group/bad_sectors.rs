//! Sectors that cannot be read.

use seine_replica::{Error, MemoryDisk};

use crate::harness::{Group, ms};
use crate::scenarios::{assert_recovers, commit, running};

/// Each member has a snapshot of several sectors, and a log of several files after it.
fn filled(size: u64) -> Group {
    let mut group = running(size);
    group.config.segment_bytes = 20_000;
    (1..=size).for_each(|id| group.stop(id, ms(0)));
    assert!(group.converges(ms(5_000)));
    (1..=size).for_each(|id| group.compact(id, 10_000));
    (0..50).for_each(|_| _ = commit(&mut group, 1_000));
    group.run(ms(500));
    group
}

#[test]
fn a_bad_sector_in_any_file_is_repaired_even_when_all_restart() {
    for seed in 0..60 {
        let mut group = filled(3);
        let disk = group.member(1 + seed % 3).disk.clone();
        assert!(disk.spoil_sector(seed));
        (1..=3).for_each(|id| group.stop(id, ms(0)));
        assert_recovers(group);
        assert!(!disk.heal_sectors(), "seed {seed}: the file is still there");
    }
}

/// The third log is whole, and reaches as far as the damaged ones show that they did.
#[test]
fn bad_sectors_on_two_of_three_disks_are_repaired() {
    // Each sector in turn, so also the first and the last of the newest file.
    for (segment_bytes, sector) in (0..16).flat_map(|sector| [(20_000, sector), (1 << 20, sector)])
    {
        let mut group = running(3);
        group.config.segment_bytes = segment_bytes;
        (1..=3).for_each(|id| group.stop(id, ms(0)));
        assert!(group.converges(ms(5_000)));
        (0..50).for_each(|_| _ = commit(&mut group, 1_000));
        group.run(ms(500));
        (1..=3).for_each(|id| group.stop(id, ms(0)));
        assert!([2, 3].iter().all(|&id| group.member(id).disk.spoil_sector(sector)));
        assert_recovers(group);
    }
}

/// No record shows the last entry to be committed, and only the damaged logs have it.
#[test]
fn the_files_stay_while_the_whole_log_lacks_one_entry() {
    for sector in 0..12 {
        let mut group = running(3);
        group.config.segment_bytes = 1 << 20;
        (1..=3).for_each(|id| group.stop(id, ms(0)));
        assert!(group.converges(ms(5_000)));
        (0..30).for_each(|_| _ = commit(&mut group, 1_000));
        group.run(ms(500));
        let lagging = group.member(1).disk.deep_copy();
        commit(&mut group, 10_000);
        group.run(ms(500));
        (1..=3).for_each(|id| group.stop(id, ms(0)));
        group.member(1).disk.roll_back(&lagging);
        assert!([2, 3].iter().all(|&id| group.member(id).disk.spoil_sector(sector)));
        group.run(ms(10_000));
        assert!([2, 3].iter().all(|&id| group.member(id).disk.heal_sectors()), "{sector}");
        assert_recovers(group);
    }
}

#[test]
fn errors_that_pass_cost_nothing_though_no_other_copy_is_good() {
    for seed in 0..90 {
        let size = if seed % 3 == 0 { 1 } else { 3 };
        let mut group = filled(size);
        let used = group.member(1).disk.used_bytes();
        for id in 1..=size {
            group.stop(id, ms(0));
            match &group.member(id).disk {
                disk if id > 1 && seed % 3 == 1 => disk.roll_back(&MemoryDisk::new()),
                disk => assert!(disk.spoil_sector(seed)),
            }
        }
        group.run(ms(10_000));
        assert!(matches!(group.member(1).errors[..], [Error::Unreadable(_), ..]), "seed {seed}");
        assert_eq!((group.leader(), group.member(1).disk.used_bytes()), (None, used));
        group.members.values().for_each(|member| _ = member.disk.heal_sectors());
        assert_recovers(group);
    }
}

/// What lies beyond the bad sector shows how much the others must have.
#[test]
fn the_files_stay_while_the_others_have_only_old_copies() {
    let mut group = running(3);
    group.config.segment_bytes = 1 << 20;
    (1..=3).for_each(|id| group.stop(id, ms(0)));
    assert!(group.converges(ms(5_000)));
    (0..20).for_each(|_| _ = commit(&mut group, 1_000));
    let old = [2, 3].map(|id| (id, group.member(id).disk.deep_copy()));
    (0..20).for_each(|_| _ = commit(&mut group, 1_000));
    (1..=3).for_each(|id| group.stop(id, ms(0)));
    old.iter().for_each(|(id, old)| group.member(*id).disk.roll_back(old));
    assert!(group.member(1).disk.spoil_sector(2));
    group.run(ms(10_000));
    assert!(group.member(1).disk.heal_sectors());
    assert_recovers(group);
}

#[test]
fn no_flipped_bit_hides_from_a_lone_replica_that_it_has_lost_entries() {
    let mut group = running(1);
    group.config.segment_bytes = 1 << 20;
    group.stop(1, ms(0));
    assert!(group.converges(ms(5_000)));
    let last = (0..200).map(|_| commit(&mut group, 1)).last().unwrap();
    let whole = group.member(1).disk.deep_copy();
    for seed in 0..300 {
        group.stop(1, ms(0));
        let disk = &group.member(1).disk;
        disk.roll_back(&whole);
        disk.corrupt(seed);
        let opened = seine_replica::Replica::open(
            group.config.clone(),
            Box::new(group.members[&1].disk.clone()),
            ms(0),
        );
        // Nothing follows the last records to show that they were committed, and nothing can be read
        // without the first.
        let kept = opened.map_or(last, |replica| replica.status().last_index);
        assert!(kept == 0 || kept + 2 >= last, "seed {seed}: {kept} of {last}");
    }
}
