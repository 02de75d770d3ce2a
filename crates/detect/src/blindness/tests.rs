use fastrand::Rng;
use seine_model::{Addr, Moment, SECOND, Stamp, proto};

use super::*;

const KEY: u64 = 7;
const SYN: EventData = missed(false);
const FOLLOWED_UP: EventData = missed(true);
const PING: EventData = EventData::ProbeUnanswered {};

const fn missed(followed_up: bool) -> EventData<'static> {
    EventData::ContactMissed {
        stray: false,
        refused: false,
        followed_up,
        repeated: false,
        explained: false,
    }
}

/// The end of the wait for a try that the source of this rank carried.
fn timeout(data: EventData<'static>, server: u128, (time, source): (Time, u16)) -> Event<'static> {
    let (client, server, proto) = (Addr(1), Addr(server), proto::TCP);
    Event {
        moment: Moment { time: time + SECOND, cause: Stamp { time, source, tie: 0 } },
        endpoints: Endpoints { client, server, client_port: 2, server_port: 3, proto, zone: 0 },
        flow_serial: 0,
        is_unasked: false,
        data,
    }
}

fn passes(blind: &mut BlindSpots, event: &Event) -> bool {
    let mut passed = false;
    blind.pass(&Limits::default(), event, |out| passed = out == event);
    passed
}

fn with(losses: &[Loss], ranking: &Ranking) -> BlindSpots {
    let mut blind = BlindSpots::new(KEY);
    blind.add(losses.iter().copied(), ranking);
    blind
}

fn two_sources() -> Ranking {
    Ranking::from_iter([(0, 0..Time::MAX), (1, 0..Time::MAX)])
}

#[test]
fn a_loss_excuses_only_the_tries_that_it_can_explain() {
    let counted = |reach, source| {
        let spot = BlindSpot::of_all(0..9 * SECOND).reaching(reach);
        let blind = &mut with(&[Loss { source: Some(0), spot }], &two_sources());
        let passed =
            [SYN, FOLLOWED_UP, PING].map(|data| passes(blind, &timeout(data, 9, (SECOND, source))));
        assert_eq!(blind.withheld(), passed.iter().filter(|passed| !**passed).count() as u64);
        passed
    };
    assert_eq!([0, 1].map(|tap| counted(Reach::Everyone, tap)), [[false; 3], [true, false, false]]);
    assert_eq!([0, 1].map(|tap| counted(Reach::Answers, tap)), [[true, false, false]; 2]);
    assert_eq!(
        [0, 1].map(|tap| counted(Reach::OwnAnswers, tap)),
        [[true, false, false], [true; 3]]
    );
    assert_eq!([0, 1].map(|tap| counted(Reach::Own, tap)), [[false; 3], [true; 3]]);
    assert_eq!([0, 1].map(|tap| counted(Reach::Handshakes, tap)), [[true; 3], [true, false, true]]);
}

#[test]
fn a_refusal_whose_request_was_lost_after_the_handshake_is_no_new_guess() {
    use seine_flow::Service::{Ftp, Ssh, Vnc};
    let counts = |service: seine_flow::Service, user, (began, seconds): (u32, Time)| {
        let loss = Loss { source: Some(0), spot: BlindSpot::of_all(0..9 * SECOND) };
        let refusal = EventData::LoginFailed {
            service: service.into(),
            user,
            password: seine_model::Digest::UNKNOWN,
            repeated: false,
            spoofable: false,
            reply_seq: 1,
            reply_mark: 0,
        };
        let event = Event {
            is_unasked: true,
            flow_serial: began * 1_000,
            ..timeout(refusal, 9, (seconds * SECOND, 1))
        };
        passes(&mut with(&[loss], &two_sources()), &event)
    };
    assert!(
        !counts(Ftp, b"", (1, 1)) && !counts(Ftp, b"ann", (1, 1)) && !counts(Ftp, b"", (1, 200))
    );
    assert!(counts(Ftp, b"", (20, 20)));
    assert!(counts(Ssh, b"", (1, 1)) && counts(Vnc, b"", (1, 1)));
}

#[test]
fn no_loss_excuses_a_login_whose_two_sides_were_seen() {
    use seine_flow::Service::{Ftp, Ssh, Vnc};
    for (service, spoofable) in [(Ssh, true), (Vnc, true), (Ftp, true), (Ftp, false)] {
        let refusal = EventData::LoginFailed {
            service: service.into(),
            user: b"",
            password: seine_model::Digest::UNKNOWN,
            repeated: false,
            spoofable,
            reply_seq: 1,
            reply_mark: 0,
        };
        for reach in [Reach::Everyone, Reach::Handshakes] {
            let loss =
                Loss { source: Some(0), spot: BlindSpot::of_all(0..9 * SECOND).reaching(reach) };
            assert!(passes(&mut with(&[loss], &two_sources()), &timeout(refusal, 9, (SECOND, 1))));
        }
    }
}

#[test]
fn a_two_way_taps_loss_reaches_only_an_exposed_tap_and_in_proportion() {
    let all = BlindSpot::of_all(0..9 * SECOND);
    let exposed = Loss { source: Some(1), spot: all.reaching(Reach::Exposed) };
    let counted = |losses: &[Loss]| {
        let blind = &mut with(losses, &two_sources());
        [SYN, PING].map(|data| {
            (0..100).filter(|&to| passes(blind, &timeout(data, to, (SECOND, 1)))).count()
        })
    };
    let loss =
        |trust| Loss { source: Some(0), spot: BlindSpot { trust, ..all.reaching(Reach::Own) } };
    assert_eq!([counted(&[exposed]), counted(&[loss(0)])], [[100; 2]; 2]);
    assert_eq!(counted(&[exposed, loss(0)]), [100, 0]);
    assert!((80..100).contains(&counted(&[exposed, loss(230)])[1]));
}

#[test]
fn rules_are_told_of_a_try_whose_miss_is_withheld() {
    let spot = BlindSpot::of_all(0..9 * SECOND);
    let (mut blind, mut told) = (with(&[Loss { source: Some(0), spot }], &two_sources()), None);
    blind.pass(&Limits::default(), &timeout(SYN, 9, (SECOND, 0)), |it| told = Some(it.kind()));
    assert_eq!(told, Some(EventKind::ContactWithheld));
}

#[test]
fn a_try_keeps_its_source_when_another_joins_ahead_of_it() {
    let ranking = Ranking::from_iter([(1, 5 * SECOND..Time::MAX), (0, 0..Time::MAX)]);
    let spot = BlindSpot::of_all(0..9 * SECOND).reaching(Reach::Own);
    let blind = &mut with(&[Loss { source: Some(0), spot }], &ranking);
    let tries = [(5 * SECOND - 1, 0), (5 * SECOND, 0), (5 * SECOND, 1)];
    assert_eq!(tries.map(|at| passes(blind, &timeout(SYN, 9, at))), [false, true, false]);
}

#[test]
fn the_more_is_dropped_the_fewer_misses_count() {
    let counted = |dropped, arrived| {
        let spot = BlindSpot::of_drops(0..SECOND, dropped, arrived).next().unwrap();
        let blind = &mut with(&[Loss { source: Some(0), spot }], &two_sources());
        (0..10_000).filter(|&server| passes(blind, &timeout(SYN, server, (0, 0)))).count()
    };
    assert_eq!(counted(0, 100), 10_000);
    assert!((8_500..9_200).contains(&counted(1, 100)));
    assert!((2_500..3_100).contains(&counted(10_000, 1_000_000)));
    assert_eq!(counted(10_000, 100), 0);
}

/// A shard gets the losses in pieces, forgets what later ones cover, and is saved and loaded.
#[test]
fn rounds_and_checkpoints_change_no_verdict() {
    const TENTH: Time = SECOND / 10;
    let (rng, ranking) = (&mut Rng::with_seed(1), &two_sources());
    let mut draw_loss = |_| {
        let from = rng.u64(..600) * TENTH;
        let spot = BlindSpot {
            groups: (rng.u8(..)..=Group::MAX).collect(),
            trust: rng.u8(..4) * 60,
            reach: [Reach::Everyone, Reach::Own, Reach::Handshakes][rng.usize(..3)],
            ..BlindSpot::of_all(from..from + rng.u64(1..20) * TENTH)
        };
        Loss { source: Some(rng.u32(..2)), spot }
    };
    let losses: Vec<_> = (0..100).map(&mut draw_loss).collect();
    let (mut shard, mut from, mut withheld) = (BlindSpots::new(KEY), SECOND, 0);
    let part = |span: std::ops::Range<Time>| {
        losses.iter().filter_map(move |&loss| Some(Loss { spot: loss.spot.within(&span)?, ..loss }))
    };
    shard.add(part(0..from), ranking);
    while from < 600 * TENTH {
        let span = from..from + rng.u64(1..8) * TENTH;
        shard.add(part(span.clone()), ranking);
        for time in span.clone().step_by(TENTH as usize / 4) {
            let data = [SYN, FOLLOWED_UP, PING][rng.usize(..3)];
            let event = timeout(data, rng.u128(..), (time - SECOND, rng.u16(..2)));
            let mut alone = losses.iter().map(|&loss| passes(&mut with(&[loss], ranking), &event));
            let at_once = passes(&mut with(&losses, ranking), &event);
            assert!(data != PING || at_once == alone.all(|passed| passed));
            assert_eq!(passes(&mut shard, &event), at_once);
            withheld += u64::from(!at_once);
        }
        let mut saved = Vec::new();
        shard.advance(span.end);
        shard.save(&mut saved);
        (shard, from) = (BlindSpots::new(KEY), span.end);
        shard.load(&mut &saved[..]).unwrap();
    }
    assert!(shard.withheld() == withheld && (300..2_000).contains(&withheld), "{withheld}");
    assert!(shard.begun.losses().len() < 50);
}

#[test]
fn a_checkpoint_of_version_2_stays_blind_for_every_source() {
    let ends = [5 * SECOND; GROUPS].map(Time::to_le_bytes);
    let mut blind = BlindSpots::new(KEY);
    blind.load_version_2(&mut &[&[1], ends.as_flattened()].concat()[..]).unwrap();
    blind.add(std::iter::empty(), &two_sources());
    let counts = |second| passes(&mut blind, &timeout(SYN, 9, (second * SECOND, 1)));
    assert_eq!([4, 6].map(counts), [false, true]);
}

#[test]
fn a_stream_is_no_repeated_try_while_its_answers_may_be_lost() {
    let loss = Loss { source: Some(1), spot: BlindSpot::of_all(0..20 * SECOND) };
    let counts = |proto, time| {
        let mut event =
            timeout(EventData::TryRepeated { explained: false, packets: 1 }, 9, (time, 0));
        (event.moment.time, event.endpoints.proto) = (time, proto);
        passes(&mut with(&[loss], &two_sources()), &event)
    };
    assert!(!counts(proto::UDP, 10 * SECOND) && counts(proto::UDP, 30 * SECOND));
    assert!(counts(proto::TCP, 10 * SECOND) && counts(proto::ICMP, 10 * SECOND));
}
