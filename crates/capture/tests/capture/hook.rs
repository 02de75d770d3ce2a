//! The two ways to capture an Ethernet interface: by a program in the kernel, and by a packet socket.

use std::ffi::CStr;
use std::io::Write;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, SystemTime};

use seine_capture::{Frame, Frames, Offered, offer_bursts};
use seine_interfaces::{Custody, open_live, open_tap};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::build::*;
use crate::live::{
    add_veth, await_counters, bound_sockets, counters, datagram, drain, in_own_namespace, inject,
    ip, output,
};

const NET_ADMIN: u64 = 1 << 12;
const NET_RAW: u64 = 1 << 13;
const BPF: u64 = 1 << 39;

/// Opens `tap` with only these capabilities, and checks which way it has taken.
fn open_with(capabilities: u64, ring_bytes: u64) -> Box<dyn Frames> {
    let open = move || {
        let (header, low, high) =
            ([0x2008_0522u32, 0], capabilities as u32, (capabilities >> 32) as u32);
        // SAFETY: the pointers are to a header and two sets. The call concerns this thread only.
        assert_eq!(
            unsafe { libc::syscall(libc::SYS_capset, &header, &[low, low, 0, high, high, 0]) },
            0
        );
        open_live("tap", ring_bytes, |_| {}).unwrap()
    };
    let (before, frames) = (bound_sockets(), thread::spawn(open).join().unwrap());
    assert_eq!(bound_sockets() == before, capabilities & BPF != 0);
    frames
}

fn hooked(ring_bytes: u64) -> Box<dyn Frames> {
    open_with(NET_RAW | NET_ADMIN | BPF, ring_bytes)
}

fn plain(ring_bytes: u64) -> Box<dyn Frames> {
    open_with(NET_RAW | NET_ADMIN, ring_bytes)
}

fn sender(interface: &CStr) -> Socket {
    let socket = Socket::new(Domain::PACKET, Type::RAW, None).unwrap();
    // SAFETY: the storage has room for any address, and the name ends in a zero.
    let address = unsafe {
        SockAddr::try_init(|storage, len| {
            let address = &mut *storage.cast::<libc::sockaddr_ll>();
            address.sll_family = libc::AF_PACKET as u16;
            address.sll_ifindex = libc::if_nametoindex(interface.as_ptr()) as i32;
            *len = size_of::<libc::sockaddr_ll>() as u32;
            Ok(())
        })
    };
    socket.bind(&address.unwrap().1).unwrap();
    socket
}

/// Its size, tags and every byte depend on its sender and number, with which it ends.
fn numbered(sender: u8, number: u32) -> Vec<u8> {
    let len = number.wrapping_mul(2_654_435_761) as usize % 1400;
    let fill = Vec::from_iter((0..len).map(|at| (at as u32 ^ number) as u8));
    let packet = datagram(&join![fill, [sender], number.to_be_bytes()]);
    match number % 3 {
        0 => ethernet(0x0800, &packet),
        1 => ethernet(0x8100, &join![[0xb1, number as u8, 8, 0], packet]),
        _ => ethernet(0x88a8, &join![[0, 0, 0x81, 0, 0, 7, 8, 0], packet]),
    }
}

/// Checks a frame against what was sent, and gives its sender and number.
fn checked(frame: &Frame) -> (usize, u32) {
    let [sender, number @ ..] = *frame.data.last_chunk::<5>().unwrap();
    let number = u32::from_be_bytes(number);
    assert_eq!(
        (frame.data, frame.wire_len as usize),
        (&numbered(sender, number)[..], frame.data.len())
    );
    (sender.into(), number)
}

/// Reads until the tap has been idle a few times.
fn read(frames: &mut dyn Frames, mut each: impl FnMut(&Frame)) {
    for _ in 0..4 {
        let mut take = |burst: &mut [Frame]| {
            assert!(burst.len() <= seine_model::BURST);
            burst.iter().for_each(&mut each);
            None::<(usize, ())>
        };
        while offer_bursts(frames, 777, &mut take).unwrap() != Offered::Idle {}
    }
}

#[test]
#[ignore = "needs root"]
fn both_ways_give_the_same_frames_and_do_not_disturb_each_other() {
    in_own_namespace(|| {
        add_veth();
        assert!(ip("link set tap mtu 65000") && ip("link set far mtu 65000"));
        let mut captures = [hooked(16 << 20), plain(16 << 20), hooked(16 << 20)];
        let mut sent = Vec::from_iter((0..600).map(|number| numbered(0, number)));
        sent.extend([vec![2; 14], ethernet(0x0800, &datagram(&[7; 60_000]))]);
        // These fill one of the hook's shelves, or are just too long for it.
        sent.extend((32_640..32_700).map(|len| ethernet(0x0800, &datagram(&vec![len as u8; len]))));
        sent.extend((0..3_000).map(|number| vec![number as u8; 14]));
        let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
        let began = now();
        for end in [c"far", c"tap"] {
            let socket = sender(end);
            sent.iter().for_each(|frame| (&socket).write_all(frame).unwrap());
        }
        let ended = now();
        let [first, plain, second] = captures.each_mut().map(|frames| {
            let (mut times, mut read_frames) = (Vec::new(), Vec::new());
            // A packet socket hands over its last block a while later.
            for _ in 0..10 {
                read(&mut **frames, |frame| {
                    times.push(frame.time);
                    read_frames.push(frame.data.to_vec());
                });
            }
            assert!(read_frames == [&sent[..], &sent].concat());
            assert!(times.iter().all(|time| (began..=ended).contains(time)));
            times
        });
        // The kernel begins to stamp what it receives a moment after it is asked to.
        let last_received = [first, plain, second].map(|times| times[sent.len() - 1]);
        assert_eq!(last_received, [last_received[0]; 3]);
    });
}

#[test]
#[ignore = "needs root"]
fn senders_that_overrun_a_ring_for_many_laps_spoil_no_frame_and_each_drop_is_counted() {
    const SENDERS: u8 = 4;
    const FRAMES_EACH: u32 = 100_000;
    in_own_namespace(|| {
        add_veth();
        let mut frames = hooked(16 << 20);
        let (mut read_frames, mut lasts) = (0, [None; SENDERS as usize]);
        let mut note = |frame: &Frame| {
            let (sender, number) = checked(frame);
            assert!(lasts[sender].replace(number) < Some(number));
            read_frames += 1;
        };
        thread::scope(|scope| {
            let send = |id| {
                let socket = sender(if id == 0 { c"tap" } else { c"far" });
                (0..FRAMES_EACH)
                    .for_each(|number| (&socket).write_all(&numbered(id, number)).unwrap());
            };
            let senders = Vec::from_iter((0..SENDERS).map(|id| scope.spawn(move || send(id))));
            let are_done = || senders.iter().all(|sender| sender.is_finished());
            while counters(&mut *frames).kernel_drops == 0 && !are_done() {}
            while !are_done() {
                read(&mut *frames, &mut note);
            }
        });
        read(&mut *frames, &mut note);
        let sent = u64::from(SENDERS) * u64::from(FRAMES_EACH);
        let counters = await_counters(&mut *frames, |it| it.seen == sent);
        assert!(counters.kernel_drops > 0);
        assert_eq!(read_frames + counters.kernel_drops, sent);
    });
}

/// The ring stays full, so a block that is given back too soon is written over at once.
#[test]
#[ignore = "needs root"]
fn a_long_run_stays_as_it_is_while_the_next_is_found() {
    const RUN_FRAMES: usize = 16_384;
    in_own_namespace(|| {
        add_veth();
        let (mut frames, sent) = (hooked(48 << 20), AtomicU32::new(0));
        frames.set_run_frames(RUN_FRAMES);
        let (mut read_frames, mut last, mut long_runs) = (0, None, 0);
        let mut note = |frame: &Frame| {
            let (_, number) = checked(frame);
            assert!(last.replace(number) < Some(number));
            read_frames += 1;
        };
        let socket = sender(c"far");
        let send = || (&socket).write_all(&numbered(0, sent.fetch_add(1, Relaxed))).unwrap();
        while frames.kernel_drops() == 0 {
            (0..1_000).for_each(|_| send());
        }
        while long_runs < 12 {
            let take = |run: &mut [Frame]| {
                if run.len() > RUN_FRAMES / 2 {
                    (0..RUN_FRAMES).for_each(|_| send());
                    long_runs += 1;
                }
                // It spoils those that it leaves unread.
                let (read, unread) = run.split_at_mut(run.len() - run.len() / 100);
                read.iter().for_each(&mut note);
                unread.iter_mut().for_each(|frame| frame.data = &[]);
                Some((read.len() - 1, ()))
            };
            if offer_bursts(&mut *frames, usize::MAX, take).unwrap() == Offered::Idle {
                (0..3 * RUN_FRAMES).for_each(|_| send());
            }
        }
        frames.set_run_frames(seine_model::BURST);
        read(&mut *frames, &mut note);
        assert_eq!(read_frames + frames.kernel_drops(), u64::from(sent.load(Relaxed)));
    });
}

#[test]
#[ignore = "needs root"]
fn a_hooks_ring_grows_with_no_frame_lost_repeated_or_overtaken() {
    in_own_namespace(|| {
        add_veth();
        assert!(ip("link set tap mtu 65000") && ip("link set far mtu 65000"));
        let (mut frames, socket) = (hooked(256 << 20), sender(c"far"));
        let (done, sent, mut next) = (AtomicBool::new(false), AtomicU32::new(0), 0);
        let mut note = |frame: &Frame| {
            assert_eq!(checked(frame).1, next);
            next += 1;
        };
        // Nothing else shows that the large ring has come.
        let holds_much = |frames: &mut dyn Frames| {
            let large = ethernet(0x0800, &datagram(&[0; 60_000]));
            (0..3000).for_each(|_| (&socket).write_all(&large).unwrap());
            drain(frames).len() == 3000
        };
        let has_moved = (0..30).any(|_| {
            done.store(false, Relaxed);
            thread::scope(|scope| {
                scope.spawn(|| {
                    while !done.load(Relaxed) {
                        (&socket).write_all(&numbered(0, sent.fetch_add(1, Relaxed))).unwrap();
                        thread::sleep(Duration::from_micros(10));
                    }
                });
                let reader = scope.spawn(|| (0..25).for_each(|_| read(&mut *frames, &mut note)));
                let outcome = reader.join();
                done.store(true, Relaxed);
                outcome.unwrap();
            });
            read(&mut *frames, &mut note);
            holds_much(&mut *frames)
        });
        assert_eq!((has_moved, next), (true, sent.into_inner()));
    });
}

#[test]
#[ignore = "needs root"]
fn a_hook_lets_go_of_an_interface_that_leaves_its_namespace() {
    in_own_namespace(|| {
        add_veth();
        let mut frames = hooked(16 << 20);
        let (tell, told) = std::sync::mpsc::channel();
        let (finish, finished) = std::sync::mpsc::channel::<()>();
        let away = thread::spawn(move || {
            in_own_namespace(move || {
                // SAFETY: the call takes no pointer.
                tell.send(unsafe { libc::gettid() }).unwrap();
                finished.recv().unwrap();
                assert!(ip("link set tap up"));
                (0..5).for_each(|_| inject(c"tap", &numbered(0, 0)));
            });
        });
        assert!(ip(&format!("link set tap netns {}", told.recv().unwrap())));
        await_counters(&mut *frames, |it| !it.is_up);
        finish.send(()).unwrap();
        away.join().unwrap();
        assert_eq!(drain(&mut *frames), []);
    });
}

#[test]
#[ignore = "needs root"]
fn an_interface_that_the_host_uses_gets_a_packet_socket() {
    for host_use in [
        "ip address add 192.0.2.1/24 dev tap",
        "ip address add 2001:db8::1/64 dev tap",
        "ip link set tap master upper",
        "ip link add link tap name own type macvlan",
        "tc qdisc add dev tap clsact",
    ] {
        in_own_namespace(move || {
            add_veth();
            std::fs::write("/proc/sys/net/ipv6/conf/tap/disable_ipv6", "0").unwrap();
            assert!(ip("link add upper type bridge"));
            drop(hooked(16 << 20));
            let (program, arguments) = host_use.split_once(' ').unwrap();
            output(program, arguments);
            let _frames = open_live("tap", 16 << 20, |_| {}).unwrap();
            assert_eq!(bound_sockets().len(), 1, "{host_use}");
        });
    }
}

#[test]
#[ignore = "needs root"]
fn a_hook_gives_way_to_a_socket_with_no_frame_lost_repeated_or_overtaken() {
    in_own_namespace(|| {
        add_veth();
        let (mut frames, done, mut next) = (hooked(16 << 20), AtomicBool::new(false), 0);
        let mut note = |frame: &Frame| {
            assert_eq!(checked(frame).1, next);
            next += 1;
        };
        let sent = thread::scope(|scope| {
            let sender = scope.spawn(|| {
                let sockets = [sender(c"far"), sender(c"tap")];
                let send = |number: u32| {
                    (&sockets[number as usize % 2]).write_all(&numbered(0, number)).unwrap();
                    thread::sleep(Duration::from_micros(200));
                };
                (0..).take_while(|_| !done.load(Relaxed)).map(send).count()
            });
            let reader = scope.spawn(|| {
                assert!(ip("address add 192.0.2.1/24 dev tap"));
                while bound_sockets().is_empty() {
                    read(&mut *frames, &mut note);
                }
                (0..25).for_each(|_| read(&mut *frames, &mut note));
            });
            let outcome = reader.join();
            done.store(true, Relaxed);
            outcome.unwrap();
            sender.join().unwrap()
        });
        (0..10).for_each(|_| read(&mut *frames, &mut note));
        let counters = await_counters(&mut *frames, |it| it.seen == sent as u64);
        assert_eq!((next as usize, counters.seen_before, counters.kernel_drops), (sent, 0, 0));
    });
}

/// Puts a program that drops every received frame ahead of all others.
fn drop_all_first() -> OwnedFd {
    const LOAD: libc::c_int = 5;
    const LINK: libc::c_int = 28;
    let call = |command: libc::c_int, request: &[u32]| {
        // SAFETY: the pointer and length are those of `request`, and the result is a new descriptor.
        unsafe {
            let made =
                libc::syscall(libc::SYS_bpf, command, request.as_ptr(), size_of_val(request));
            assert!(made >= 0);
            OwnedFd::from_raw_fd(made as i32)
        }
    };
    let (return_drop, licence) = ([0x2_0000_00b7_u64, 0x95], c"");
    let [code, licence] = [return_drop.as_ptr() as u64, licence.as_ptr() as u64];
    let words = [code, code >> 32, licence, licence >> 32].map(|word| word as u32);
    let program = call(LOAD, &[[3, 2].as_slice(), &words].concat());
    // SAFETY: the name ends in a zero.
    let tap = unsafe { libc::if_nametoindex(c"tap".as_ptr()) };
    let (at_ingress, before) = (46, 8);
    call(LINK, &[program.as_raw_fd() as u32, tap, at_ingress, before])
}

#[test]
#[ignore = "needs root"]
fn frames_that_another_program_takes_first_are_counted_and_later_ones_are_seen() {
    in_own_namespace(|| {
        add_veth();
        let (mut frames, _firewall) = (hooked(16 << 20), drop_all_first());
        // To close a socket after each frame could take until the capture has moved.
        let socket = sender(c"far");
        let send = || (0..5).for_each(|number| (&socket).write_all(&numbered(0, number)).unwrap());
        send();
        await_counters(&mut *frames, |it| it.kernel_drops == 5);
        send();
        assert_eq!(drain(&mut *frames).len(), 5);
        let counters = await_counters(&mut *frames, |it| it.seen == 10);
        assert_eq!((counters.seen_before, counters.kernel_drops), (0, 5));
    });
}

#[test]
#[ignore = "needs root"]
fn a_hook_shows_the_machines_own_multicast_once() {
    in_own_namespace(|| {
        add_veth();
        let mut frames = hooked(16 << 20);
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None).unwrap();
        socket.bind_device(Some(b"tap")).and(socket.set_broadcast(true)).unwrap();
        let everyone = std::net::SocketAddr::from(([255; 4], 9));
        socket.send_to(b"hello", &everyone.into()).unwrap();
        assert_eq!((drain(&mut *frames).len(), bound_sockets().len()), (1, 0));
    });
}

/// Moves this thread to one of the cores that it may use.
fn move_to_core(cores: &[usize], draw: u32) {
    // SAFETY: a set is plain data, and the pointer and length are those of `core`.
    unsafe {
        let mut core: libc::cpu_set_t = std::mem::zeroed();
        libc::CPU_SET(
            cores[draw.wrapping_mul(2_654_435_761) as usize / 256 % cores.len()],
            &mut core,
        );
        assert_eq!(libc::sched_setaffinity(0, size_of_val(&core), &core), 0);
    }
}

fn cores() -> Vec<usize> {
    // SAFETY: as above.
    unsafe {
        let mut all: libc::cpu_set_t = std::mem::zeroed();
        assert_eq!(libc::sched_getaffinity(0, size_of_val(&all), &mut all), 0);
        (0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &all)).collect()
    }
}

#[test]
#[ignore = "needs root"]
fn frames_that_come_by_many_cores_are_read_as_they_came() {
    const FRAMES: u32 = 30_000;
    in_own_namespace(|| {
        add_veth();
        let (mut frames, cores, mut next) = (hooked(64 << 20), cores(), 0);
        let mut note = |frame: &Frame| {
            assert_eq!(checked(frame).1, next);
            next += 1;
        };
        thread::scope(|scope| {
            let sender = scope.spawn(|| {
                let sockets = [sender(c"far"), sender(c"tap")];
                for number in 0..FRAMES {
                    move_to_core(&cores, number / 50);
                    let socket = &mut &sockets[usize::from(number % 7 == 0)];
                    socket.write_all(&numbered(0, number)).unwrap();
                }
            });
            while !sender.is_finished() {
                read(&mut *frames, &mut note);
            }
        });
        read(&mut *frames, &mut note);
        assert_eq!((next, counters(&mut *frames).ring_percent), (FRAMES, 0));
    });
}

/// A frame keeps its time of departure across a veth pair, and that then serves as its stamp.
fn send_stamped(socket: &Socket, frame: &[u8], stamp: u64) {
    let (level, fd) = (libc::SOL_SOCKET, socket.as_raw_fd());
    let clock = libc::sock_txtime { clockid: libc::CLOCK_REALTIME, flags: 0 };
    let (value, len) = ((&raw const clock).cast(), size_of_val(&clock) as u32);
    // SAFETY: the pointer and length are those of `clock`.
    assert_eq!(unsafe { libc::setsockopt(fd, level, libc::SO_TXTIME, value, len) }, 0);
    let (len, kind) = (24usize.to_ne_bytes(), libc::SCM_TXTIME.to_ne_bytes());
    let control = join![len, level.to_ne_bytes(), kind, stamp.to_ne_bytes()];
    let parts = [std::io::IoSlice::new(frame)];
    socket.sendmsg(&socket2::MsgHdr::new().with_buffers(&parts).with_control(&control), 0).unwrap();
}

#[test]
#[ignore = "needs root"]
fn a_clock_that_jumps_mixes_no_lanes_and_a_stray_stamp_holds_none_back() {
    const MS: i64 = 1_000_000;
    const HOUR: i64 = 3_600_000 * MS;
    // The kernel allows no time from before it started.
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as i64 + 2 * HOUR;
    let read_order = move |shift: &dyn Fn(u32) -> i64| {
        let (mut frames, socket, mut order) = (hooked(16 << 20), sender(c"far"), Vec::new());
        for numbers in [0..100, 100..400] {
            thread::scope(|scope| {
                let stamps = numbers.map(|it| (it, start + i64::from(it) * MS + shift(it)));
                let (stamps, cores, socket) = (Vec::from_iter(stamps), cores(), &socket);
                scope.spawn(move || {
                    for (number, stamp) in stamps {
                        move_to_core(&cores[..cores.len().min(4)], number / 3);
                        send_stamped(socket, &numbered(0, number), stamp as u64);
                    }
                });
            });
            read(&mut *frames, |frame| order.push(checked(frame).1));
        }
        order
    };
    in_own_namespace(move || {
        add_veth();
        for jump in [HOUR, -HOUR, -3_000 * MS] {
            let order = read_order(&|number| if number >= 250 { jump } else { 0 });
            assert_eq!(order, Vec::from_iter(0..400), "{jump}");
            let mut order = read_order(&|number| if number % 90 == 7 { jump } else { 0 });
            order.sort_unstable();
            assert_eq!(order, Vec::from_iter(0..400), "{jump}");
        }
    });
}

#[test]
#[ignore = "needs root"]
fn a_frame_for_another_host_ends_at_the_hook_only_while_nothing_else_can_want_it() {
    // The kernel counts a frame that has got past the hook and found no protocol.
    let goes_on = |destination: u8| {
        let dropped = || {
            let table = std::fs::read_to_string("/proc/thread-self/net/dev").unwrap();
            let row = table.lines().find(|row| row.trim_start().starts_with("tap:")).unwrap();
            row.split_whitespace().nth(4).unwrap().to_owned()
        };
        let before = dropped();
        inject(c"far", &join![[destination; 6], [4; 6], [0x88, 0xb5], [0; 50]]);
        dropped() != before
    };
    fn run(line: &str) {
        let (program, arguments) = line.split_once(' ').unwrap();
        output(program, arguments);
    }
    in_own_namespace(move || {
        add_veth();
        let mut frames = hooked(16 << 20);
        let mut becomes = |wanted: bool| _ = await_counters(&mut *frames, |_| goes_on(2) == wanted);
        becomes(false);
        assert!(goes_on(255));
        for [begin, end] in [
            [
                "bridge fdb add 06:06:06:06:06:06 dev tap",
                "bridge fdb del 06:06:06:06:06:06 dev tap",
            ],
            ["nft add table netdev early", "nft delete table netdev early"],
        ] {
            run(begin);
            becomes(true);
            run(end);
            becomes(false);
        }
        let one_protocol = Some(i32::from(0x0800u16.to_be()).into());
        let others: [&dyn Fn() -> Box<dyn Send>; 3] =
            [&|| Box::new(hooked(16 << 20)), &|| Box::new(plain(16 << 20)), &|| {
                Box::new(Socket::new(Domain::PACKET, Type::RAW, one_protocol).unwrap())
            }];
        for other in others {
            let other = other();
            becomes(true);
            drop(other);
            becomes(false);
        }
        run("ip link set tap promisc on");
        thread::sleep(Duration::from_millis(300));
        becomes(false);
    });
}

#[test]
#[ignore = "needs root"]
fn frames_that_always_queue_before_the_hook_are_not_taken_for_hidden_ones() {
    in_own_namespace(|| {
        add_veth();
        // The kernel cuts each write into 64 datagrams, and counts all before it passes one on.
        assert!(ip("link set far gso_max_segs 1") && ip("address add 192.0.2.1/24 dev far"));
        assert!(ip("neighbour add 192.0.2.2 lladdr 02:02:02:02:02:02 dev far"));
        let (mut frames, mut read_frames) = (hooked(96 << 20), 0);
        let send = || {
            let socket = std::net::UdpSocket::bind("192.0.2.1:0").unwrap();
            let (fd, len) = (socket.as_raw_fd(), 1 as libc::c_int);
            let value = (&raw const len).cast();
            // SAFETY: the pointer and length are those of `len`.
            assert_eq!(
                unsafe { libc::setsockopt(fd, libc::SOL_UDP, libc::UDP_SEGMENT, value, 4) },
                0
            );
            // All of them fit the ring.
            (0..4_000).map(|_| socket.send_to(&[0; 64], "192.0.2.2:9").unwrap() as u64).sum::<u64>()
        };
        let mut sent = 0;
        for _ in 0..4 {
            thread::scope(|scope| {
                let senders = [(); 4].map(|()| scope.spawn(send));
                sent += senders.map(|sender| sender.join().unwrap()).iter().sum::<u64>();
            });
            read(&mut *frames, |_| read_frames += 1);
        }
        let counters = await_counters(&mut *frames, |it| it.seen == sent);
        assert_eq!((read_frames, counters.kernel_drops, bound_sockets().len()), (sent, 0, 0));
    });
}

#[test]
#[ignore = "needs root"]
fn a_ring_that_is_full_for_one_core_is_full_for_all_until_it_is_read() {
    in_own_namespace(|| {
        add_veth();
        let (mut frames, socket, cores) = (hooked(1 << 20), sender(c"far"), cores());
        for _ in 0..2 {
            for number in 0..5_000 {
                move_to_core(if number < 4_000 { &cores[..1] } else { &cores }, number);
                (&socket).write_all(&numbered(0, number)).unwrap();
            }
            let mut numbers = Vec::new();
            read(&mut *frames, |frame| numbers.push(checked(frame).1));
            assert!((1_000..4_000).contains(&numbers.len()));
            assert_eq!(numbers, Vec::from_iter(0..numbers.len() as u32));
        }
    });
}

#[test]
#[ignore = "needs root"]
fn a_holder_that_ends_is_replaced() {
    for has_address in [false, true] {
        in_own_namespace(move || {
            add_veth();
            assert!(!has_address || ip("address add 192.0.2.1/32 dev tap"));
            let folder = tempfile::tempdir().unwrap();
            let holds = r#"echo >> "$0/starts""#;
            let command = ["sh", "-c", holds].map(Into::into).into();
            let custody = Custody { command, folder: folder.path().into() };
            let _frames = open_tap("tap", false, 16 << 20, Some(custody), |_| {}).unwrap();
            let has_started_another = |_| {
                thread::sleep(Duration::from_millis(10));
                std::fs::read(folder.path().join("starts")).is_ok_and(|lines| lines.len() > 1)
            };
            assert!((0..6_000).any(has_started_another));
        });
    }
}
