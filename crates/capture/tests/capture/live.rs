//! Live capture. Each test runs in a network namespace of its own, which takes root, `ip` and
//! `ethtool`.

use std::net::UdpSocket;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use seine_capture::{Counters, Fault, Frame, Frames, Next, Source, Zones};
use seine_interfaces::open_live;

use crate::build::*;

pub fn ip(arguments: &str) -> bool {
    Command::new("ip").args(arguments.split(' ')).status().is_ok_and(|status| status.success())
}

pub fn in_own_namespace(test: impl FnOnce() + Send + 'static) {
    let thread = std::thread::spawn(|| {
        // SAFETY: the call takes no pointer, and moves this thread only.
        assert!(unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0 && ip("link set lo up"));
        // The kernel would otherwise send frames of its own.
        let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
        test();
    });
    thread.join().unwrap();
}

/// A socket that sends to itself.
fn looped_socket() -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(socket.local_addr().unwrap()).unwrap();
    socket
}

/// The zone and payload of each UDP packet, up to one that says `last`.
fn receive(frames: &mut dyn Frames) -> Vec<(u32, Vec<u8>)> {
    let (mut source, mut received) = (Source::new(Zones::Vlan), Vec::new());
    for _ in 0..1000 {
        let Next::Frame(frame) = frames.next().unwrap() else { continue };
        assert_eq!(frame.wire_len as usize, frame.data.len());
        match source.accept(&frame, frame.time).1.filter(|packet| packet.proto == 17) {
            Some(packet) if packet.payload == b"last" => return received,
            packet => received.extend(packet.map(|packet| (packet.zone, packet.payload.to_vec()))),
        }
    }
    panic!("the last packet never came");
}

pub fn inject(interface: &std::ffi::CStr, data: &[u8]) {
    inject_with(interface, data, false);
}

/// A frame that bypasses the queue is counted, but the sending interface shows it to no capture.
fn inject_with(interface: &std::ffi::CStr, data: &[u8], bypasses_queue: bool) {
    const PACKET_QDISC_BYPASS: libc::c_int = 20;
    let bypass = libc::c_int::from(bypasses_queue);
    // SAFETY: each pointer comes with the length of what it points to.
    unsafe {
        let mut address: libc::sockaddr_ll = std::mem::zeroed();
        address.sll_ifindex = libc::if_nametoindex(interface.as_ptr()) as i32;
        let (to, to_len) = ((&raw const address).cast(), size_of_val(&address) as u32);
        let socket = libc::socket(libc::AF_PACKET, libc::SOCK_RAW, 0);
        let (value, len) = ((&raw const bypass).cast(), size_of_val(&bypass) as u32);
        assert!(libc::setsockopt(socket, libc::SOL_PACKET, PACKET_QDISC_BYPASS, value, len) == 0);
        assert!(libc::sendto(socket, data.as_ptr().cast(), data.len(), 0, to, to_len) > 0);
        libc::close(socket);
    }
}

fn open(interface: &str) -> Box<dyn Frames> {
    open_live(interface, 16 << 20, |_| {}).unwrap()
}

pub fn add_veth() {
    assert!(ip("link add tap up type veth peer name far") && ip("link set far up"));
    // A link takes frames only some time after its carrier has come.
    while !output("ip", "link show far").contains("state UP") {}
}

pub fn output(program: &str, arguments: &str) -> String {
    let output = Command::new(program).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// The inodes of the packet sockets that capture.
pub fn bound_sockets() -> Vec<String> {
    let table = std::fs::read_to_string("/proc/thread-self/net/packet").unwrap();
    let rows = table.lines().map(|row| Vec::from_iter(row.split_whitespace()));
    rows.filter(|row| row[3] == "0003").map(|row| row[8].into()).collect()
}

/// An IP packet from one loopback address to another.
pub fn datagram(data: &[u8]) -> Vec<u8> {
    let mut packet = ipv4(17, &udp(1, 2, data));
    (packet[12], packet[16]) = (127, 127);
    packet
}

fn send(interface: &std::ffi::CStr, data: &[u8]) {
    inject(interface, &ethernet(0x0800, &datagram(data)));
}

/// The stamps of the frames that come before the tap falls silent.
pub fn drain(frames: &mut dyn Frames) -> Vec<u64> {
    drain_with(frames, |frame| frame.time)
}

fn drain_with<T>(frames: &mut dyn Frames, note: impl Fn(Frame) -> T) -> Vec<T> {
    let (mut times, mut idle_calls) = (Vec::new(), 0);
    while idle_calls < 20 {
        match frames.next().unwrap() {
            Next::Frame(frame) => times.push(note(frame)),
            _ => idle_calls += 1,
        }
    }
    times
}

pub fn counters(frames: &mut dyn Frames) -> Counters {
    frames.counters().unwrap()
}

/// The capture follows its interface on a thread, which a busy machine may hold up.
pub fn await_counters(frames: &mut dyn Frames, wanted: impl Fn(&Counters) -> bool) -> Counters {
    let began = Instant::now();
    loop {
        let counters = frames.counters().unwrap();
        if wanted(&counters) {
            return counters;
        }
        assert!(began.elapsed() < Duration::from_secs(30), "{counters:?}");
        thread::sleep(Duration::from_millis(10));
    }
}

#[test]
#[ignore = "needs root"]
fn loopback_shows_each_frame_once() {
    in_own_namespace(|| {
        for interface in ["lo", "any"] {
            let (mut frames, socket) = (open(interface), looped_socket());
            assert_eq!(frames.next().unwrap(), Next::Idle);
            for data in [&b"one"[..], &[2; 60_000], b"last"] {
                socket.send(data).unwrap();
            }
            assert_eq!(receive(&mut *frames), [(0, b"one".to_vec()), (0, vec![2; 60_000])]);
            let counters = await_counters(&mut *frames, |it| it.seen as i64 - it.seen_before == 3);
            assert_eq!(counters.kernel_drops, 0);
        }
    });
}

#[test]
#[ignore = "needs root"]
fn stripped_vlan_tags_are_put_back() {
    in_own_namespace(|| {
        let one_tag = ethernet(0x88a8, &join![[0, 42, 8, 0], datagram(b"tagged")]);
        let two_tags = ethernet(0x88a8, &join![[0, 42, 0x81, 0, 0, 7, 8, 0], datagram(b"QinQ")]);
        for interface in ["lo", "any"] {
            let mut frames = open(interface);
            for sent in [&one_tag, &two_tags] {
                inject(c"lo", sent);
                let mut next = || match frames.next().unwrap() {
                    Next::Frame(frame) => Some(frame.data.to_vec()),
                    _ => None,
                };
                assert_eq!((0..1000).find_map(|_| next()).as_ref(), Some(sent));
            }
        }
    });
}

#[test]
#[ignore = "needs root"]
fn an_interface_without_ethernet_gives_its_packets() {
    in_own_namespace(|| {
        let tun = std::fs::File::options().write(true).open("/dev/net/tun").unwrap();
        // SAFETY: an `ifreq` is plain data, and the call takes a pointer to one.
        unsafe {
            let mut request: libc::ifreq = std::mem::zeroed();
            request.ifr_name[0] = b't' as libc::c_char;
            request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as i16;
            let fd = std::os::fd::AsRawFd::as_raw_fd(&tun);
            assert_eq!(libc::ioctl(fd, libc::TUNSETIFF, &mut request), 0);
        }
        for interface in ["t", "any"] {
            let mut frames = open(interface);
            for data in [&b"bare"[..], b"last"] {
                std::io::Write::write_all(&mut &tun, &datagram(data)).unwrap();
            }
            assert_eq!(receive(&mut *frames), [(0, b"bare".to_vec())]);
        }
    });
}

#[test]
#[ignore = "needs root"]
fn every_frame_is_read_or_counted_as_dropped() {
    in_own_namespace(|| {
        let (mut frames, socket) = (open("lo"), looped_socket());
        for _ in 0..1000 {
            socket.send(&[0; 60_000]).unwrap();
        }
        await_counters(&mut *frames, |it| it.ring_percent == 100);
        let read = drain(&mut *frames).len() as u64;
        assert!(read < 1000 && counters(&mut *frames).ring_percent == 0);
        assert_eq!(read + counters(&mut *frames).kernel_drops, 1000);
        socket.send(b"last").unwrap();
        assert_eq!(receive(&mut *frames), []);
    });
}

#[test]
#[ignore = "needs root"]
fn a_steady_tap_is_idle_each_time_the_reader_has_caught_up() {
    in_own_namespace(|| {
        let (mut frames, socket, done) = (open("lo"), looped_socket(), AtomicBool::new(false));
        let (mut idle_after_frame, mut was_frame, mut read) = (0, false, 0);
        thread::scope(|scope| {
            scope.spawn(|| {
                while !done.load(Ordering::Relaxed) {
                    socket.send(b"steady").unwrap();
                    thread::sleep(Duration::from_millis(1));
                }
            });
            while idle_after_frame < 20 && read < 3000 {
                let is_frame = frames.next().unwrap() != Next::Idle;
                idle_after_frame += u32::from(was_frame && !is_frame);
                (was_frame, read) = (is_frame, read + u32::from(is_frame));
            }
            done.store(true, Ordering::Relaxed);
        });
        assert_eq!(idle_after_frame, 20);
    });
}

#[test]
#[ignore = "needs root"]
fn captures_that_start_under_traffic_know_their_places_and_agree_on_stamps() {
    in_own_namespace(|| {
        add_veth();
        let (mut first, done) = (open("tap"), AtomicBool::new(false));
        let later = thread::scope(|scope| {
            for end in [c"far", c"tap"] {
                scope.spawn(|| {
                    while !done.load(Ordering::Relaxed) {
                        send(end, end.to_bytes());
                        thread::sleep(Duration::from_micros(300));
                    }
                });
            }
            let later = [(); 4].map(|()| open("tap"));
            done.store(true, Ordering::Relaxed);
            later
        });
        // Each hook stamps a sent frame by itself.
        let stamp = |frame: Frame| frame.data.ends_with(b"far").then_some(frame.time);
        let all = drain_with(&mut *first, stamp);
        let whole = await_counters(&mut *first, |it| it.seen == all.len() as u64);
        assert_eq!(whole.seen_before, 0);
        for mut frames in later {
            let (times, own) = (drain_with(&mut *frames, stamp), counters(&mut *frames));
            assert_eq!(own.series, whole.series);
            assert_eq!(own.seen_before as usize + times.len(), all.len());
            assert!(times.iter().all(|time| all.contains(time)));
        }
        assert_ne!(counters(&mut *open("far")).series, whole.series);
    });
}

#[test]
#[ignore = "needs root"]
fn any_keeps_its_name_and_its_count_as_interfaces_come() {
    in_own_namespace(|| {
        add_veth();
        let mut frames = open("any");
        let first = counters(&mut *frames);
        assert!(ip("link add new up type veth peer name idle"));
        let grown = counters(&mut *open("any"));
        assert!(grown.port == first.port && grown.extends.contains(&first.series) && grown.is_up);
        assert!(ip("link delete new"));
        let shrunk = counters(&mut *open("any"));
        assert!(shrunk.port == first.port && !shrunk.extends.contains(&grown.series));
    });
}

#[test]
#[ignore = "needs root"]
fn an_interface_is_made_fit_for_capture() {
    in_own_namespace(|| {
        assert!(matches!(open_live("tap", 0, |_| {}).err().unwrap().fault, Fault::NoInterface));
        assert!(ip("link add tap type veth peer name far"));
        let merges =
            |name| output("ethtool", &format!("-k {name}")).contains("receive-offload: on");
        let is_promiscuous =
            |name| !output("ip", &format!("-d link show {name}")).contains("promiscuity 0");
        for name in ["tap", "far"] {
            output("ethtool", &format!("-K {name} gro on"));
            assert!(merges(name) && !is_promiscuous(name));
        }
        let mut named = open("tap");
        assert!(output("ip", "link show tap").contains(",UP"));
        assert!(!merges("tap") && is_promiscuous("tap") && merges("far"));

        let mut any = open("any");
        assert!(!merges("far") && is_promiscuous("far"));
        assert!(ip("link add later type veth peer name other"));
        await_counters(&mut *any, |_| is_promiscuous("later"));
        drop(any);
        // Another test's child holds the socket too, from its fork until its exec.
        await_counters(&mut *named, |_| !is_promiscuous("later"));
    });
}

#[test]
#[ignore = "needs root"]
fn capture_outlives_a_link_going_down_and_its_removal() {
    in_own_namespace(|| {
        add_veth();
        let mut frames = open_live("tap", 128 << 20, |_| {}).unwrap();
        let first = counters(&mut *frames);
        assert!(first.is_up);
        for end in ["tap", "far"] {
            assert!(ip(&format!("link set {end} down")));
            assert_eq!(frames.next().unwrap(), Next::Idle);
            await_counters(&mut *frames, |it| !it.is_up);
            assert!(ip(&format!("link set {end} up")));
            await_counters(&mut *frames, |it| it.is_up);
            while !output("ip", "link show far").contains("state UP") {}
            send(c"far", b"last");
            assert_eq!(receive(&mut *frames), []);
        }

        assert!(ip("link set far down") && ip("link set far up"));
        await_counters(&mut *frames, |it| !it.is_up);
        await_counters(&mut *frames, |it| it.is_up);

        assert!(ip("link delete tap"));
        await_counters(&mut *frames, |it| !it.is_up);
        assert!(ip("link add new up type veth peer name far") && ip("link set far up"));
        while !output("ip", "link show far").contains("state UP") {}
        (0..5).for_each(|_| send(c"far", b"unseen"));
        assert!(ip("link set new down") && ip("link set new name tap"));
        await_counters(&mut *frames, |it| it.is_up && it.series != first.series);
        while !output("ip", "link show far").contains("state UP") {}
        assert_eq!(drain(&mut *frames), []);
        send(c"far", b"last");
        assert_eq!(receive(&mut *frames), []);
        let now = await_counters(&mut *frames, |it| it.seen == 6);
        assert_eq!((now.missed, now.seen_before + 3), (5, 6));
    });
}

#[test]
#[ignore = "needs root"]
fn a_capture_moves_to_its_large_ring_with_no_frame_lost_repeated_or_overtaken() {
    in_own_namespace(|| {
        let (socket, done) = (looped_socket(), AtomicBool::new(false));
        let mut frames = open_live("lo", 256 << 20, |warning| panic!("{warning}")).unwrap();
        let (first, mut read) = (bound_sockets(), 0u32);
        let mut read_on = || {
            while let Next::Frame(frame) = frames.next().unwrap() {
                assert_eq!(frame.data.last_chunk(), Some(&read.to_be_bytes()));
                read += 1;
            }
        };
        let sent = thread::scope(|scope| {
            let sender = scope.spawn(|| {
                let numbers = (0u32..).take_while(|_| !done.load(Ordering::Relaxed));
                let send = |number: u32| {
                    socket.send(&number.to_be_bytes()).unwrap();
                    thread::sleep(Duration::from_micros(u64::from(number.is_multiple_of(16))));
                };
                numbers.map(send).count()
            });
            let moved = scope.spawn(|| {
                while bound_sockets().len() != 1 || bound_sockets() == first {
                    read_on();
                }
            });
            let moved = moved.join();
            done.store(true, Ordering::Relaxed);
            moved.unwrap();
            sender.join().unwrap()
        });
        assert_eq!(read as usize + drain(&mut *frames).len(), sent);
        // The small ring would not hold these.
        (0..3000).for_each(|_| _ = socket.send(&[0; 60_000]).unwrap());
        assert_eq!(drain(&mut *frames).len(), 3000);
        let counters = await_counters(&mut *frames, |it| it.seen as usize == sent + 3000);
        assert_eq!((counters.seen_before, counters.kernel_drops), (0, 0));
    });
}

#[test]
#[ignore = "needs root"]
fn frames_that_an_interface_counts_and_never_shows_leave_no_gap_before_the_next_capture() {
    in_own_namespace(|| {
        add_veth();
        let mut first = open("tap");
        (0..5).for_each(|_| inject_with(c"tap", &datagram(b"unshown"), true));
        assert_eq!(drain(&mut *first), []);
        let next = counters(&mut *open("tap")).seen_before;
        assert!(next >= 5);
        let has_caught_up = |_| {
            thread::sleep(Duration::from_millis(50));
            counters(&mut *first).seen_before == next
        };
        assert!((0..100).any(has_caught_up));
    });
}

#[test]
#[ignore = "needs root"]
fn offloads_are_turned_off_under_a_bridge_also_for_a_port_that_joins_later() {
    in_own_namespace(|| {
        add_veth();
        let merges =
            |name| output("ethtool", &format!("-k {name}")).contains("receive-offload: on");
        assert!(ip("link add upper type bridge") && ip("link set tap master upper"));
        assert!(ip("link add later type veth peer name other"));
        for name in ["tap", "far", "later"] {
            output("ethtool", &format!("-K {name} gro on"));
        }
        let mut frames = open("upper");
        assert!(!merges("tap") && merges("far") && merges("later"));
        assert!(ip("link set later master upper"));
        await_counters(&mut *frames, |_| !merges("later"));
    });
}
