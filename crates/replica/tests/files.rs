//! A lone replica on real files.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use rand::{Rng, RngCore, SeedableRng};
use rand_pcg::Pcg64Mcg;
use seine_encryption::{Envelope, Key, Keyring};
use seine_replica::{Committed, Config, Disk, Error, Excerpt, FileDisk, MemoryDisk, Replica};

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
    replica.drive(replica.deadline(), &mut |_, _, _| {}).unwrap();
    std::iter::from_fn(|| replica.poll_committed().unwrap()).collect()
}

fn key() -> Key {
    Key::derive(b"root", "keeper")
}

fn disk(directory: impl AsRef<Path>) -> FileDisk {
    FileDisk::open(directory.as_ref(), key().into()).unwrap()
}

fn contents(directory: impl AsRef<Path>) -> BTreeMap<PathBuf, Vec<u8>> {
    files(directory.as_ref()).map(|file| (file.path(), fs::read(file.path()).unwrap())).collect()
}

fn shows(directory: impl AsRef<Path>, text: &str) -> bool {
    contents(directory).values().any(|bytes| String::from_utf8_lossy(bytes).contains(text))
}

fn in_sample() -> [Committed; 2] {
    [
        Committed::Snapshot { index: 2, data: "state".into() },
        Committed::Entry { index: 3, data: "second".into() },
    ]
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
    assert!(write_and_restart(&[directory.path(); 6]), "no file was kept for reuse");
}

/// The power fails while the last entry is written, and leaves junk in the sectors that it changes.
#[test]
fn a_torn_sector_loses_no_entry_that_was_synced() {
    // What the power loss leaves of the log's last write, and of the copy that is made beside it.
    let fates =
        [["torn", "old"], ["torn", "torn"], ["torn", "new"], ["old", "torn"], ["old", "new"]];
    for (count, [log, copy]) in (1..40).flat_map(|count| fates.map(|fate| (count, fate))) {
        let directory = tempfile::tempdir().unwrap();
        let (mut replica, mut synced) = lead(disk(&directory), 1 << 20).unwrap();
        for number in 0..count {
            replica.propose(vec![number; 200].into()).unwrap();
            synced.extend(drive(&mut replica));
        }
        let before = contents(&directory);
        replica.propose("never confirmed".into()).unwrap();
        let written = [synced.clone(), drive(&mut replica)].concat();
        drop(replica);
        for (path, mut bytes) in contents(&directory) {
            let old = before.get(&path).cloned().unwrap_or_default();
            match if path.to_string_lossy().ends_with("log") { log } else { copy } {
                "torn" => {
                    let sectors = bytes.chunks_mut(4096).zip(old.chunks(4096));
                    sectors.filter(|(new, old)| new != old).for_each(|(new, _)| new.fill(0x5a));
                }
                "old" => bytes = old,
                _ => {}
            }
            fs::write(path, bytes).unwrap();
        }
        for _ in 0..2 {
            let kept = lead(disk(&directory), 1 << 20).unwrap().1;
            assert!(kept == synced || copy == "new" && kept == written, "{log}, {copy}, {count}");
        }
    }
}

#[test]
fn the_end_of_the_log_is_known_without_its_files_unless_a_copy_is_damaged() {
    let directory = tempfile::tempdir().unwrap();
    for count in [3, 0, 1, 2] {
        let (mut replica, _) = lead(disk(&directory), 1 << 20).unwrap();
        for _ in 0..count {
            replica.propose("entry".into()).unwrap();
            drive(&mut replica);
        }
        let last = replica.status().last_index;
        drop(replica);
        // Opening alone must not lose it either.
        Replica::open(Config::new(1, vec![1], 7), Box::new(disk(&directory)), Duration::ZERO)
            .unwrap();
        assert_eq!(disk(&directory).noted_end().map(|end| end.index), Some(last));
    }
    fs::write(directory.path().join("last-block"), "junk").unwrap();
    assert_eq!(disk(&directory).noted_end(), None);
}

#[test]
fn an_append_after_a_sync_waits_for_no_copy() {
    let directory = tempfile::tempdir().unwrap();
    let mut disk = disk(&directory);
    disk.append("1.log", &[b"first"]).unwrap();
    for _ in 0..3 {
        disk.sync("1.log").unwrap();
        let before = contents(&directory);
        disk.append("1.log", &[b"next"]).unwrap();
        let changed =
            contents(&directory).into_iter().filter(|(path, now)| before.get(path) != Some(now));
        assert_eq!(Vec::from_iter(changed.map(|(path, _)| path)), [directory.path().join("1.log")]);
    }
}

/// A file system on a loop device.
struct Mounted(tempfile::TempDir);

impl Mounted {
    fn with_sectors_of(bytes: u32) -> Self {
        let mounted = Self(tempfile::tempdir().unwrap());
        let script = format!(
            "truncate -s 400M image && mkdir mount
             device=$(losetup --find --show --sector-size {bytes} image)
             trap 'losetup --detach $device' EXIT
             mkfs.ext4 -q -F -b {bytes} $device && mount $device mount"
        );
        let made = Command::new("sh").args(["-ec", &script]).current_dir(&mounted.0).status();
        assert!(made.unwrap().success());
        mounted
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg(self.0.path().join("mount")).status();
    }
}

#[test]
#[ignore = "needs root, and Linux 6.19 for ext4 with large blocks"]
fn files_move_between_disks_with_small_and_large_sectors() {
    let disks = [4096, 16_384, 65_536].map(Mounted::with_sectors_of);
    let [small, large, largest] = disks.each_ref().map(|disk| disk.0.path().join("mount/group"));
    write_and_restart(&[&large, &large, &small, &largest, &large, &small]);
}

/// Runs in each directory in turn, on the files of the run before. True if it saw a spare.
fn write_and_restart(directories: &[&Path]) -> bool {
    let mut random = Pcg64Mcg::seed_from_u64(1);
    let (mut expected, mut saw_spare) = (Vec::new(), false);
    for (run, &directory) in directories.iter().enumerate() {
        let before = directories[run.saturating_sub(1)];
        if before != directory {
            assert!(Command::new("mv").args([before, directory]).status().unwrap().success());
        }
        let (mut replica, committed) = lead(disk(directory), 200_000).unwrap();
        assert!(committed == expected);
        for _ in 0..60 {
            let most = if random.random_ratio(1, 30) {
                5_000_000
            } else {
                1 << random.random_range(1..18)
            };
            let mut data = vec![0; random.random_range(1..most)];
            random.fill_bytes(&mut data);
            let envelope = random.random_bool(0.5).then(|| {
                let end = data.split_off(random.random_range(0..data.len().min(3_000)));
                let (envelope, enveloped) = Envelope::over([(0, &end[..])].into_iter());
                data.extend(enveloped);
                envelope
            });
            let data = Bytes::from(data);
            let index = replica.propose_enveloped(data.clone(), envelope).unwrap();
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
                files(directory).any(|file| file.path().extension() == Some("spare".as_ref()));
        }
    }
    saw_spare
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
fn the_clear_files_of_version_1_open_and_are_then_encrypted() {
    let directory = copy_of_sample();
    assert!(shows(&directory, "state") && shows(&directory, "second"));
    for _ in 0..2 {
        assert_eq!(lead(disk(&directory), 1000).unwrap().1, in_sample());
        assert!(!shows(&directory, "state") && !shows(&directory, "second"));
    }
}

#[test]
fn a_power_loss_at_any_step_of_that_loses_nothing() {
    for (operations, seed) in (0..60).flat_map(|step| (0..20).map(move |seed| (step, seed))) {
        let mut disk = MemoryDisk::new();
        for (path, bytes) in contents(SAMPLE) {
            let name = path.file_name().unwrap().to_str().unwrap();
            disk.append(name, &[&bytes]).and_then(|()| disk.sync(name)).unwrap();
        }
        disk.fail_after(operations);
        let config = Config::new(1, vec![1], 7);
        let opened = Replica::open(config, Box::new(disk.clone()), Duration::ZERO).is_ok();
        assert!(opened || operations < 59, "some steps are never interrupted");
        disk.power_loss(seed);
        assert_eq!(lead(disk.deep_copy(), 1000).unwrap().1, in_sample());
    }
}

#[test]
fn a_wrong_key_is_named_and_changes_no_file() {
    let directory = copy_of_sample();
    lead(disk(&directory), 1000).unwrap();
    for lost in [None, Some("00000000000000000002.snapshot")] {
        lost.inspect(|name| fs::remove_file(directory.path().join(name)).unwrap());
        let before = contents(&directory);
        let disk = FileDisk::open(directory.path(), Key::generate().into()).unwrap();
        // With peers, damage would be dropped and repaired.
        let opened =
            Replica::open(Config::new(1, vec![1, 2, 3], 7), Box::new(disk), Duration::ZERO);
        let error = opened.err().unwrap().to_string();
        assert!(error.contains(&key().id().file_name()), "{error}");
        assert!(contents(&directory) == before);
    }
}

#[test]
fn a_start_with_a_newer_key_leaves_no_file_that_needs_the_old_one() {
    let (directory, keys, newer) =
        (copy_of_sample(), tempfile::tempdir().unwrap(), Key::generate());
    lead(disk(&directory), 1000).unwrap();
    key().save(keys.path()).unwrap();
    let old = fs::File::open(keys.path().join(key().id().file_name())).unwrap();
    old.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    newer.save(keys.path()).unwrap();
    for keys in [Keyring::load_or_create(keys.path()).unwrap(), newer.into()] {
        let disk = FileDisk::open(directory.path(), keys).unwrap();
        assert_eq!(lead(disk, 1000).unwrap().1, in_sample());
    }
}

#[test]
fn enveloped_bytes_that_were_changed_are_neither_taken_nor_read_back() {
    let directory = tempfile::tempdir().unwrap();
    let (mut replica, _) = lead(disk(&directory), 1 << 20).unwrap();
    let (envelope, enveloped) = Envelope::over([(0, &[7; 100_000][..])].into_iter());
    let mut data = [b"password", &enveloped[..]].concat();
    let index = replica.propose_enveloped(data.clone().into(), Some(envelope)).unwrap();
    drive(&mut replica);
    assert!(replica.read(index).unwrap() == data && !shows(&directory, "password"));
    data[50_000] ^= 1;
    assert_eq!(replica.propose_enveloped(data.into(), Some(envelope)), None);

    let (path, mut bytes) = contents(&directory).pop_first().unwrap();
    let start = bytes.windows(32).position(|window| window == &enveloped[..32]).unwrap();
    assert_eq!(start % 4096, 0);
    bytes[start + 50_000] ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(matches!(replica.read(index), Err(Error::Corrupt(_))));
}

#[test]
fn an_excerpt_reads_only_its_runs_and_only_of_an_end_that_lies_on_the_disk_as_it_is() {
    let directory = tempfile::tempdir().unwrap();
    let (mut replica, _) = lead(disk(&directory), 1 << 20).unwrap();
    let (envelope, end) = Envelope::over([(0, &[7; 900_000][..])].into_iter());
    let data = Bytes::from([b"head", &end[..]].concat());
    let indexes = [Some(envelope), None, Some(envelope)].map(|envelope| {
        let index = replica.propose_enveloped(data.clone(), envelope).unwrap();
        drive(&mut replica);
        index
    });
    let runs = &[5..70_000, 70_010..100_000, 800_000..end.len()];
    let expected = Vec::from_iter(runs.iter().map(|run| Bytes::from(end[run.clone()].to_vec())));
    let excerpt = |index| Excerpt { index, end_bytes: end.len(), runs };
    for _ in 0..2 {
        let read = indexes.map(|index| replica.read_excerpt(excerpt(index)).unwrap());
        assert!(read == [Some(expected.clone()), None, Some(expected.clone())]);
        assert_eq!(replica.reread_bytes(), 2 * 200_011);
        assert_eq!(replica.expect_excerpt(excerpt(indexes[0])), 200_011);
        drop(replica);
        (replica, _) = lead(disk(&directory), 1 << 20).unwrap();
    }
    let longer = Excerpt { end_bytes: data.len(), ..excerpt(indexes[0]) };
    assert_eq!(replica.read_excerpt(longer).unwrap(), None);
}

#[test]
fn a_later_format_is_refused_and_left_alone() {
    let directory = copy_of_sample();
    let path = directory.path().join(format!("{:020}.log", 1));
    let mut bytes = fs::read(&path).unwrap();
    bytes[8] = 4;
    let mut checksum = crc32fast::Hasher::new_with_initial(1);
    checksum.update(&[&bytes[..4], &bytes[8..8 + usize::from(bytes[0])]].concat());
    bytes[4..8].copy_from_slice(&checksum.finalize().to_le_bytes());
    fs::write(&path, &bytes).unwrap();
    let opened = lead(disk(&directory), 1000);
    assert!(matches!(opened, Err(Error::Version { version: 4, .. })));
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
