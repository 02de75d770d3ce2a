use std::io::Read;
use std::net::TcpListener;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::mpsc::{Receiver, channel};
use std::thread::sleep;

use super::*;
use crate::relay::outbox::Outbox;

const FRAME: &str = "61 <171>1 1970-01-01T00:00:00.000000Z here seine - - - {\"é\":1}\n";

/// `serve` gets each connection, and what it returns comes out of the channel.
fn sink_to<T: Send + 'static>(serve: fn(TcpStream) -> T) -> (Syslog, Receiver<T>) {
    let (listener, (served, results)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        listener.incoming().try_for_each(|it| served.send(serve(it.unwrap())))
    });
    let sink = Syslog::new(address.ip().into(), address.port(), None, None);
    (Syslog { own_name: "here".into(), usual_life: Duration::ZERO, ..sink }, results)
}

fn message() -> Message {
    Message { name: String::new(), line: "{\"é\":1}\n".into(), time: 0, severity: 1 }
}

fn send(sink: &mut Syslog, count: usize) -> io::Result<()> {
    sink.send(&vec![message(); count])
}

/// A busy machine can cost a repeat.
fn is_confirmed_in_the_end(sink: &mut Syslog, count: usize) -> bool {
    (0..10).any(|_| send(sink, count).and_then(|()| sink.confirm()).is_ok())
}

#[test]
fn a_receiver_that_reads_to_the_end_confirms() {
    let (mut sink, read) = sink_to(|peer| io::read_to_string(peer).unwrap());
    sink.prompt = STEP_WITHIN;
    send(&mut sink, 1).and_then(|()| sink.confirm()).unwrap();
    assert_eq!(read.recv().unwrap(), FRAME);
}

#[test]
fn one_that_dies_with_unread_bytes_or_reads_all_and_hangs_up_first_does_not() {
    let peers: [fn(TcpStream); 2] = [
        |peer| _ = peer.peek(&mut [0]),
        |mut peer| peer.read_exact(&mut [0; FRAME.len()]).unwrap(),
    ];
    for (peer, more) in peers.into_iter().flat_map(|peer| [(peer, false), (peer, true)]) {
        let (mut sink, closed) = sink_to(peer);
        send(&mut sink, 1).unwrap();
        closed.recv().unwrap();
        let sent = if more { send(&mut sink, 1) } else { Ok(()) };
        assert!(sent.and_then(|()| sink.confirm()).is_err());
    }
}

#[test]
fn nor_does_a_proxy_that_gives_up_after_the_end() {
    let (mut sink, _closed) = sink_to(|peer| {
        _ = io::read_to_string(&peer);
        sleep(8 * PROMPT);
    });
    for _ in 0..3 {
        let life = sink.life();
        assert!(send(&mut sink, 1).and_then(|()| sink.confirm()).is_err());
        assert!(sink.life() > life + life / 4, "repeats must grow rare");
    }
}

#[test]
fn a_late_close_never_confirms_whatever_the_receiver_did_before() {
    static IS_LATE: AtomicBool = AtomicBool::new(false);
    // An empty connection is always answered, as by a proxy whose server's machine is off.
    let (mut sink, _closed) = sink_to(|peer| {
        let has_alerts = io::read_to_string(&peer).is_ok_and(|read| !read.is_empty());
        sleep(8 * PROMPT * (has_alerts && IS_LATE.load(Relaxed)).into());
    });
    for _ in 0..2 {
        IS_LATE.store(true, Relaxed);
        for _ in 0..3 {
            assert!(send(&mut sink, 2).and_then(|()| sink.confirm()).is_err());
        }
        IS_LATE.store(false, Relaxed);
        assert!(is_confirmed_in_the_end(&mut sink, 1));
    }
}

#[test]
fn one_that_answers_each_end_with_a_reset_confirms_after_a_repeat() {
    let (mut sink, _closed) = sink_to(|peer| {
        _ = io::read_to_string(&peer);
        rustix::net::sockopt::set_socket_linger(&peer, Some(Duration::ZERO)).unwrap();
    });
    send(&mut sink, 1).unwrap();
    assert!(sink.confirm().is_err());
    assert!(is_confirmed_in_the_end(&mut sink, 1));
}

#[test]
fn one_that_drops_idle_connections_is_kept_busy_with_whole_frames() {
    let (mut sink, read) = sink_to(|peer| {
        peer.set_read_timeout(Some(4 * QUIET)).unwrap();
        io::read_to_string(peer).ok()
    });
    sink.usual_life = 6 * QUIET;
    assert!(is_confirmed_in_the_end(&mut sink, 1));
    assert_eq!(read.iter().flatten().next().unwrap().replace(FRAME, ""), "");
}

#[test]
fn one_that_reads_for_longer_than_a_step_confirms() {
    let (mut sink, _closed) = sink_to(|mut peer| {
        while peer.read(&mut [0; 10_000]).is_ok_and(|bytes| bytes > 0) {
            sleep(STEP_WITHIN / 40);
        }
    });
    assert!(is_confirmed_in_the_end(&mut sink, 450_000 / FRAME.len()));
}

#[test]
fn a_proxy_that_buffers_for_a_frozen_server_and_times_out_confirms_nothing() {
    // An empty connection is answered, as by another server.
    let (mut sink, _closed) = sink_to(|peer| {
        if io::read_to_string(&peer).is_ok_and(|read| !read.is_empty()) {
            sleep(12 * PROMPT);
        }
    });
    assert!(send(&mut sink, 300_000 / FRAME.len()).and_then(|()| sink.confirm()).is_err());
}

#[test]
fn one_that_never_closes_gets_later_alerts_on_a_connection_that_stays_open() {
    let (mut sink, open) = sink_to(|peer| (io::read_to_string(&peer).unwrap(), peer));
    sink.waits.step = 4 * PROMPT;
    send(&mut sink, 5_000).unwrap();
    let error = sink.confirm().unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Interrupted, "it must not wait for the slowest reader");
    send(&mut sink, 5_000).and_then(|()| send(&mut sink, 1)).unwrap();
    assert!(!sink.is_due(), "another end would only cost more repeats");
    drop(sink);
    let counts = open.iter().take(2).map(|(read, _)| read.len() / FRAME.len());
    assert_eq!(Vec::from_iter(counts), [5_000, 5_001]);
}

#[test]
fn one_that_hangs_up_after_a_few_messages_gets_all_in_smaller_batches() {
    let (sink, _closed) = sink_to(|mut peer| {
        let mut read = 0;
        while read < 4 * FRAME.len()
            && let Ok(bytes @ 1..) = peer.read(&mut [0; 1 << 16])
        {
            read += bytes;
        }
    });
    let (mut outbox, mut saved) = (Outbox::new(Box::new(sink), Some(6 * STEP_WITHIN)), 0);
    (1..=6).for_each(|place| outbox.push([message()], place));
    let save = |place| {
        saved = place;
        Ok(())
    };
    outbox.deliver(true, save).unwrap();
    assert_eq!(saved, 6);
}

#[test]
fn a_receiver_that_never_closes_confirms_nothing() {
    let (mut sink, _open) = sink_to(|peer| (io::read_to_string(&peer), peer));
    sink.waits = Waits { step: PROMPT, longest: PROMPT };
    assert!(!is_confirmed_in_the_end(&mut sink, 1));
}

#[test]
fn a_frozen_server_that_is_replaced_behind_a_proxy_confirms_nothing() {
    static SENT: AtomicUsize = AtomicUsize::new(0);
    // The proxy's timer ends the first connection with alerts, and the server's death the second.
    let (mut sink, _closed) = sink_to(|peer| {
        let has_alerts = io::read_to_string(&peer).is_ok_and(|read| !read.is_empty());
        if SENT.fetch_add(has_alerts.into(), Relaxed) < 2 {
            sleep(8 * PROMPT);
        }
    });
    for _ in 0..2 {
        assert!(send(&mut sink, 1).and_then(|()| sink.confirm()).is_err());
    }
    assert!(is_confirmed_in_the_end(&mut sink, 1));
}

#[test]
fn nor_does_one_that_gets_every_other_connection() {
    static CONNECTIONS: AtomicUsize = AtomicUsize::new(0);
    let (mut sink, stored) = sink_to(|peer| {
        let read = io::read_to_string(&peer).unwrap_or_default();
        let is_frozen = CONNECTIONS.fetch_add(1, Relaxed).is_multiple_of(2);
        sleep(8 * PROMPT * is_frozen.into());
        !is_frozen && !read.is_empty()
    });
    // As if it had been a slow one before it froze.
    sink.doubted_age = Some(Duration::ZERO);
    assert!(send(&mut sink, 1).and_then(|()| sink.confirm()).is_err());
    assert!(!stored.recv().unwrap());
}

#[test]
fn nor_does_a_slow_one_that_is_replaced_while_its_proxy_holds_the_rest() {
    let (mut sink, _closed) = sink_to(|mut peer| {
        for _ in 0..20 {
            sleep(PROMPT * peer.read_exact(&mut [0; 30_000]).is_ok().into());
        }
        sleep(8 * PROMPT * io::copy(&mut peer, &mut io::sink()).is_ok_and(|lost| lost > 0).into());
    });
    assert!(send(&mut sink, 1_000_000 / FRAME.len()).and_then(|()| sink.confirm()).is_err());
}

#[test]
fn nor_does_one_that_always_closes_late_and_may_have_died_behind_a_proxy() {
    let (mut sink, _closed) = sink_to(|peer| {
        sleep(8 * PROMPT * io::read_to_string(&peer).is_ok_and(|lost| !lost.is_empty()).into());
    });
    sink.doubted_age = Some(Duration::ZERO);
    assert!(!is_confirmed_in_the_end(&mut sink, 1), "its death passes for its close");
}
