//! What a faulty peer could send or a snapshot could hold, and what each role may do. The simulator
//! garbles the frames of whole clusters.

use std::sync::Arc;

use bytes::Bytes;
use seine_model::{Role, Stamp, Time};
use seine_replica::MemoryDisk;
use seine_rules::RuleSet;
use serde::Serialize;

use crate::actor::calls::Calls;
use crate::actor::{Actor, Input, Now, Outbox, Peer};
use crate::alert_log::AlertLog;
use crate::control::Control;
use crate::group::damage::survives_damage;
use crate::group::state_machine::{Rejection, StateMachine};
use crate::group::{Group, ReplicaEnv};
use crate::journal::Journal;
use crate::message::alert_log::sample_alert as alert;
use crate::message::alert_log::{self, Append, Offer, Taken};
use crate::message::control::{Claim, Request};
use crate::message::layout::Generation;
use crate::message::ledger::{Batch, Progress};
use crate::message::map::{Charter, GroupId, KeeperInfo, Map, PoolSize, Session, Shape, View};
use crate::message::tuning::{Tuning, ms};
use crate::message::watch::{News, Watch, Watcher};
use crate::message::wire::{self, CallId, Kind, Message, Path, Port, Response, Verb, pack};
use crate::message::{control, journal};
use crate::store::Partition;

const FIRST: Generation = Generation::new(0, 1);

fn charter() -> Charter {
    let shape = Shape {
        follows: Vec::new(),
        secret: 7,
        password_key: Some([5, 6]),
        backup: None,
        starts_at: 0,
        forebears: Vec::new(),
        shards: 2,
        journals: 1,
        partitions: 2,
        vaults: 1,
        replicas: 1,
        zones: Default::default(),
        retain_alerts: None,
        tuning: Tuning::default(),
    };
    let founders = vec![KeeperInfo { name: "k".into(), address: "k".into() }];
    let rules = RuleSet::default();
    Charter { id: 1, shape, founders, rules, workers: Some(PoolSize { min: 1, max: 3 }) }
}

fn register() -> control::Command {
    let sources = vec![Claim { name: "tap".into(), live: false, after_session: None }];
    control::Command::Request(Request::Register { sources, writer: 9 })
}

const MAX_FRAME_BYTES: usize = 10_000;

/// A group of one replica, which leads.
struct LoneReplica<M: StateMachine> {
    group: Group<M>,
    now: Now,
    answer: LastAnswer,
}

struct LastAnswer(Option<Result<Bytes, String>>);

impl Outbox for LastAnswer {
    fn send(&mut self, to: Peer, parts: Vec<Bytes>) {
        let Message { kind, body, .. } = Message::decode(&parts.concat().into()).unwrap();
        match (to, kind) {
            (Peer::Caller(_), Kind::Response(_, Response::Done)) => self.0 = Some(Ok(body)),
            (Peer::Caller(_), Kind::Response(_, Response::Denied(why))) => self.0 = Some(Err(why)),
            _ => {}
        }
    }

    fn max_frame_bytes(&self) -> usize {
        MAX_FRAME_BYTES
    }
}

impl<M: StateMachine> LoneReplica<M> {
    fn new(group: GroupId, machine: impl Fn(&View) -> M + Send + Sync + 'static) -> Self {
        let view = View { map: Arc::new(Map::founding(&charter())), clock: Default::default() };
        let disk = Box::new(|| Ok(Box::new(MemoryDisk::default()) as _));
        let env = ReplicaEnv {
            time: Some(Now { uptime: Default::default(), wall: 0 }),
            placed_before_upgrade: None,
            group,
            keeper: charter().founders[0].id(),
            memory: None,
            resident_bytes: Default::default(),
            view,
            disk,
            background: Box::new(|_, job| job()),
            seed: 1,
        };
        let now = Now { uptime: ms(0), wall: 0 };
        let mut desk = Self { group: Group::new(env, machine), now, answer: LastAnswer(None) };
        desk.wait();
        desk
    }

    fn wait(&mut self) {
        for _ in 0..50 {
            self.now.uptime += ms(100);
            self.group.drive(self.now, &mut self.answer);
        }
    }

    fn send(&mut self, number: u64, role: Role, path: Path, verb: Verb, body: Bytes) {
        let call = CallId { path, ..CallId::single(Port::Node, number) };
        let message = Message { to: Port::Node, kind: Kind::Request(verb, call), body };
        let input = Input::Message { connection: 1, role, message };
        self.group.handle(self.now, input, &mut self.answer);
    }

    fn call(&mut self, role: Role, path: Path, verb: Verb, body: Bytes) -> Result<Bytes, String> {
        self.send(1, role, path, verb, body);
        self.wait();
        self.answer.0.take().expect("the leader answers")
    }

    fn command(&mut self, role: Role, command: &impl Serialize, bulk: &[u8]) -> bool {
        let body = [&pack(command), bulk].concat().into();
        self.call(role, Path::Direct, Verb::Command, body).is_ok()
    }
}

#[test]
fn a_reader_cannot_store_bytes_in_the_alert_log() {
    let mut log = LoneReplica::new(GroupId::AlertLog, |view| AlertLog::new(&view.map.shape));
    assert!(log.command(Role::Reader, &Append::default(), &[]));
    assert!(!log.command(Role::Reader, &Append::default(), &[0; 1000]));
    assert!(!log.command(Role::Ingress, &Append::default(), &[]));
}

#[test]
fn the_alert_log_takes_each_key_once_and_only_from_a_keeper() {
    let mut log = LoneReplica::new(GroupId::AlertLog, |view| AlertLog::new(&view.map.shape));
    let mark = alert_log::OfferMark { serial: 3, output: 7 };
    let mut offer = |role, subjects: &[&str]| {
        let alerts = subjects.iter().map(|subject| alert("scan", "10.0.0.1", subject, &[]).into());
        let offer =
            alert_log::Query::Offer(Offer { mark, alerts: alerts.collect(), attempts: Vec::new() });
        let answer = log.call(role, Path::Direct, Verb::Query, pack(&offer)).ok()?;
        Some(wire::unpack::<Taken>(&answer).unwrap().0)
    };
    for (subjects, len) in [(&["a", "b"][..], 2), (&["c", "b", "c", "a"], 3), (&["a"], 3)] {
        assert_eq!(offer(Role::Keeper, subjects), Some(Taken { mark, len }));
    }
    for role in Role::ALL {
        assert_eq!(offer(role, &[]).is_some(), role == Role::Keeper);
    }
    let alerts = vec![alert("scan", "10.0.0.1", "a", &[])];
    assert!(!log.command(Role::Keeper, &Append { offset: 3, saved_at: 0, alerts }, &[]));
}

#[test]
fn a_request_or_an_answer_that_is_too_large_fails_its_call() {
    let mut log = LoneReplica::new(GroupId::AlertLog, |view| AlertLog::new(&view.map.shape));
    let alerts = vec![alert("scan", "10.0.0.1", &"x".repeat(MAX_FRAME_BYTES), &[]).into()];
    let offer = pack(&alert_log::Query::Offer(Offer { alerts, ..Offer::default() }));
    let mut calls = Calls::new(Port::Node, vec!["k".into()], 1);
    calls.query(GroupId::Control, offer.clone(), ());
    assert_eq!(calls.drive(log.now, &mut log.answer), log.now.uptime);
    assert!(calls.poll_answer().unwrap().1.body().unwrap_err().contains("over the limit"));

    log.call(Role::Keeper, Path::Direct, Verb::Query, offer).unwrap();
    let search =
        pack(&alert_log::Query::Search(crate::message::search::Search::all_from(0).into()));
    let answer = log.call(Role::Reader, Path::Direct, Verb::Query, search);
    assert!(answer.unwrap_err().contains("over the limit"));
}

#[test]
fn only_a_keeper_can_speak_for_another_role() {
    let mut control = LoneReplica::new(GroupId::Control, |_| Control::new(&charter()));
    let scale = pack(&control::Command::Request(Request::Scale(PoolSize { min: 2, max: 2 })));
    for (role, claimed) in Role::ALL.into_iter().flat_map(|a| Role::ALL.map(|b| (a, b))) {
        let path = Path::For(Default::default(), claimed);
        let done = control.call(role, path, Verb::Command, scale.clone()).is_ok();
        let acting = if role == Role::Keeper { claimed } else { role };
        assert_eq!(done, acting == Role::Operator, "{role} as {claimed}");
    }
}

#[test]
fn a_reader_learns_no_secret_and_no_nonce() {
    let mut control = LoneReplica::new(GroupId::Control, |_| Control::new(&charter()));
    assert!(control.command(Role::Ingress, &register(), &[]));
    let mut watch = |role, who| {
        let watch =
            pack(&control::Query::Watch(Watch { who, map_version: None, seen: 0, prepared: None }));
        let news = control.call(role, Path::Direct, Verb::Query, watch).ok()?;
        let map = wire::unpack::<News>(&news).unwrap().0.map.unwrap();
        Some((map.shape.secret, map.shape.password_key, map.sources[&0].writer))
    };
    let ingress = || Watcher::Ingress {
        session: Session { source: 0, number: 0 },
        schedule: None,
        undecoded_percent: None,
        is_pressed: false,
        spool_fails: false,
        arrears: None,
        demand: None,
    };
    assert_eq!(watch(Role::Ingress, ingress()), Some((7, Some([5, 6]), 9)));
    assert_eq!(watch(Role::Reader, Watcher::Reader), Some((0, None, 0)));
    assert_eq!(watch(Role::Reader, ingress()), None);
    assert_eq!(watch(Role::Reader, Watcher::Worker(Default::default())), None);
}

#[test]
fn a_pool_size_that_runs_backwards_is_refused() {
    let mut control = LoneReplica::new(GroupId::Control, |_| Control::new(&charter()));
    for (min, max, is_taken) in [(3, 2, false), (0, 0, false), (2, 3, true)] {
        let scale = control::Command::Request(Request::Scale(PoolSize { min, max }));
        assert_eq!(control.command(Role::Operator, &scale, &[]), is_taken);
    }
}

#[test]
fn rules_are_refused_before_the_map_outgrows_a_frame() {
    let mut control = Control::new(&charter());
    let rules = |mebibytes: usize| {
        let files = vec![("x".repeat(mebibytes << 20), String::new())];
        RuleSet { files, ..RuleSet::default() }
    };
    let set = |size| control::Command::Request(Request::SetRules(rules(size)));
    let waits = |control: &Control, size| {
        control
            .answer_at_once(&mut Default::default(), std::time::Duration::ZERO, &set(size))
            .is_some()
    };
    let refusal = |control: &Control, size| control.screen(&set(size)).err().map(|it| it.0);
    assert!(refusal(&control, 128).unwrap().contains("at most 128 MiB"));
    control.apply(1, register(), Bytes::new()).unwrap();
    let mut progress = Progress::default();
    (progress.session, progress.promised, progress.rules) = (1, 9, u32::MAX);
    let advance = |trim| control::Command::Advance {
        progress: vec![(0, progress.clone())],
        trim,
        limit: None,
        notes_file_ends: true,
        notes_late_ends: true,
        notes_away: true,
        witness: None,
    };
    for command in [advance(0), set(70)] {
        control.apply(2, command, Bytes::new()).unwrap();
    }
    assert_eq!([70, 50].map(|size| refusal(&control, size)), [None, None]);
    assert_eq!([70, 50, 60].map(|size| waits(&control, size)), [false, false, true]);
    control.apply(3, advance(10), Bytes::new()).unwrap();
    assert_eq!((refusal(&control, 60), waits(&control, 60)), (None, false));
}

/// One frame without a packet, at time 5.
fn slice() -> Vec<u8> {
    let sharder = seine_batch::Sharder::new(7, 1);
    let mut encoder = seine_batch::Encoder::new(sharder, &Default::default());
    encoder.push(Stamp { time: 5, source: 0, tie: 0 }, None);
    encoder.finish().data
}

fn append(journal: &mut Journal, batch: Batch, slice: &[u8]) -> Result<Bytes, Rejection> {
    journal.apply(
        1,
        journal::Command::Open { source: 0, session: 1, start: 0, first_session: 1 },
        Bytes::new(),
    )?;
    let batch = Batch { session: 1, slices: vec![(0, slice.len() as u32)], ..batch };
    journal.apply(2, journal::Command::Append(batch.into()), slice.to_vec().into())
}

#[test]
fn a_journal_refuses_a_batch_that_workers_could_not_get_past() {
    let sound = || Batch { last: Some(5), ..Batch::default() };
    let takes = |batch, slice: &[u8]| append(&mut Journal::new(0), batch, slice).is_ok();
    assert!(takes(sound(), &slice()));
    assert!(!takes(sound(), &[&[200], &slice()[1..]].concat()));
    assert!(!takes(Batch { promised: Time::MAX, ..sound() }, &slice()));
    assert!(!takes(Batch { accepted: u64::MAX, ..sound() }, &slice()));
}

#[test]
fn a_damaged_snapshot_is_an_error_or_harmless() {
    let shape = charter().shape;
    survives_damage(
        || AlertLog::new(&shape),
        |log, _| {
            log.apply(1, Append::default(), Bytes::new()).unwrap();
        },
    );
    survives_damage(
        || Journal::new(0),
        |journal, number| {
            let _ = append(journal, Batch { number, last: Some(5), ..Batch::default() }, &slice());
        },
    );
    survives_damage(
        || Control::new(&charter()),
        |control, _| {
            let rules = control::Command::Request(Request::SetRules(charter().rules));
            let advance = control::Command::Advance {
                progress: Vec::new(),
                trim: 1,
                limit: None,
                notes_file_ends: true,
                notes_late_ends: true,
                notes_away: true,
                witness: None,
            };
            for command in [register(), rules, advance, control::Command::Target(2)] {
                let _ = control.apply(9, command, Bytes::new());
            }
        },
    );
}

#[test]
fn a_snapshot_of_another_shape_is_refused() {
    let wider = Shape { shards: 3, ..charter().shape };
    let snapshot = Partition::new(FIRST, 0, &charter().shape).snapshot();
    assert!(Partition::new(FIRST, 0, &wider).restore(snapshot).is_err());
    let snapshot = Control::new(&charter()).snapshot();
    assert!(Control::new(&Charter { shape: wider, ..charter() }).restore(snapshot).is_err());
}

#[test]
fn a_journal_does_not_hold_every_call_for_a_session_that_never_opens() {
    let mut journal = LoneReplica::new(GroupId::Journal(0), |_| Journal::new(0));
    let query = pack(&journal::Query::Ledger { source: 0, session: 1 });
    let turned_away = (0..10_000).find(|&number| {
        journal.send(number, Role::Ingress, Path::Direct, Verb::Query, query.clone());
        matches!(journal.answer.0, Some(Err(_)))
    });
    assert_eq!(turned_away, Some(8_192));
}

#[test]
fn a_map_that_lacks_what_nodes_rely_on_is_not_followed() {
    let founding = Map::founding(&charter());
    let changes: [fn(&mut Map); 6] = [
        |map| map.rules.clear(),
        |map| _ = map.groups.remove(&GroupId::Central),
        |map| map.shape.shards += 1,
        |map| map.shape.tuning.batch_ms = 0,
        |map| map.shape.tuning.log_file_bytes = 1 << 32,
        |map| map.shape.tuning.transfer_piece_bytes = 1 << 28,
    ];
    assert!(founding.may_follow(&founding));
    for change in changes {
        let mut map = founding.clone();
        change(&mut map);
        assert!(!map.may_follow(&founding));
    }
}
