//! Work on an endpoint's own threads.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use seine_net::Role;

use crate::common::{Cluster, PATIENCE};

fn much_later() -> Option<Instant> {
    Some(Instant::now() + 10 * PATIENCE)
}

#[test]
fn a_task_that_blocks_holds_up_neither_its_frames_nor_other_tasks_nor_reading() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    let dialed = worker.send_to(&keeper, "hello");
    let (accepted, ..) = keeper.frame();
    let (blocking, other) = (worker.endpoint.task(), worker.endpoint.task());
    let ((ran, has_run), (unblock, blocked)) = (mpsc::channel(), mpsc::channel::<()>());
    other.start(Duration::ZERO, move || ran.send(()).ok().and(much_later())).unwrap();
    has_run.recv_timeout(PATIENCE).unwrap();

    let endpoint = worker.endpoint.clone();
    let block = move || {
        for text in ["one", "two"] {
            endpoint.send_soon(dialed, vec![Bytes::from(text)]);
        }
        other.wake();
        blocked.recv().ok().and(much_later())
    };
    blocking.start(Duration::ZERO, block).unwrap();
    assert_eq!([keeper.frame().2, keeper.frame().2], ["one", "two"]);
    has_run.recv_timeout(PATIENCE).unwrap();
    keeper.endpoint.send(accepted, vec![Bytes::from("back")]);
    assert_eq!(worker.frame().2, "back");
    drop(unblock);
    blocking.end();
}

#[test]
fn a_task_that_is_always_due_can_be_ended_and_is_then_dropped() {
    let cluster = Cluster::new();
    let worker = cluster.client(Role::Worker);
    let (task, owned, (ran, has_run)) = (worker.endpoint.task(), Arc::new(7), mpsc::channel());
    let held = owned.clone();
    task.start(Duration::ZERO, move || ran.send(*held).ok().map(|()| Instant::now())).unwrap();
    has_run.iter().take(3).for_each(drop);
    task.end();
    assert_eq!(Arc::strong_count(&owned), 1);
}

#[test]
fn a_task_runs_early_only_beside_another_and_only_once() {
    let cluster = Cluster::new();
    let worker = cluster.client(Role::Worker);
    let (rider, other, (ran, turns)) =
        (worker.endpoint.task(), worker.endpoint.task(), mpsc::channel());
    let (due, margin) = (Instant::now() + 10 * PATIENCE, Duration::from_secs(2));
    let (rode, window_opens) = (ran.clone(), Instant::now() + margin);
    rider.start(due - window_opens, move || rode.send("rider").ok().map(|()| due)).unwrap();
    assert_eq!(turns.recv_timeout(PATIENCE), Ok("rider"), "the first turn");
    other.start(Duration::ZERO, move || ran.send("other").ok().and(much_later())).unwrap();
    assert_eq!(turns.recv_timeout(PATIENCE), Ok("other"));
    std::thread::sleep(margin);
    for expected in [&["rider", "other"][..], &["other"]] {
        other.wake();
        expected.iter().for_each(|name| assert_eq!(turns.recv_timeout(PATIENCE), Ok(*name)));
    }
}
