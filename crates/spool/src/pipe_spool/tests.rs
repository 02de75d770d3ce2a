use std::path::Path;

use seine_capture::Frame;
use seine_encryption::Key;
use seine_model::SECOND;

use super::*;
use crate::SpoolFolder;
use seine_intake::intake::Intake;

/// A killed run, whose disk failed at first, leaves four batches of one frame. The journal has the first. Gives the
/// accepted and the late frames once the next run has sent the rest, and what that says was lost.
fn inherit_after(change: impl FnOnce(&Path, &mut Map, &mut Ledger)) -> (u64, u64, Option<String>) {
    let root = tempfile::tempdir().unwrap();
    let folder = || Box::new(SpoolFolder::of_pipes(root.path()));
    let keys = Keyring::from(Key::derive(b"test", "ingress"));
    let open = |nonce| {
        PipeSpool::open((folder(), keys.clone()), "west".into(), nonce, SpoolSize::given(1 << 20))
    };
    let (mut map, mut ledger, mut killed) = (Map::guessed(), Ledger::default(), open(1));
    let (mut intake, mut mark) = (Intake::new(&map.shape, &ledger).unwrap(), FileMark::default());
    intake.follow_rules(&map, 0).unwrap();
    // A file in the folder's place fails every write.
    std::fs::write(folder().path(), "").unwrap();
    for number in 0..4 {
        if number == 2 {
            std::fs::remove_file(folder().path()).unwrap();
        }
        let time = (1 + number) * SECOND;
        let frame = Frame { time, link: 1, data: &[0; 60], wire_len: 60, next_time: None };
        let follows = mark;
        mark.add(&frame);
        intake.accept(&[frame]);
        let (batch, slices) = intake.cut(time);
        let batch = Batch { number, file: mark, ..batch };
        killed.keep_rules(batch.rules, &map);
        killed.keep(follows, batch.clone(), slices);
        (number == 0).then(|| ledger.record(batch, 0));
    }
    assert!(killed.fails());
    killed.try_again(TRY_EVERY);
    assert!(!killed.fails());
    drop(killed);
    change(folder().path(), &mut map, &mut ledger);
    let mut next = open(2);
    let beside_its_input = next.inherit(&ledger, &map, |_| true);
    assert!(beside_its_input.iter().all(|(batch, _)| batch.refusals.is_empty()));
    for (batch, slices) in next.inherit(&ledger, &map, |_| false) {
        let batch = Batch { number: ledger.progress.next_batch, ..batch };
        assert_eq!(ledger.screen(&batch, &slices).unwrap(), None);
        ledger.record(batch, 0);
    }
    (ledger.progress.totals.accepted, ledger.progress.totals.mistimed(), next.loss.take())
}

#[test]
fn new_rules_cost_its_frames_only_if_they_read_more() {
    let wider = r#"rule pattern { on datagram r"^\x07" port 7 { alert client, server } }"#;
    for (added, counts) in [("", (4, 0, None)), (wider, (1, 3, None))] {
        let outcome = inherit_after(|_, map, _| {
            let files = vec![("new.seine".into(), format!("use builtin\n{added}"))];
            let version = map.rules.values_mut().next().unwrap();
            (version.number, version.rules) = (7, RuleSet::from_files(files).into());
        });
        assert_eq!(outcome, counts);
    }
}

#[test]
fn a_damaged_file_costs_only_its_own_frames_and_those_are_counted() {
    let (accepted, late, loss) = inherit_after(|folder, _, _| {
        std::fs::write(folder.join(format!("west.{:016x}.{:016x}", 1, 1)), "damaged").unwrap();
    });
    assert_eq!((accepted, late), (3, 1));
    assert!(loss.unwrap().contains("1 files that cannot be read"));
}

#[test]
fn frames_that_another_file_has_passed_are_reported() {
    let (.., loss) = inherit_after(|_, _, ledger| ledger.file.mark.first_digest ^= 1);
    assert!(loss.unwrap().contains("4 frames"));
}
