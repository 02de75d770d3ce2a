//! A faulty ingress and a faulty worker node, which run here and damage what they send.

use std::time::Duration;

use bytes::Bytes;
use seine_cluster::{
    Actor, Claim, GroupId, Input, Message, Now, Outbox, Peer, Port, Reply, Request, WorkerNode,
    WorkerOptions,
};
use seine_intake::{Pace, Phase, SourceIngress};
use seine_model::take_varint;
use seine_net::Role;
use seine_node::{Access, Client, Driver, Patience, random};
use seine_playback::{Ingress, IngressOptions, Tap};

use super::{all_is_well, named, shows};
use crate::fixture::{Lab, until};
use crate::offline::{Capture, Dir};

/// It gets the bytes that follow a command to this group.
type Damage = fn(GroupId, &mut [u8]);

struct Faulty<A>(A, Damage);

impl<A: Actor> Actor for Faulty<A> {
    fn handle(&mut self, now: Now, input: Input, out: &mut dyn Outbox) {
        self.0.handle(now, input, out);
    }

    fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        self.0.drive(now, &mut Faulty(out, self.1))
    }
}

impl Outbox for Faulty<&mut dyn Outbox> {
    fn send(&mut self, to: Peer, mut parts: Vec<Bytes>) {
        if let Port::Group(group) = Message::decode(&parts[0]).unwrap().to {
            for bulk in parts.iter_mut().skip(2).filter(|bulk| !bulk.is_empty()) {
                let mut damaged = bulk.to_vec();
                self.1(group, &mut damaged);
                *bulk = damaged.into();
            }
        }
        self.0.send(to, parts);
    }
}

fn run<A: Actor>(actor: Faulty<A>, access: &Access, mut is_done: impl FnMut(&A) -> bool) {
    let mut driver = Driver::dialing(Box::new(actor), access).unwrap();
    until("the faulty node to be done", || {
        (0..20).for_each(|_| _ = driver.turn(Duration::from_millis(10)));
        is_done(&driver.actor.0)
    });
}

/// Kills the only worker node, ingests the file `a`, and gives a node to run in its place.
fn replace_worker(lab: &Lab) -> (WorkerNode, Access) {
    let sound = &lab.nodes("worker")[0];
    sound.kill().unwrap();
    lab.seine("ingest -r a").exits(0);
    let founder = Access::open(&lab.cluster.dir).unwrap();
    let access = founder.grant(Role::Worker, &sound.name, &lab.path("faulty")).unwrap();
    let (name, seeds) = (sound.name.clone(), access.seeds.clone());
    let options = WorkerOptions { name, capacity: 1, seeds, nonce: random(), executor: None };
    (WorkerNode::new(options), access)
}

fn stays_until_acknowledged(lab: &Lab, subject: &str) {
    assert_eq!(shows(lab, "skipped_malformed", subject)["keeping_up"], false);
    lab.seine("down").exits(0);
    lab.seine("up").exits(0);
    shows(lab, "skipped_malformed", subject);
    lab.seine("acknowledge").exits(0).says(subject);
    all_is_well(lab);
}

#[test]
fn a_files_malformed_batch_is_refused_and_the_file_can_be_read_again() {
    let one_pair = (0..20).fold(Capture::ethernet(), |capture, at| capture.syn(at, 1));
    let lab = Lab::up(Dir::new().with("a", one_pair.0), "--workers 1");
    let access = Access::open(&lab.cluster.dir).unwrap();
    let sources = vec![Claim { name: "a".into(), live: false, after_session: None }];
    let mut client = Client::connect(&access, Patience::silent(Duration::from_secs(60))).unwrap();
    let reply = client.request(Request::Register { sources, writer: 1 }).unwrap();
    let Reply::Sessions(sessions) = reply else { panic!("{reply:?}") };
    let frames = seine_pcap::open(&lab.path("a")).unwrap();
    let tap = Tap { name: "a".into(), frames, reopen: None };
    let (seeds, nonce) = (access.seeds.clone(), random());
    let options = IngressOptions {
        seeds,
        nonce,
        shed: false,
        spool_bytes: 0,
        more: false,
        waits: true,
        was_open: false,
    };
    let mut ingress = Ingress::new(tap, sessions[0], options);
    ingress.start(Pace::Max);
    let damage: Damage = |_, slice| slice.rchunks_mut(40).next().unwrap().fill(0xff);
    let is_refused = |ingress: &Ingress| matches!(ingress.phase(), Phase::Failed(why) if why.to_string().contains("malformed"));
    run(Faulty(ingress, damage), &access, is_refused);
    assert_eq!(lab.status()["packets"]["accepted"], 0);
    lab.seine("ingest -r a --wait").exits(0);
    assert_eq!(lab.status()["packets"]["applied"], 20);
    all_is_well(&lab);
}

#[test]
fn a_report_that_cannot_be_read_is_refused_and_made_again() {
    let lab = Lab::up(Dir::new().with("a", Capture::scan(30).0), "--workers 1");
    let sound = lab.nodes("worker").remove(0);
    let (worker, access) = replace_worker(&lab);
    let damage: Damage = |group, updates| {
        if let GroupId::Partition(_) = group {
            updates.fill(0xff);
        }
    };
    run(Faulty(worker, damage), &access, |_| named(&lab.status(), "worker_node_failing").is_some());
    lab.cluster.start(&sound).unwrap();
    until("the scan's alert", || lab.status()["alerts"].as_u64() > Some(0));
    assert!(named(&lab.status(), "skipped_malformed").is_none());
}

#[test]
fn an_update_that_is_skipped_stays_named_through_a_restart() {
    let lab = Lab::up(Dir::new().with("a", Capture::scan(30).0), "--workers 1");
    let (worker, access) = replace_worker(&lab);
    let name_no_handler: Damage = |group, updates| {
        if let GroupId::Partition(_) = group {
            let mut first = &*updates;
            // Those that only call for the tallies are empty.
            while let Some(len) = (0..5).try_fold(0, |_, _| take_varint(&mut first)) {
                if len > 0 {
                    let at = updates.len() - first.len();
                    return updates[at..at + 2].copy_from_slice(&[0xff, 0x7f]);
                }
            }
        }
    };
    let is_applied = |_: &WorkerNode| lab.status()["packets"]["applied"] == 30;
    run(Faulty(worker, name_no_handler), &access, is_applied);
    stays_until_acknowledged(&lab, "updates");
}

#[test]
fn a_checkpoint_that_cannot_be_read_is_named_with_the_error() {
    let dir = Dir::new().with("a", Capture::scan(30).0);
    let lab = Lab::up(dir, "--workers 1 --tune checkpoint_after_ms=200");
    let sound = lab.nodes("worker").remove(0);
    let (worker, access) = replace_worker(&lab);
    let damage: Damage = |group, blob| {
        if let GroupId::Vault(_) = group {
            blob.fill(0xff);
        }
    };
    run(Faulty(worker, damage), &access, |_| lab.status()["checkpoint_bytes"].as_u64() > Some(0));
    lab.cluster.start(&sound).unwrap();

    let status = shows(&lab, "worker_node_failing", &sound.name);
    let text = named(&status, "worker_node_failing").unwrap()["text"].as_str().unwrap();
    assert!(text.contains("cannot read the checkpoint of shard"), "{text}");
    assert_eq!(status["keeping_up"], false);
}
