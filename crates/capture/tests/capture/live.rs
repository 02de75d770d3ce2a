//! Live capture. Each test runs in a network namespace of its own, which takes root and `ip`.

use std::net::UdpSocket;
use std::process::Command;

use seine_capture::{Fault, Frames, Next, Source, Zones, open_live};

use crate::build::*;

fn ip(arguments: &str) -> bool {
    Command::new("ip").args(arguments.split(' ')).status().is_ok_and(|status| status.success())
}

fn in_own_namespace(test: impl FnOnce() + Send + 'static) {
    let thread = std::thread::spawn(|| {
        // SAFETY: the call takes no pointer, and moves this thread only.
        if unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0 && ip("link set lo up") {
            test();
        } else {
            eprintln!("skipped: cannot set up a network namespace");
        }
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

fn inject(interface: &std::ffi::CStr, data: &[u8]) {
    // SAFETY: each pointer comes with the length of what it points to.
    unsafe {
        let mut address: libc::sockaddr_ll = std::mem::zeroed();
        address.sll_ifindex = libc::if_nametoindex(interface.as_ptr()) as i32;
        let (to, to_len) = ((&raw const address).cast(), size_of_val(&address) as u32);
        let socket = libc::socket(libc::AF_PACKET, libc::SOCK_RAW, 0);
        assert!(libc::sendto(socket, data.as_ptr().cast(), data.len(), 0, to, to_len) > 0);
        libc::close(socket);
    }
}

#[test]
fn loopback_shows_each_frame_once() {
    in_own_namespace(|| {
        for interface in ["lo", "any"] {
            let (mut frames, socket) = (open_live(interface).unwrap(), looped_socket());
            assert_eq!(frames.next().unwrap(), Next::Idle);
            for data in [&b"one"[..], &[2; 60_000], b"last"] {
                socket.send(data).unwrap();
            }
            assert_eq!(receive(&mut *frames), [(0, b"one".to_vec()), (0, vec![2; 60_000])]);
            assert_eq!(frames.kernel_drops(), 0);
        }
    });
}

#[test]
fn a_stripped_vlan_tag_is_put_back() {
    in_own_namespace(|| {
        for interface in ["lo", "any"] {
            let mut frames = open_live(interface).unwrap();
            for data in [&b"tagged"[..], b"last"] {
                inject(c"lo", &ethernet(0x88a8, &join![[0, 42, 8, 0], ipv4(17, &udp(1, 2, data))]));
            }
            assert_eq!(receive(&mut *frames), [(42, b"tagged".to_vec())]);
        }
    });
}

#[test]
fn every_frame_is_read_or_counted_as_dropped() {
    in_own_namespace(|| {
        let (mut frames, socket) = (open_live("lo").unwrap(), looped_socket());
        for _ in 0..3000 {
            socket.send(&[0; 60_000]).unwrap();
        }
        let mut read = 0;
        while let Next::Frame(_) = frames.next().unwrap() {
            read += 1;
        }
        assert!(read < 3000);
        assert_eq!(read + frames.kernel_drops(), 3000);
        socket.send(b"last").unwrap();
        assert_eq!(receive(&mut *frames), []);
    });
}

#[test]
fn capture_outlives_a_link_going_down_but_not_its_removal() {
    in_own_namespace(|| {
        assert!(matches!(open_live("tap").err().unwrap().fault, Fault::NoInterface));
        if !ip("link add tap up type veth peer name far") {
            return eprintln!("skipped: the kernel has no veth");
        }
        let mut frames = open_live("tap").unwrap();
        assert!(ip("link set tap down"));
        assert_eq!(frames.next().unwrap(), Next::Idle);
        assert!(ip("link set tap up") && ip("link set far up"));
        inject(c"far", &ethernet(0x0800, &ipv4(17, &udp(1, 2, b"last"))));
        assert_eq!(receive(&mut *frames), []);
        assert!(ip("link delete tap"));
        let error = (0..100).find_map(|_| frames.next().err());
        assert!(matches!(error.unwrap().fault, Fault::NoInterface));
    });
}
