use std::collections::BTreeSet;

use rayon::prelude::*;
use seine_cluster::Bug;
use seine_sim::{Outcome, Promise, RESHAPING_SEEDS, simulate};

/// The last 20 grow.
const SEEDS: u64 = 520;

#[test]
fn every_promise_is_kept_through_every_fault() {
    let outcomes: Vec<Outcome> = (0..SEEDS).into_par_iter().map(simulate).collect();
    for outcome in &outcomes {
        assert!(outcome.violation.is_none(), "{outcome}");
    }

    let stories: String = outcomes.iter().map(Outcome::to_string).collect();
    let faults = [
        "is killed",
        "loses power",
        "in a write",
        "is paused",
        "is starved",
        "a turn until",
        "all machines",
        "Cut inwards",
        "Stall both ways",
        "Flaky",
        "to sync",
        "is full",
        "is corrupted in use",
        "is wiped",
        "is rolled back",
        "is destroyed",
        "never returns",
        "presumes",
        "is retired",
        "the whole placement",
        "is sealed",
        "an ambush",
        "stands by",
        "as a standby",
        "is to succeed",
        "takes no writes",
        "spooled by clocks",
        "has taken over",
        "the clock",
        "scale to",
        "SIGTERM",
        "the rules change",
        "malformed frames",
        "opens file 2",
    ];
    for fault in faults {
        assert!(stories.contains(fault), "no run had {fault:?}");
    }
    let statuses = || outcomes.iter().filter_map(|outcome| outcome.status.as_ref());
    let reasons: BTreeSet<_> =
        statuses().flat_map(|s| s.packets.refused_by_reason.keys()).collect();
    assert!(reasons.len() == 5, "frames were only refused as {reasons:?}");
    assert!(statuses().filter(|status| status.trimmed_ns > 0).count() as u64 > SEEDS / 2);
    assert!(statuses().filter(|status| status.alerts >= 10).count() as u64 > SEEDS / 2);
}

#[test]
fn every_promise_is_kept_through_faults_amid_reshapes() {
    let reshaped = (RESHAPING_SEEDS..RESHAPING_SEEDS + 24).into_par_iter().filter(|&seed| {
        let outcome = simulate(seed);
        assert!(outcome.violation.is_none(), "{outcome}");
        outcome.status.unwrap().groups.iter().all(|group| group.name != "partition-0")
    });
    assert!(reshaped.count() > 12);
}

#[test]
fn a_seed_replays_its_run_exactly() {
    let mut fingerprints = BTreeSet::new();
    for seed in 0..30 {
        let (first, again) = (simulate(seed), simulate(seed));
        assert_eq!((first.fingerprint, first.turns), (again.fingerprint, again.turns), "{first}");
        assert_eq!(first.to_string(), again.to_string());
        fingerprints.insert(first.fingerprint);
    }
    assert_eq!(fingerprints.len(), 30);
}

/// Some seed must break one of these promises with the bug, and none without it.
fn assert_caught(bug: Bug, promises: &[Promise]) {
    let outcomes = (0..SEEDS).map(|seed| bug.during(|| simulate(seed)));
    let mut violations = outcomes.filter_map(|outcome| Some((outcome.seed, outcome.violation?)));
    let caught = violations.find(|(_, violation)| promises.contains(&violation.promise));
    let (seed, violation) = caught.unwrap_or_else(|| panic!("{bug:?} went unnoticed"));
    println!("{bug:?} shows at seed {seed}: {violation:?}");
    assert_eq!(simulate(seed).violation, None);
}

fn seeds_with_late_copies_and_a_wrong_clock() -> impl Iterator<Item = u64> {
    (500..1_000).filter(|seed| (85..90).contains(&(seed % 100)))
}

#[test]
fn every_promise_is_kept_beside_late_copies_and_a_wrong_clock() {
    for outcome in seeds_with_late_copies_and_a_wrong_clock().map(simulate) {
        assert!(outcome.violation.is_none(), "{outcome}");
    }
}

#[test]
fn a_late_copy_that_is_granted_and_a_leaders_own_clock_are_caught() {
    for bug in [Bug::GrantLateCopies, Bug::SaveByOwnClock] {
        let seeds = seeds_with_late_copies_and_a_wrong_clock();
        let mut violations = seeds.filter_map(|seed| bug.during(|| simulate(seed)).violation);
        assert!(violations.any(|it| it.promise == Promise::Kept), "{bug:?} went unnoticed");
    }
}

#[test]
fn a_replica_that_goes_by_more_than_its_log_is_caught() {
    assert_caught(Bug::RetainByOwnMap, &[Promise::Alike]);
}

const WRONG_ANSWERS: &[Promise] =
    &[Promise::SameAlerts, Promise::SavedOnce, Promise::AppliedOnce, Promise::RefusalsCounted];

#[test]
fn overlapping_updates_that_are_kept_are_caught() {
    assert_caught(Bug::KeepOverlappingUpdates, WRONG_ANSWERS);
}

#[test]
fn an_acknowledgement_before_the_sync_is_caught() {
    assert_caught(Bug::AcknowledgeBeforeSync, WRONG_ANSWERS);
}

/// Workers notice the gap and stop, so the answer is missing rather than wrong.
#[test]
fn a_journal_trimmed_early_is_caught() {
    assert_caught(Bug::TrimJournalEarly, &[Promise::Converges]);
}

/// Most often a replica finds that its leader contradicts a committed entry, and stops.
#[test]
fn a_vote_from_an_old_disk_is_caught() {
    assert_caught(Bug::VoteFromOldDisk, &[WRONG_ANSWERS, &[Promise::Converges]].concat());
}

/// Later reports then leave a gap, so the answer is missing more often than wrong.
#[test]
fn a_follower_that_leads_without_applying_what_it_logged_is_caught() {
    assert_caught(Bug::SkipBacklog, &[WRONG_ANSWERS, &[Promise::Converges]].concat());
}

/// A new leader then lacks a span that nobody can make again.
#[test]
fn a_checkpoint_after_output_that_is_not_committed_is_caught() {
    assert_caught(Bug::CheckpointEarly, &[WRONG_ANSWERS, &[Promise::Converges]].concat());
}

#[test]
fn a_blind_spot_that_a_shard_forgets_is_caught() {
    assert_caught(Bug::ForgetBlindSpots, &[Promise::SameAlerts]);
}

#[test]
fn a_blind_spot_with_no_loss_is_caught() {
    assert_caught(Bug::AlwaysBlind, &[Promise::Vigilant]);
}

#[test]
fn a_refused_answer_that_is_taken_for_silence_is_caught() {
    assert_caught(Bug::HideBlindSpots, &[Promise::Innocent]);
}

#[test]
fn an_overload_in_which_nothing_is_shed_is_caught() {
    assert_caught(Bug::NeverShed, &[Promise::OnTime, Promise::Converges]);
}

#[test]
fn a_frame_that_two_captures_both_send_is_caught() {
    assert_caught(Bug::SpliceWithoutOverlap, &[Promise::AppliedOnce]);
}
