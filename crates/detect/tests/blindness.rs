//! With a receipt's blind spots, lost frames accuse nobody, and the pairs that were kept still
//! show a scan.

use std::collections::BTreeSet;
use std::sync::Arc;

use seine_capture::{Frames, Next, Refusal};
use seine_detect::{
    Absence, BlindSpot, Detector, Groups, Options, Reach, Receipt, Reference, RefusedRange, Share,
    SourceReceipt,
};
use seine_model::{SECOND, Time};
use seine_rules::RuleSet;
use seine_trace::Spec;

/// Names each try that rests on silence or was refused, so that a single wrong one shows.
const EACH_MISS: &str = "
rule miss { on contact_missed { alert client, client_port, server, server_port } }
rule failure { on attempt_failed { alert client, client_port, server, server_port } }
rule probe { on probe_unanswered { alert client, client_port, server, server_port } }";

fn spec() -> Spec {
    "rate=20k,seconds=12,taps=2,tiny=true,attacks=none,scan=2500".parse().unwrap()
}

fn subjects(rules: &RuleSet, receipt: &Receipt) -> BTreeSet<(String, String)> {
    // As a user would get it.
    let receipt = serde_json::from_str(&serde_json::to_string(receipt).unwrap()).unwrap();
    let detector = Arc::new(Detector::compile(rules).unwrap());
    let options = Options { receipt: Some(receipt), ..Options::new(detector) };
    let inputs = (0..2).map(|tap| (format!("tap{tap}"), Box::new(spec().tap(tap)) as _));
    let mut subjects = BTreeSet::new();
    Reference::run(inputs.collect(), options, |a| _ = subjects.insert((a.rule, a.subject)));
    subjects
}

/// The tap refuses these groups in each of these spans of milliseconds.
fn refusing(tap: usize, spans: &[(Time, Time)], groups: Groups) -> SourceReceipt {
    let (mut frames, mut times) = (spec().tap(tap as _), Vec::new());
    while let Ok(Next::Frame(frame)) = frames.next() {
        times.push(frame.time);
    }
    let mut receipt = SourceReceipt { name: format!("tap{tap}"), ..SourceReceipt::default() };
    for span in spans {
        let [from_ns, until_ns] =
            [span.0, span.1].map(|ms| spec().start_time() + ms * SECOND / 1000);
        let [before, last] =
            [from_ns, until_ns].map(|end| times.partition_point(|t| *t < end) as u64);
        let share =
            (groups != Groups::ALL).then_some(Share { groups, count: 1, ..Share::default() });
        let reason = Refusal::Overload;
        receipt.refusals.push(RefusedRange { first: before + 1, last, reason, share });
        receipt.blind_spots.push(BlindSpot { groups, ..BlindSpot::of_all(from_ns..until_ns) });
    }
    receipt
}

/// Returns the subjects that are left.
#[track_caller]
fn assert_accuses_nobody(rules: &RuleSet, mut receipt: Receipt) -> BTreeSet<(String, String)> {
    let (whole, left) = (subjects(rules, &Receipt::default()), subjects(rules, &receipt));
    assert_eq!(left.difference(&whole).collect::<Vec<_>>(), Vec::<&(String, String)>::new());
    receipt.absences.clear();
    receipt.sources.iter_mut().for_each(|source| source.blind_spots.clear());
    assert!(!subjects(rules, &receipt).is_subset(&whole), "without blind spots, some are accused");
    left
}

fn each_miss() -> RuleSet {
    RuleSet::from_files(vec![("miss.seine".into(), EACH_MISS.into())])
}

#[test]
fn taps_that_shed_different_shares_accuse_nobody_and_keep_most_of_what_both_saw() {
    let all = subjects(&each_miss(), &Receipt::default()).len();
    for [kept, also_kept] in [[192, 170], [102, 120]] {
        let shed = |tap, kept| refusing(tap, &[(0, 13_000)], (kept..=255).collect());
        let sources = vec![shed(0, kept), shed(1, also_kept)];
        let left = assert_accuses_nobody(&each_miss(), Receipt { sources, ..Receipt::default() });
        assert!(left.len() * 256 > all * usize::from(kept.min(also_kept)) * 9 / 10);
    }
}

#[test]
fn a_missing_tap_accuses_nobody_and_misses_count_again_after_it() {
    let mut gone = refusing(1, &[(3_000, 6_000)], Groups::ALL);
    let BlindSpot { from_ns, until_ns, .. } = gone.blind_spots.remove(0);
    let absences =
        vec![Absence { source: gone.name.clone(), from_ns, until_ns, reach: Reach::Everyone }];
    let receipt = Receipt { sources: vec![gone], absences, ..Receipt::default() };
    let left = assert_accuses_nobody(&each_miss(), receipt);
    assert!(left.iter().filter(|(rule, _)| rule == "failure").count() > 7 * 2_500);
}
