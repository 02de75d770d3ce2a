//! The forwarded file through crashes and rotations, at chosen points and at random.

use std::fs::{self, File};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use flate2::write::GzEncoder;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use rustix::fs::{Advice, fadvise};
use seine_cluster::SavedAlert;
use seine_forward::{EveFile, Written};
use seine_model::{Addr, Alert, Endpoints};
use serde_json::{Value, json};
use tempfile::TempDir;

fn log(offsets: Range<u64>) -> Vec<SavedAlert> {
    let (client, server) = (Addr::v4(1), Addr::v4(2));
    let alert = Alert {
        cause: None,
        time: 0,
        endpoints: Endpoints { client, server, client_port: 1, server_port: 2, proto: 6, zone: 0 },
        rule: "scan".into(),
        subject: "someone".into(),
        window_start_s: 0,
        signature_id: 1,
        revision: 1,
        signature: "Scan".into(),
        category: "Scans".into(),
        severity: 2,
        technique: String::new(),
        evidence: Vec::new(),
    };
    offsets.map(|offset| SavedAlert { offset, saved_at: offset, alert: alert.clone() }).collect()
}

fn lines(offsets: Range<u64>) -> String {
    log(offsets).iter().map(SavedAlert::eve_line).collect()
}

struct Logs {
    dir: TempDir,
    rotations: usize,
}

impl Logs {
    fn new() -> Self {
        Self { dir: TempDir::new().unwrap(), rotations: 0 }
    }

    fn path(&self, suffix: impl std::fmt::Display) -> PathBuf {
        self.dir.path().join(format!("eve.json{suffix}"))
    }

    fn open(&self) -> EveFile {
        EveFile::open(&self.path(""), None).unwrap()
    }

    fn next_rotated(&mut self) -> PathBuf {
        self.rotations += 1;
        self.path(format_args!(".{}", self.rotations))
    }

    fn rename(&mut self) {
        fs::rename(self.path(""), self.next_rotated()).unwrap();
        File::create(self.path("")).unwrap();
    }

    fn copy(&mut self) {
        fs::copy(self.path(""), self.next_rotated()).unwrap();
    }

    fn truncate(&self) {
        File::create(self.path("")).unwrap();
    }

    fn state_path(&self) -> PathBuf {
        self.dir.path().join(".eve.json.forwarder/state.json")
    }

    /// What a forwarder leaves that dies in the middle of writing `offsets`.
    fn scribble(&self, offsets: Range<u64>, text: &str) {
        let mut state: Value =
            serde_json::from_slice(&fs::read(self.state_path()).unwrap()).unwrap();
        state["writing"] = json!(offsets);
        fs::write(self.state_path(), state.to_string()).unwrap();
        File::options().append(true).open(self.path("")).unwrap().write_all(text.as_ref()).unwrap();
    }

    /// What 0.1.0 to 0.4.0 saved.
    fn leave_earlier_state(&self, offsets: Range<u64>) {
        let (first, next) = (offsets.start, offsets.end);
        let state = json!({"format": 4, "first": first, "begun_unix_s": 1, "next": next});
        fs::create_dir(self.state_path().parent().unwrap()).unwrap();
        fs::write(self.state_path(), state.to_string()).unwrap();
    }

    /// Moves the file into a new `folder`, as `olddir` does.
    fn move_to(&self, folder: &Path) -> PathBuf {
        fs::create_dir_all(folder).unwrap();
        fs::rename(self.path(""), folder.join("eve.json.1")).unwrap();
        folder.join("eve.json.1")
    }

    /// Oldest first.
    fn all(&self) -> String {
        let paths = (1..=self.rotations).map(|nth| self.path(format_args!(".{nth}")));
        paths.chain([self.path("")]).map(|path| fs::read_to_string(path).unwrap()).collect()
    }
}

fn compress(path: &Path) {
    let packed = File::create(format!("{}.gz", path.display())).unwrap();
    let mut packed = GzEncoder::new(packed, Default::default());
    packed.write_all(&fs::read(path).unwrap()).unwrap();
    packed.finish().unwrap();
    fs::remove_file(path).unwrap();
}

fn catch_up(file: &mut EveFile, end: u64) {
    while file.append(&log(file.next()..end)).unwrap() == Written::Rotated {}
}

#[test]
fn a_line_torn_at_any_byte_is_written_again() {
    let (logs, line) = (Logs::new(), lines(2..3));
    for cut in (0..=line.len()).filter(|cut| cut % 16 == 0 || cut.min(&(line.len() - cut)) < &16) {
        fs::write(logs.path(""), lines(0..2) + &line[..cut]).unwrap();
        catch_up(&mut logs.open(), 4);
        assert_eq!(logs.all(), lines(0..4), "cut at {cut}");
    }
}

#[test]
fn a_hole_that_a_power_cut_leaves_in_the_last_write_is_filled() {
    let logs = Logs::new();
    catch_up(&mut logs.open(), 2);
    let mut unsynced = lines(2..40);
    unsynced.replace_range(4_096..8_192, &"\0".repeat(4_096));
    logs.scribble(2..40, &unsynced);
    catch_up(&mut logs.open(), 40);
    assert_eq!(logs.all(), lines(0..40));
}

#[test]
fn what_copytruncate_drops_is_written_again() {
    let mut logs = Logs::new();
    let mut file = logs.open();
    catch_up(&mut file, 3);
    logs.copy();
    catch_up(&mut file, 6);
    logs.truncate();
    assert_eq!(logs.all(), lines(0..3));
    catch_up(&mut file, 6);
    assert_eq!(logs.all(), lines(0..6));
}

#[test]
fn a_copy_of_nothing_but_a_torn_line_is_emptied() {
    let mut logs = Logs::new();
    drop(logs.open());
    logs.scribble(0..4, &lines(0..1)[..9]);
    logs.copy();
    logs.truncate();
    catch_up(&mut logs.open(), 4);
    assert_eq!(logs.all(), lines(0..4));
}

/// The copy has 0..3, the truncation dropped 3..5, and the file has 5..7.
fn truncated_just_before_a_write() -> Logs {
    let mut logs = Logs::new();
    catch_up(&mut logs.open(), 3);
    logs.copy();
    catch_up(&mut logs.open(), 5);
    logs.truncate();
    logs.scribble(5..7, &lines(5..7));
    logs
}

#[test]
fn a_truncation_just_before_a_write_leaves_no_hole() {
    let logs = truncated_just_before_a_write();
    catch_up(&mut logs.open(), 8);
    assert_eq!(logs.all(), lines(0..8));
}

#[test]
fn a_compressed_file_says_where_to_go_on() {
    let logs = Logs::new();
    drop(logs.open());
    logs.scribble(0..9_001, &lines(0..9_000));
    compress(&logs.move_to(logs.dir.path()));
    assert_eq!(logs.open().next(), 9_000);
}

#[test]
fn without_its_state_it_does_not_repeat_the_rotated_files() {
    let logs = Logs::new();
    catch_up(&mut logs.open(), 5);
    compress(&logs.move_to(logs.dir.path()));
    fs::remove_dir_all(logs.dir.path().join(".eve.json.forwarder")).unwrap();
    let error = EveFile::open(&logs.path(""), None).err().unwrap().to_string();
    assert!(error.contains("--from 5"), "{error}");
    assert_eq!(EveFile::open(&logs.path(""), Some(5)).unwrap().next(), 5);
}

#[test]
fn a_rotated_file_may_keep_its_extension_and_is_told_from_another_forwarders() {
    for (rotated, folder) in [("eve.1.json", ""), ("eve-20270104.json", "site")] {
        let logs = Logs::new();
        fs::create_dir_all(logs.dir.path().join(folder)).unwrap();
        let other = logs.dir.path().join(folder).join("eve-2.json");
        catch_up(&mut EveFile::open(&other, None).unwrap(), 9);
        fs::copy(&other, logs.dir.path().join("eve-2.1.json")).unwrap();
        catch_up(&mut logs.open(), 5);
        fs::rename(logs.path(""), logs.dir.path().join(rotated)).unwrap();
        fs::remove_dir_all(logs.state_path().parent().unwrap()).unwrap();
        let error = EveFile::open(&logs.path(""), None).err().unwrap().to_string();
        assert!(error.contains("--from 5"), "{error}");
    }
}

#[test]
fn the_saved_state_covers_a_file_that_was_taken_away() {
    let logs = Logs::new();
    let version_1 = r#"{"format":1,"first":2,"begun_unix_s":1799064000,"next":7,
        "last":{"offset":6,"saved_at":"1970-01-01T00:00:00.000000+0000"}}"#;
    let folder = logs.dir.path().join(".eve.json.forwarder");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("state.json"), version_1).unwrap();
    fs::write(folder.join(".tmp-of-a-crash"), "{").unwrap();
    catch_up(&mut logs.open(), 9);
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 2);
    assert_eq!(logs.all(), lines(7..9));
    fs::remove_file(logs.path("")).unwrap();
    assert_eq!(logs.open().next(), 9);
}

#[test]
fn an_empty_rotated_file_takes_nothing_back() {
    let logs = Logs::new();
    catch_up(&mut logs.open(), 5);
    fs::remove_file(logs.path("")).unwrap();
    File::create(logs.path(".1")).unwrap();
    assert_eq!(logs.open().next(), 5);
}

#[test]
fn a_gap_that_retention_left_is_no_reason_to_erase_or_repeat() {
    let mut logs = Logs::new();
    let mut file = logs.open();
    logs.rename();
    catch_up(&mut file, 0);
    file.append(&log(7..9)).unwrap();
    drop(file);
    let mut file = logs.open();
    assert_eq!(logs.all(), lines(7..9));
    logs.rename();
    catch_up(&mut file, 10);
    assert_eq!(logs.all(), lines(7..10));
}

#[test]
fn early_lines_stay_if_the_log_cannot_give_them_again() {
    let logs = truncated_just_before_a_write();
    let mut file = logs.open();
    while file.append(&log(file.next().max(6)..9)).unwrap() == Written::Rotated {}
    assert_eq!(logs.all(), lines(0..3) + &lines(5..9));
}

#[test]
fn an_export_is_not_taken_for_a_rotated_file() {
    for (suffix, was_writing) in [(".all", false), (".20270106", false), (".20270106", true)] {
        let logs = Logs::new();
        catch_up(&mut logs.open(), 3);
        if was_writing {
            logs.scribble(3..5, "");
        }
        fs::write(logs.path(suffix), lines(0..9)).unwrap();
        fs::remove_file(logs.path("")).unwrap();
        assert_eq!(logs.open().next(), 3, "{suffix}");
    }
}

#[test]
fn a_neighbour_that_cannot_be_read_is_passed_over() {
    let mut logs = Logs::new();
    let mut file = logs.open();
    catch_up(&mut file, 3);
    std::os::unix::fs::symlink(logs.path(".loop"), logs.path(".loop")).unwrap();
    logs.copy();
    logs.truncate();
    catch_up(&mut file, 5);
    assert_eq!(logs.all(), lines(0..5));
}

#[test]
fn a_file_is_followed_into_another_folder_after_a_kill() {
    for (is_far, is_compressed) in [(false, false), (false, true), (true, false), (true, true)] {
        let (logs, far) = (Logs::new(), TempDir::new().unwrap());
        let folder = if is_far { far.path().into() } else { logs.dir.path().join("old") };
        let mut file = logs.open();
        if is_far {
            logs.move_to(&folder);
        }
        catch_up(&mut file, 3);
        drop(file);
        logs.scribble(3..9, &lines(3..6));
        let moved = logs.move_to(&folder);
        if is_compressed {
            compress(&moved);
        }
        assert_eq!(logs.open().next(), 6, "far {is_far}, compressed {is_compressed}");
    }
}

#[test]
fn a_truncation_with_no_copy_in_sight_repeats_only_the_last_seconds() {
    for (seconds_later, next) in [(0, 0), (3_600, 3)] {
        let logs = Logs::new();
        let at = SystemTime::now() + Duration::from_secs(seconds_later);
        catch_up(&mut logs.open(), 3);
        let copied_and_emptied =
            fs::FileTimes::new().set_accessed(at + Duration::from_secs(1)).set_modified(at);
        File::create(logs.path("")).unwrap().set_times(copied_and_emptied).unwrap();
        assert_eq!(logs.open().next(), next);
    }
}

#[test]
#[should_panic(expected = "repeated")]
fn known_issue_a_write_is_repeated_if_its_file_is_gone_after_a_kill() {
    let logs = Logs::new();
    catch_up(&mut logs.open(), 3);
    logs.scribble(3..5, &lines(3..5));
    fs::remove_file(logs.path("")).unwrap();
    assert!(logs.open().next() == 5, "repeated");
}

#[test]
fn a_slow_copytruncate_whose_copy_is_out_of_sight_loses_no_line() {
    let logs = Logs::new();
    catch_up(&mut logs.open(), 3);
    // The copy was made before those lines, and the truncation comes long after them.
    let truncated = SystemTime::now() + Duration::from_secs(3_600);
    File::create(logs.path("")).unwrap().set_modified(truncated).unwrap();
    assert!(logs.open().next() == 0, "lost");
}

#[test]
fn a_slow_copytruncate_repeats_only_what_came_after_its_copy_and_only_once() {
    let (logs, later) = (Logs::new(), SystemTime::now() + Duration::from_secs(3_600));
    catch_up(&mut logs.open(), 3);
    let copied = fs::FileTimes::new().set_accessed(SystemTime::UNIX_EPOCH);
    File::open(logs.path("")).unwrap().set_times(copied).unwrap();
    for next in [3, 7] {
        catch_up(&mut logs.open(), 5);
        catch_up(&mut logs.open(), 7);
        File::create(logs.path("")).unwrap().set_modified(later).unwrap();
        assert_eq!(logs.open().next(), next);
    }
}

#[test]
fn a_read_that_sets_no_access_time_spares_its_lines_a_repeat() {
    let (logs, later) = (Logs::new(), SystemTime::now() + Duration::from_secs(3_600));
    let mut file = logs.open();
    catch_up(&mut file, 3);
    let reader = File::options().read(true).custom_flags(libc::O_NOATIME).open(logs.path(""));
    assert_eq!(std::io::read_to_string(reader.unwrap()).unwrap(), lines(0..3));
    catch_up(&mut file, 5);
    File::create(logs.path("")).unwrap().set_modified(later).unwrap();
    catch_up(&mut file, 5);
    assert_eq!(logs.all(), lines(3..5));
}

#[test]
#[ignore = "needs extended attributes in the temporary folder"]
fn without_its_state_it_knows_a_dated_rotation_of_any_mode() {
    let logs = Logs::new();
    catch_up(&mut logs.open(), 5);
    let rotated = logs.dir.path().join("eve-20270107.json");
    fs::rename(logs.path(""), &rotated).unwrap();
    fs::set_permissions(rotated, fs::Permissions::from_mode(0o644)).unwrap();
    fs::remove_dir_all(logs.state_path().parent().unwrap()).unwrap();
    let error = EveFile::open(&logs.path(""), None).err().unwrap().to_string();
    assert!(error.contains("--from 5"), "{error}");
}

#[test]
fn a_first_forwarder_starts_beside_a_dated_export() {
    let logs = Logs::new();
    let export = logs.dir.path().join("eve-20270107.json");
    fs::write(&export, lines(0..5)).unwrap();
    fs::set_permissions(export, fs::Permissions::from_mode(0o644)).unwrap();
    assert_eq!(logs.open().next(), 0);
}

#[test]
#[ignore = "needs extended attributes in the temporary folder"]
fn it_does_so_too_if_the_export_has_its_own_mode() {
    let logs = Logs::new();
    let export = logs.dir.path().join("eve-20270107.json");
    fs::write(&export, lines(0..5)).unwrap();
    fs::set_permissions(export, fs::Permissions::from_mode(0o640)).unwrap();
    assert_eq!(logs.open().next(), 0);
}

#[test]
fn a_state_of_an_earlier_release_goes_on_after_a_kill_and_a_rotation() {
    // In the second, retention had left a gap before the file's first line.
    for (first, is_compressed) in [(4, false), (2, false), (4, true)] {
        let logs = Logs::new();
        logs.leave_earlier_state(first..6);
        fs::write(logs.path(".3"), lines(0..2)).unwrap();
        fs::write(logs.path(".2"), lines(4..8) + &lines(8..9)[..50]).unwrap();
        fs::write(logs.path(".1"), "").unwrap();
        fs::write(logs.path(".export"), lines(4..20)).unwrap();
        if is_compressed {
            compress(&logs.path(".2"));
        }
        assert_eq!(logs.open().next(), 8, "from {first}");
    }
}

#[test]
fn lines_that_were_not_confirmed_are_read_from_the_disk() {
    let bytes_from_disk = |read: &dyn Fn()| {
        let count = || {
            let io = fs::read_to_string("/proc/thread-self/io").unwrap_or_default();
            io.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap_or(0)
        };
        let before: usize = count();
        read();
        count() - before
    };
    let (logs, unconfirmed) = (Logs::new(), lines(0..2_000));
    drop(logs.open());
    logs.scribble(0..2_000, &unconfirmed);
    let recovery = bytes_from_disk(&|| assert_eq!(logs.open().next(), 2_000));
    // Nothing, where the file system has no disk.
    let uncached = bytes_from_disk(&|| {
        fadvise(File::open(logs.path("")).unwrap(), 0, None, Advice::DontNeed).unwrap();
        fs::read(logs.path("")).unwrap();
    });
    assert!(recovery >= uncached.min(unconfirmed.len()) / 2, "{recovery} of {uncached}");
}

#[test]
fn a_second_forwarder_is_turned_away() {
    let logs = Logs::new();
    let reader = std::fs::File::create(logs.path("")).unwrap();
    reader.lock_shared().unwrap();
    let _first = logs.open();
    let link = logs.path("").with_file_name("link.json");
    std::os::unix::fs::symlink(logs.path(""), &link).unwrap();
    fs::hard_link(logs.path(""), logs.path(".hard")).unwrap();
    for path in [logs.path(""), link, logs.path(".hard")] {
        let error = EveFile::open(&path, None).err().unwrap();
        assert!(error.to_string().contains("another forwarder"), "{error}");
    }
}

#[derive(Clone, Debug)]
enum Step {
    Write(u64),
    /// After this many bytes of a write.
    Die(usize),
    Rename,
    Copy,
    Truncate,
}

fn step() -> impl Strategy<Value = Step> {
    let rotation = prop_oneof![Just(Step::Rename), Just(Step::Copy), Just(Step::Truncate)];
    prop_oneof![(0..4u64).prop_map(Step::Write), (0..1_200usize).prop_map(Step::Die), rotation]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 64,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Default::default()
    })]

    #[test]
    fn the_files_hold_each_alert_once(steps in prop::collection::vec(step(), 0..24)) {
        let (mut logs, mut end, mut copied) = (Logs::new(), 0, false);
        let mut running = Some(logs.open());
        for step in steps {
            match step {
                Step::Write(more) => {
                    end += more;
                    catch_up(running.get_or_insert_with(|| logs.open()), end);
                }
                Step::Die(bytes) => {
                    let mut file = running.take().unwrap_or_else(|| logs.open());
                    catch_up(&mut file, end);
                    logs.scribble(end..end + 4, &lines(end..end + 4)[..bytes]);
                    end += 4;
                }
                Step::Rename if !copied => logs.rename(),
                Step::Copy if !std::mem::replace(&mut copied, true) => logs.copy(),
                Step::Truncate if std::mem::take(&mut copied) => logs.truncate(),
                _ => {}
            }
        }
        if copied {
            logs.truncate();
        }
        catch_up(&mut running.unwrap_or_else(|| logs.open()), end);
        prop_assert_eq!(logs.all(), lines(0..end));
    }

    #[test]
    fn somebody_elses_file_is_left_alone(text in "[ -z]\\PC{0,40}(\n\\PC{0,40}){0,3}") {
        let logs = Logs::new();
        fs::write(logs.path(""), &text).unwrap();
        prop_assert!(EveFile::open(&logs.path(""), None).is_err());
        prop_assert_eq!(logs.all(), text);
    }
}
