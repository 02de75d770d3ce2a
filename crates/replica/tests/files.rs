//! A lone replica on real files.

use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use seine_replica::{Committed, Config, Disk, Error, FileDisk, MemoryDisk, Replica};

const SAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sample-v1");

/// Returns the replica, leading, and all that it handed out on the way.
fn lead(disk: impl Disk + 'static, segment_bytes: u64) -> Result<(Replica, Vec<Committed>), Error> {
    let config = Config { segment_bytes, cache_bytes: 0, ..Config::new(1, vec![1], 7) };
    let mut replica = Replica::open(config, Box::new(disk), Duration::ZERO)?;
    let mut committed = Vec::new();
    while replica.leading().is_none() {
        committed.extend(drive(&mut replica));
    }
    Ok((replica, committed))
}

fn drive(replica: &mut Replica) -> Vec<Committed> {
    replica.drive(replica.deadline(), &mut |_, _| {}).unwrap();
    std::iter::from_fn(|| replica.poll_committed().unwrap()).collect()
}

fn files(directory: &Path) -> impl Iterator<Item = fs::DirEntry> {
    fs::read_dir(directory).unwrap().map(Result::unwrap)
}

fn copy_of_sample() -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for file in files(SAMPLE.as_ref()) {
        fs::copy(file.path(), directory.path().join(file.file_name())).unwrap();
    }
    directory
}

#[test]
fn entries_of_every_size_outlive_restarts_compaction_and_reused_files() {
    let directory = tempfile::tempdir().unwrap();
    let mut random = Pcg64Mcg::seed_from_u64(1);
    let (mut expected, mut saw_spare) = (Vec::new(), false);
    for _ in 0..6 {
        let (mut replica, committed) =
            lead(FileDisk::open(directory.path()).unwrap(), 200_000).unwrap();
        assert!(committed == expected);
        for _ in 0..60 {
            let most = if random.random_ratio(1, 30) {
                5_000_000
            } else {
                1 << random.random_range(1..18)
            };
            let mut data = vec![0; random.random_range(1..most)];
            random.fill_bytes(&mut data);
            let data = Bytes::from(data);
            let index = replica.propose(data.clone()).unwrap();
            expected.extend(drive(&mut replica));
            assert!(replica.read(index).unwrap() == data);
            if expected.len() == 30
                && let Committed::Entry { index, data } = expected[15].clone()
            {
                replica.compact(index, data.clone()).unwrap();
                expected.splice(..=15, [Committed::Snapshot { index, data }]);
                drive(&mut replica);
                assert!(matches!(replica.read(index), Err(Error::NoEntry(_))));
            }
            saw_spare |=
                files(directory.path()).any(|file| file.path().extension().unwrap() == "spare");
        }
    }
    assert!(saw_spare);
}

#[test]
fn a_log_of_a_million_entries_opens_and_reads_anywhere() {
    let disk = MemoryDisk::new();
    let (mut replica, _) = lead(disk.clone(), 4 << 20).unwrap();
    let data = |index: u64| Bytes::from(index.to_string());
    for index in 2..1_000_000 {
        assert_eq!(replica.propose(data(index)), Some(index));
        if index % 999 == 0 {
            drive(&mut replica);
        }
    }
    let (mut replica, committed) = lead(disk, 4 << 20).unwrap();
    assert_eq!(committed.len(), 999_997 + 1);
    for index in (2..1_000_000).step_by(9973) {
        assert_eq!(replica.read(index).unwrap(), data(index));
    }
}

#[test]
fn opens_the_saved_sample() {
    let directory = copy_of_sample();
    let (_, committed) = lead(FileDisk::open(directory.path()).unwrap(), 1000).unwrap();
    let snapshot = Committed::Snapshot { index: 2, data: "state".into() };
    assert_eq!(committed, [snapshot, Committed::Entry { index: 3, data: "second".into() }]);
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    let directory = copy_of_sample();
    let path = directory.path().join(format!("{:020}.log", 1));
    let mut bytes = fs::read(&path).unwrap();
    bytes[8] = 2;
    let mut checksum = crc32fast::Hasher::new_with_initial(1);
    checksum.update(&[&bytes[..4], &bytes[8..8 + usize::from(bytes[0])]].concat());
    bytes[4..8].copy_from_slice(&checksum.finalize().to_le_bytes());
    fs::write(&path, &bytes).unwrap();
    let opened = lead(FileDisk::open(directory.path()).unwrap(), 1000);
    assert!(matches!(opened, Err(Error::Version { version: 2, .. })));
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[test]
fn a_leader_keeps_in_memory_only_the_entries_that_are_expected_to_be_read() {
    let disk = MemoryDisk::new();
    let config = Config::new(1, vec![1], 7);
    let replica = &mut Replica::open(config, Box::new(disk.clone()), Duration::ZERO).unwrap();
    while replica.leading().is_none() {
        drive(replica);
    }
    let [old, new] = ["old", "new"].map(|data| replica.propose(data.into()).unwrap());
    replica.expect_reads_from(new);
    assert_eq!(drive(replica).len(), 2);
    disk.fail_after(0);
    assert_eq!(replica.read(new).unwrap(), "new");
    assert!(replica.read(old).is_err());
}
