//! Floods and overloads at a cluster that its honest traffic keeps half busy.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use seine_model::tcp;

use super::wires::{Wire, each, scan, scanners};
use super::{EAST, Mirror, Scene, Stage, WEST, stage};
use crate::check;
use crate::floods::{datagram, ip, segment};
use crate::slow_shard::{Overload, billed};
use crate::world::{LinkFault, Side};

const VICTIM: u32 = 0xc613_0001;
const HONEST_PER_S: u32 = 1_000;
const HEALTHY: Duration = Duration::from_secs(1);
/// What an alert may take at a flood's onset, and from so many seconds after it.
const AT_ONSET: Duration = Duration::from_secs(8);
const AFTERWARDS_S: f64 = 2.0;
const ONSET_LASTS_S: f64 = 30.0;

/// Makes a frame of a random word and the second.
pub(super) type Forgery = fn(u64, f64) -> Vec<u8>;

fn stranger(word: u64) -> (u32, u16) {
    (0x2000_0000 | word as u32 >> 3, 1_024 | (word >> 32) as u16)
}

fn syn(from: (u32, u16), to: u32) -> Vec<u8> {
    segment([from, (to, 443)], tcp::SYN, [7, 0], b"")
}

pub(super) const ON_ONE_HOST: Forgery = |word, _| syn(stranger(word), VICTIM);

pub(super) fn flood(forge: Forgery, per_s: u32, span: Range<f64>) -> Wire {
    let (start, count) = (span.start, u64::from(per_s / 200));
    each(0.005, span, |nth| {
        let words =
            (0..count).map(|it| seine_model::split_mix::<1>(u64::from(nth) * count + it)[0]);
        words.map(|word| forge(word, start + 0.005 * f64::from(nth))).collect()
    })
}

/// Calls of 200 pairs, and a scanner in each half second.
pub(super) fn honest(span: Range<f64>) -> Wire {
    let count = HONEST_PER_S / 50;
    let call = |nth: u32| {
        let mut ends = [(0x0a64_0000 + nth % 200, 5_004), (0x0a65_0001, 5_004)];
        ends.rotate_left(nth as usize / 200 % 2);
        datagram(ends, &nth.to_be_bytes())
    };
    let calls =
        each(0.02, span.clone(), |nth| (nth * count..(nth + 1) * count).map(call).collect());
    [calls, scanners(1, 0.5, span)].concat()
}

/// Two workers, each of which takes so long for a packet.
fn costing<const MICROS: u64>(wires: impl Into<Vec<Wire>>) -> Stage {
    Stage {
        equip: |scenario| {
            let (span, packet_cost) =
                (Duration::ZERO..Duration::from_secs(999), Duration::from_micros(MICROS));
            scenario.overload = Some(Overload { span, packet_cost, flow_packets: 0, factor: 0.5 });
            (scenario.worker_nodes, scenario.worker_clock) = (vec![1; 2], billed);
        },
        ..stage(3, 2, wires)
    }
    .with(|charter| charter.shape.shards = 8)
}

pub(super) fn half_busy(wires: impl Into<Vec<Wire>>) -> Stage {
    costing::<900>(wires)
}

impl Scene {
    /// Gives the share of the forged frames that were refused.
    #[track_caller]
    fn assert_costs_only_floods(&mut self, forged: u32) -> f64 {
        self.pass(2.0);
        self.audit();
        self.named();
        let (scenario, record) = (&self.run.site.scenario, &self.run.site.record.lock());
        let is_honest = |subject: &str| subject.starts_with("10.") && !subject.starts_with("10.1.");
        let named = record.alerts.values().find(|(it, _)| is_honest(&it.alert.subject));
        assert!(named.is_none(), "{named:?}");
        check::only_floods_are_refused(scenario, record).unwrap() as f64 / f64::from(forged)
    }

    #[track_caller]
    fn assert_is_soon_on_time(&self, onset: f64) {
        assert!(self.slowest_alert() <= AT_ONSET, "{:?}", self.slowest_alert());
        let later =
            Vec::from_iter(self.named().into_iter().filter(|it| it.dated >= onset + ONSET_LASTS_S));
        assert!(
            !later.is_empty() && later.iter().all(|it| it.read - it.dated <= AFTERWARDS_S),
            "{later:?}"
        );
    }

    pub(super) fn start_taps(&mut self) -> Vec<usize> {
        let taps = 0..self.run.site.scenario.sources.len();
        let ingresses = Vec::from_iter(taps.map(|tap| self.ingress(tap, Mirror::First, false)));
        self.start(&ingresses);
        ingresses
    }

    fn end(&mut self, ingresses: &[usize]) {
        self.catch_up(check::LONGEST_DELAY.as_secs_f64());
        for &id in ingresses {
            self.stop(id);
            self.wait_for_exit(id, 20.0);
        }
    }
}

const OVER_A_NETWORK: Forgery = |word, _| syn(stranger(word), VICTIM ^ (word >> 48) as u32);
const MOVING: Forgery = |word, at| syn(stranger(word), VICTIM + ((at as u32) << 20));
const COUNTING_UPWARDS: Forgery =
    |word, at| syn((0x2000_0000 + (at * 1e6) as u32 + word as u32 % 5_000, 40_000), VICTIM);
const OUTBOUND: Forgery =
    |word, _| syn((VICTIM ^ (word >> 48) as u32, 1_024 | word as u16), stranger(word).0);
const QUERIES: Forgery = |word, _| query(stranger(word), word);
const DATAGRAMS: Forgery = |word, _| datagram([stranger(word), (VICTIM, 80)], &[7; 48]);
const FRAGMENTS: Forgery =
    |word, _| ip([stranger(word).0, VICTIM], 17, (word as u32) << 16 | 0x2010, &[7; 48]);

fn query(from: (u32, u16), word: u64) -> Vec<u8> {
    let name = format!("\x08{:08x}\x06victim\x03com\0\0\x01\0\x01", word >> 32);
    let message = [&[0, 1, 1, 0, 0, 1, 0, 0, 0, 0, 0, 0], name.as_bytes()].concat();
    datagram([from, (VICTIM, 53)], &message)
}

/// A burst is a flood's first second, and must lose nothing.
mod known_issue_alerts_wait_at_the_onset_of {
    use super::*;

    fn assert_alerts_do_not_wait_for(forge: Forgery, per_s: u32) {
        let slowest = Cell::new(Duration::ZERO);
        half_busy([[honest(0.0..16.0), flood(forge, per_s, 6.0..13.0)].concat()]).play(|scene| {
            let tap = scene.writer(EAST);
            scene.end(&[tap]);
            let refused = scene.assert_costs_only_floods(7 * per_s);
            // The workers make the smallest up within 5 s, so it is a burst.
            assert!(if per_s <= 3_000 { refused == 0.0 } else { refused > 0.5 }, "{refused}");
            assert!(scene.slowest_alert() <= AT_ONSET, "{:?}", scene.slowest_alert());
            slowest.set(slowest.get().max(scene.slowest_alert()));
        });
        assert!(slowest.get() <= HEALTHY, "the onset took {:?}", slowest.get());
    }

    macro_rules! cases {
        ($($name:ident: $forge:expr, $per_s:expr;)*) => {$(
            #[test]
            #[should_panic(expected = "the onset took")]
            fn $name() {
                assert_alerts_do_not_wait_for($forge, $per_s);
            }
        )*};
    }

    cases! {
        a_flood_on_one_host: ON_ONE_HOST, 3_000;
        one_of_ten_times_what_the_workers_can_take: ON_ONE_HOST, 20_000;
        one_over_a_network: OVER_A_NETWORK, 5_000;
        one_that_moves_each_second: MOVING, 5_000;
        one_whose_sources_count_upwards: COUNTING_UPWARDS, 5_000;
        an_outbound_one: OUTBOUND, 5_000;
        one_of_queries: QUERIES, 5_000;
        one_of_datagrams: DATAGRAMS, 5_000;
        one_of_fragments: FRAGMENTS, 5_000;
    }
}

fn assert_costs_only_itself(forge: Forgery, per_s: u32) {
    half_busy([[honest(0.0..42.0), flood(forge, per_s, 6.0..40.0)].concat()]).play(|scene| {
        let tap = scene.writer(EAST);
        scene.end(&[tap]);
        let refused = scene.assert_costs_only_floods(34 * per_s);
        scene.assert_is_soon_on_time(6.0);
        assert!(refused > 0.25, "{refused}");
    });
}

#[test]
fn a_lasting_flood_on_one_host_costs_only_itself() {
    assert_costs_only_itself(ON_ONE_HOST, 3_000);
}

#[test]
fn so_does_one_that_is_only_a_little_too_much() {
    assert_costs_only_itself(ON_ONE_HOST, 1_600);
}

#[test]
fn so_does_one_of_ten_times_what_the_workers_can_take() {
    assert_costs_only_itself(ON_ONE_HOST, 20_000);
}

#[test]
fn so_does_one_over_a_network() {
    assert_costs_only_itself(OVER_A_NETWORK, 5_000);
}

#[test]
fn so_does_one_that_moves_each_second() {
    assert_costs_only_itself(MOVING, 5_000);
}

#[test]
fn so_does_one_whose_sources_count_upwards() {
    assert_costs_only_itself(COUNTING_UPWARDS, 5_000);
}

#[test]
fn so_does_an_outbound_one() {
    assert_costs_only_itself(OUTBOUND, 5_000);
}

#[test]
fn so_does_one_of_queries() {
    assert_costs_only_itself(QUERIES, 5_000);
}

#[test]
fn so_does_one_of_queries_from_one_socket() {
    assert_costs_only_itself(|word, _| query((0x2000_0001, 5_353), word), 5_000);
}

#[test]
fn so_does_one_of_datagrams() {
    assert_costs_only_itself(DATAGRAMS, 5_000);
}

#[test]
fn so_does_one_of_fragments() {
    assert_costs_only_itself(FRAGMENTS, 5_000);
}

/// It has ended long before it is too late.
#[test]
fn so_does_a_burst_that_the_workers_would_need_half_a_minute_for() {
    half_busy([[honest(0.0..36.0), flood(ON_ONE_HOST, 48_000, 6.0..7.0)].concat()]).play(|scene| {
        let tap = scene.writer(EAST);
        scene.end(&[tap]);
        assert!(scene.assert_costs_only_floods(48_000) > 0.25);
        assert!(scene.slowest_alert() <= check::LONGEST_DELAY, "{:?}", scene.slowest_alert());
    });
}

const WIDE_AND_OF_TWO_KINDS: Forgery = |word, _| {
    let ends = [stranger(word), (0x6440_0000 | (word >> 42) as u32, 1_024 | word as u16)];
    if word & 1 == 0 { segment(ends, tcp::SYN, [7, 0], b"") } else { datagram(ends, &[7; 8]) }
};

#[test]
fn so_does_a_wide_one_of_two_kinds() {
    assert_costs_only_itself(WIDE_AND_OF_TWO_KINDS, 8_000);
}

#[test]
fn so_does_one_over_eight_taps() {
    let on_tap = |tap: u32| {
        let own = |(at, burst): (f64, Vec<_>)| {
            (at, Vec::from_iter(burst.into_iter().skip(tap as usize).step_by(8)))
        };
        let flood = Vec::from_iter(flood(ON_ONE_HOST, 16_000, 6.0..40.0).into_iter().map(own));
        if tap == 0 { [honest(0.0..42.0), flood].concat() } else { flood }
    };
    half_busy(Vec::from_iter((0..8).map(on_tap))).play(|scene| {
        let taps = scene.start_taps();
        scene.end(&taps);
        scene.assert_costs_only_floods(34 * 16_000);
        scene.assert_is_soon_on_time(6.0);
    });
}

#[test]
fn a_reload_of_the_ingress_gives_a_flood_no_second_onset() {
    let wire = [honest(0.0..48.0), flood(WIDE_AND_OF_TWO_KINDS, 8_000, 4.0..46.0)].concat();
    half_busy([wire]).play(|scene| {
        let first = scene.writer(EAST);
        scene.at(35.0);
        let second = scene.ingress_beside(first, false);
        scene.start(&[second]);
        scene.pass(1.0);
        scene.stop(first);
        scene.catch_up(3.0);
        scene.assert_is_soon_on_time(4.0);
    });
}

/// The flood slows the cluster for both taps alike.
#[test]
fn a_floods_onset_costs_another_taps_burst_no_frame() {
    let flooded = [honest(0.0..20.0), flood(ON_ONE_HOST, 20_000, 6.0..18.0)].concat();
    half_busy([flooded, flood(PROBE, 1_000, 6.0..11.0)]).play(|scene| {
        let taps = scene.start_taps();
        scene.end(&taps);
        assert!(scene.assert_costs_only_floods(240_000) > 0.5);
        assert_eq!(super::source(&scene.run.status(), WEST).unwrap().refused, 0);
    });
}

#[test]
fn nor_does_a_flood_cost_a_smaller_burst_on_its_own_tap_any() {
    let bots = each(0.05, 24.0..25.0, |nth| scan(1, 200 + nth));
    half_busy([[honest(0.0..30.0), flood(ON_ONE_HOST, 10_000, 4.0..28.0), bots].concat()]).play(
        |scene| {
            let tap = scene.writer(EAST);
            scene.end(&[tap]);
            assert!(scene.assert_costs_only_floods(240_000) > 0.5);
        },
    );
}

/// The flood's sources are the scanners' targets too.
#[test]
fn nor_does_it_hide_the_scans_that_come_from_its_victims() {
    let probe = |nth: u32, to: u32| {
        segment([(VICTIM + nth, 40_000), (0x2000_0000 + (to << 23), 2_323)], tcp::SYN, [1, 0], b"")
    };
    let bots = each(1.0, 12.0..18.0, |nth| (0..26).map(|to| probe(nth, to)).collect());
    let on_all_ports: Forgery = |word, _| {
        let ends = [stranger(word), (VICTIM ^ (word >> 48) as u32, 1_024 | (word >> 20) as u16)];
        segment(ends, tcp::SYN, [7, 0], b"")
    };
    half_busy([[honest(0.0..22.0), flood(on_all_ports, 10_000, 4.0..20.0), bots].concat()]).play(
        |scene| {
            let tap = scene.writer(EAST);
            scene.end(&[tap]);
            assert!(scene.assert_costs_only_floods(160_000) > 0.5);
            let record = scene.run.site.record.lock();
            let is_bot = |subject: &str| subject.starts_with("198.19.0.");
            assert_eq!(
                record.alerts.values().filter(|(it, _)| is_bot(&it.alert.subject)).count(),
                6
            );
        },
    );
}

#[test]
fn a_load_that_was_too_much_for_starved_workers_is_taken_whole_once_they_are_well() {
    costing::<100>([[honest(0.0..50.0), flood(ON_ONE_HOST, 4_000, 6.0..50.0)].concat()]).play(
        |scene| {
            scene.writer(EAST);
            for (second, slowdown) in [(6.0, 9), (16.0, 0)] {
                scene.at(second);
                for id in scene.worker_nodes() {
                    *scene.run.site.slowdowns[&id].lock() = slowdown;
                }
            }
            let [soon, later] = [42.0, 49.0].map(|second| {
                scene.at(second);
                scene.run.status().packets.refused
            });
            assert!(soon > 0 && later == soon, "{soon}, then {later}");
        },
    );
}

#[test]
fn a_scanner_of_50_000_a_second_that_fits_loses_no_probe() {
    costing::<10>([[honest(0.0..8.0), flood(PROBE, 50_000, 4.0..6.0)].concat()]).play(|scene| {
        scene.writer(EAST);
        scene.assert_is_whole();
    });
}

#[test]
fn nor_does_a_burst_of_conversations_that_does_not_fit() {
    let greeting = |nth: u32| {
        let ends = [(0x0a66_0000 + nth, 40_000), (VICTIM, 443)];
        let answer = segment([ends[1], ends[0]], tcp::SYN | tcp::ACK, [5, 8], b"");
        [syn(ends[0], VICTIM), answer, segment(ends, tcp::ACK, [8, 6], b"")]
    };
    let burst = each(0.01, 6.0..7.0, |nth| (20 * nth..20 * (nth + 1)).flat_map(greeting).collect());
    half_busy([[honest(0.0..16.0), burst].concat()]).play(|scene| {
        scene.writer(EAST);
        scene.assert_is_whole_and_on_time();
        assert!(scene.slowest_alert() > 2 * HEALTHY);
    });
}

pub(super) const PROBE: Forgery = |word, _| syn((VICTIM, 40_000), stranger(word).0);

#[test]
fn nor_does_a_scan_that_does_not_fit_if_the_cluster_makes_it_up() {
    half_busy([[honest(0.0..16.0), flood(PROBE, 3_000, 6.0..10.0)].concat()]).play(|scene| {
        scene.writer(EAST);
        scene.assert_is_whole_and_on_time();
        assert!(scene.slowest_alert() > 2 * HEALTHY);
    });
}

#[test]
fn a_scanner_that_does_not_fit_is_still_named() {
    half_busy([[honest(0.0..32.0), flood(PROBE, 3_000, 6.0..30.0)].concat()]).play(|scene| {
        let tap = scene.writer(EAST);
        scene.end(&[tap]);
        assert!(scene.assert_costs_only_floods(72_000) > 0.5);
        assert!(scene.slowest_alert() <= check::LONGEST_DELAY, "{:?}", scene.slowest_alert());
        let record = scene.run.site.record.lock();
        assert!(record.alerts.values().any(|(it, _)| it.alert.subject.starts_with("198.19.0.1")));
    });
}

/// It has nearly all of the work, and keeps the workers 30% busy.
fn assert_faults_cost_no_frame_of(forge: Forgery, fault: impl Fn(&mut Scene, usize)) {
    costing::<150>([[honest(0.0..30.0), flood(forge, 3_000, 0.0..30.0)].concat()]).play(|scene| {
        scene.writer(EAST);
        scene.at(8.0);
        (0..3).for_each(|nth| fault(scene, nth));
        scene.assert_is_whole_and_on_time();
        assert!(scene.slowest_alert() > 3 * HEALTHY, "{:?}", scene.slowest_alert());
    });
}

#[test]
fn pauses_of_worker_nodes_cost_no_frame_of_a_flood_that_has_fitted() {
    for forge in [PROBE, ON_ONE_HOST] {
        assert_faults_cost_no_frame_of(forge, |scene, nth| {
            scene.pause(&[scene.worker_nodes()[nth % 2]], 2.0);
            scene.pass(2.6);
        });
    }
}

#[test]
fn nor_do_elections() {
    assert_faults_cost_no_frame_of(ON_ONE_HOST, |scene, nth| {
        scene.pause(&[scene.leader(["control", "central", "control"][nth])], 2.5);
        scene.pass(2.5);
        scene.pause(&scene.worker_nodes()[..1], 1.2);
        scene.pass(1.5);
    });
}

/// The flood is on a tap of its own, so that its accepted frames show what it keeps.
fn flooded_through(fault: impl Fn(&mut Scene, usize)) {
    let latest = Cell::new((0, 0));
    half_busy([honest(0.0..40.0), flood(ON_ONE_HOST, 3_000, 4.0..40.0)]).play(|scene| {
        let taps = [EAST, WEST].map(|tap| scene.ingress(tap, Mirror::First, false));
        scene.start(&taps);
        scene.at(10.0);
        fault(scene, taps[WEST]);
        let mut last = super::source(&scene.run.status(), WEST).unwrap().accepted;
        for second in 33..40 {
            scene.at(f64::from(second));
            let status = scene.run.status();
            let taken = super::source(&status, WEST).unwrap().accepted;
            let taken = taken - std::mem::replace(&mut last, taken);
            assert!(second == 33 || taken < 1_000, "{taken} frames in second {second}");
            let work = status.flood_work;
            assert!(
                work.taken_per_s < 1_000 && (2_000..4_000).contains(&work.offered_per_s),
                "{work:?}"
            );
            latest.set(latest.get().max((status.delay_ms, second)));
        }
        scene.end(&taps);
        scene.assert_costs_only_floods(36 * 3_000);
        assert!(scene.slowest_alert() <= check::LONGEST_DELAY, "{:?}", scene.slowest_alert());
    });
    let (delay_ms, second) = latest.get();
    assert!(delay_ms < 1_000, "{delay_ms} ms in second {second}");
}

#[test]
fn a_floods_share_does_not_swing_at_an_election() {
    flooded_through(|scene, _| scene.restart(&[scene.leader("control")], 3.0));
}

#[test]
fn nor_when_a_worker_node_stands_still() {
    flooded_through(|scene, _| scene.pause(&scene.worker_nodes()[..1], 1.2));
}

/// The flood is still on trial then, so its onset and the cut add up.
#[test]
#[should_panic(expected = "ms in second")]
fn known_issue_a_tap_that_is_cut_off_at_a_floods_onset_keeps_alerts_late() {
    flooded_through(|scene, tap| scene.cut_off(tap, 6.0));
}

#[test]
fn a_worker_node_at_a_third_of_its_speed_is_relieved_once_and_alerts_are_soon_on_time() {
    let four = Stage {
        equip: |scenario| {
            (costing::<2_200>([]).equip)(scenario);
            scenario.worker_nodes = vec![1; 4];
        },
        ..stage(3, 4, [honest(0.0..45.0)])
    };
    four.with(|charter| charter.shape.shards = 64).play(|scene| {
        scene.writer(EAST);
        scene.at(8.0);
        *scene.run.site.slowdowns[&scene.worker_nodes()[1]].lock() = 2;
        scene.until(5.0, |status| status.moving_shards > 0 || !status.settled);
        scene.at(23.0);
        scene.never(20.0, |status| {
            !status.settled || status.worker_nodes.len() < 4 || status.delay_ms > 2_000
        });
        scene.assert_is_whole_and_on_time();
    });
}

/// Its link lets too few batches through. A fault has made the other tap keep frames back as that began.
#[test]
fn one_slow_tap_costs_the_others_no_frame() {
    costing::<1_700>([honest(0.0..60.0), scanners(2, 0.5, 0.0..60.0)]).play(|scene| {
        let taps = [EAST, WEST].map(|tap| scene.ingress(tap, Mirror::First, false));
        scene.start(&taps);
        scene.at(4.0);
        for _ in 0..3 {
            scene.pause(&scene.worker_nodes(), 1.3);
            scene.pass(1.5);
        }
        let [slow, keepers] = [vec![taps[WEST]], scene.keepers()].map(Side::from_iter);
        let (fault, until) =
            (LinkFault::Echo { delay: Duration::from_millis(1_300) }, scene.after(60.0));
        scene.run.site.world.links.add_fault(slow, keepers, fault, until);
        scene.at(58.0);
        let status = scene.run.status();
        assert_eq!(super::source(&status, EAST).unwrap().refused, 0);
        assert!(status.delay_ms > 5_000, "{}", status.delay_ms);
    });
}

/// The workers can take a third of the traffic, so they set the pace, though the slow tap holds the horizon.
#[test]
fn nor_do_they_go_on_filling_the_journal_in_an_overload() {
    costing::<5_700>([honest(0.0..60.0), scanners(2, 0.5, 0.0..60.0)]).play(|scene| {
        let taps = [EAST, WEST].map(|tap| scene.ingress(tap, Mirror::First, false));
        scene.start(&taps);
        scene.at(5.0);
        let [slow, keepers] = [vec![taps[WEST]], scene.keepers()].map(Side::from_iter);
        let (fault, until) =
            (LinkFault::Echo { delay: Duration::from_millis(600) }, scene.after(60.0));
        scene.run.site.world.links.add_fault(slow, keepers, fault, until);
        scene.at(57.0);
        let packets = scene.run.status().packets;
        let waiting = packets.accepted - packets.applied;
        assert!(waiting < 15 * u64::from(HONEST_PER_S), "{waiting} frames");
    });
}

/// A round trip takes 2 s, and the tap's six batches under way hold 1.2 s. With 0.8 s it keeps up.
#[test]
#[should_panic(expected = "the distant tap is")]
fn known_issue_a_tap_with_a_long_round_trip_falls_behind_and_sheds_frames() {
    stage(3, 2, [honest(0.0..60.0)]).play(|scene| {
        let tap = scene.writer(EAST);
        scene.at(4.0);
        let [tap, keepers] = [vec![tap], scene.keepers()].map(Side::from_iter);
        let (fault, until) = (LinkFault::Echo { delay: Duration::from_secs(1) }, scene.after(60.0));
        for (from, to) in [(tap, keepers), (keepers, tap)] {
            scene.run.site.world.links.add_fault(from, to, fault, until);
        }
        scene.at(58.0);
        let status = scene.run.status();
        let (delay_ms, refused) = (status.delay_ms, status.packets.refused);
        assert!(
            delay_ms <= 5_000 && refused == 0,
            "the distant tap is {delay_ms} ms behind, and has shed {refused} frames"
        );
    });
}

#[test]
fn an_overload_costs_at_most_a_tenth_more_than_it_must() {
    fn assert_refuses_up_to<const MICROS: u64>(factor: f64) {
        costing::<MICROS>([honest(0.0..100.0)]).play(|scene| {
            scene.writer(EAST);
            let [from, until] = [60.0, 98.0].map(|second| {
                scene.at(second);
                scene.run.status().packets
            });
            let share =
                (until.refused - from.refused) as f64 / (until.offered - from.offered) as f64;
            assert!(share <= 1.1 - 1.0 / factor, "{share} at {factor} times");
            assert!(scene.slowest_alert() <= check::LONGEST_DELAY, "{:?}", scene.slowest_alert());
        });
    }
    assert_refuses_up_to::<2_850>(1.5);
    assert_refuses_up_to::<5_700>(3.0);
}
