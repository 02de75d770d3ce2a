use bytes::Bytes;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use seine_batch::{Batch, Cursor, Encoder, Record, Sharder, SliceError, Sum, Unpacked};
use seine_model::{
    Addr, Bodies, Body, Checksum, Endpoints, EventKind, Fragment, Needs, Packet, SECOND, Stamp,
    TcpHeader, mark, proto, tcp,
};
use seine_protocols::{FILLER, Readers, Thinner};

/// A frame that owns its payload.
#[derive(Clone, Debug, PartialEq)]
struct Frame {
    stamp: Stamp,
    packet: Option<(Packet<'static>, Vec<u8>)>,
}

fn needs(whole_headers: bool) -> Needs {
    let mut needs = Needs { lengths: whole_headers, ..Needs::default() };
    needs.events.extend([EventKind::LoginFailed, EventKind::Nxdomain]);
    needs.events.extend(whole_headers.then_some(EventKind::Packet));
    needs
}

fn encode(encoder: &mut Encoder, frames: &[Frame]) -> Batch {
    for frame in frames {
        let packet = frame.packet.as_ref().map(|(packet, payload)| Packet { payload, ..*packet });
        encoder.push(frame.stamp, packet.as_ref());
    }
    let (size, batch) = ((encoder.bytes(), encoder.frames()), encoder.finish());
    assert_eq!(size, (batch.data.len(), frames.len() as u64));
    batch
}

/// Unpacking into bursts must give the same packets and sum, or the same error. So must summing alone.
fn decode(slice: &[u8], checksum: &mut u64) -> Result<Vec<Frame>, SliceError> {
    let read = read_each(slice);
    let packets = read.clone().map(|(mut frames, sum)| {
        frames.retain(|frame| frame.packet.is_some());
        // Only damage leaves a fragment without a body, and it gets an empty one.
        for (packet, _) in frames.iter_mut().filter_map(|frame| frame.packet.as_mut()) {
            packet.is_header_only &= packet.fragment.is_none();
        }
        (frames, sum)
    });
    [1, 1000, u64::MAX].into_iter().for_each(|span| assert_eq!(unpack(slice, span), packets));
    let summed = Cursor::new(Bytes::copy_from_slice(slice)).sum(u64::MAX);
    assert_eq!(summed, packets.map(|(_, sum)| sum));
    let (frames, sum) = read?;
    *checksum = checksum.wrapping_add(sum.checksum);
    Ok(frames)
}

fn read_each(slice: &[u8]) -> Result<(Vec<Frame>, Sum), SliceError> {
    let mut cursor = Cursor::new(Bytes::copy_from_slice(slice));
    let (mut frames, mut record, mut scratch) = (Vec::new(), Record::default(), Vec::new());
    let mut sum = Sum::default();
    while let Some(stamp) = cursor.peek()? {
        cursor.read(&mut record)?;
        sum += record.sum();
        let payload = cursor.payload(&record, &mut scratch).to_vec();
        assert!(record.packet.payload.len() <= payload.len());
        let header = Packet { payload: &[], ..record.packet };
        frames.push(Frame { stamp, packet: record.has_packet.then_some((header, payload)) });
    }
    assert!(cursor.is_empty());
    Ok((frames, sum))
}

/// The packets of a slice, from bursts of at most `span`.
fn unpack(slice: &[u8], span: u64) -> Result<(Vec<Frame>, Sum), SliceError> {
    unpack_into(Unpacked::default(), slice, span)
}

fn unpack_into(
    mut unpacked: Unpacked,
    slice: &[u8],
    span: u64,
) -> Result<(Vec<Frame>, Sum), SliceError> {
    let mut cursor = Cursor::new(Bytes::copy_from_slice(slice));
    let (mut frames, mut sum, mut scratch) = (Vec::new(), Sum::default(), Vec::new());
    while let Some(first) = cursor.peek()? {
        sum += unpacked.read(&mut cursor, 0, first.time.saturating_add(span))?;
        let Unpacked { burst, bodies, .. } = &unpacked;
        for (arrival, at) in burst.arrivals.iter().zip(0..) {
            let series = burst.series[arrival.series as usize];
            assert!(series.last >= arrival.time && series.marks & arrival.marks == arrival.marks);
            let mut ends @ Endpoints { client, server, client_port, server_port, .. } =
                burst.ends(arrival.series);
            assert!((client, client_port) <= (server, server_port));
            if arrival.has(mark::FROM_HIGH) {
                (ends.client, ends.client_port, ends.server, ends.server_port) =
                    (server, server_port, client, client_port);
            }
            let mut packet =
                arrival.packet(&ends, &Body { len: arrival.detail, ..Body::default() });
            if arrival.has(mark::BODY) {
                if ends.proto == proto::TCP {
                    let numbers = seine_model::Numbers::of(arrival, &bodies.body(arrival));
                    assert_eq!(bodies.numbers(arrival), numbers);
                }
                packet = arrival.sketch(&ends, bodies);
                let short = bodies.abridged(arrival, 5, &mut scratch).map(<[u8]>::to_vec);
                bodies.complete(arrival, &mut packet, &mut scratch);
                // The bytes that were kept may look like filler too.
                let shortened = |bytes: &[u8]| {
                    let runs = bytes.chunk_by(|a, b| (*a, *b) == (FILLER, FILLER));
                    Vec::from_iter(runs.flat_map(|run| run.iter().take(5).copied()))
                };
                assert!(short.is_some() || !packet.is_thinned || packet.len == 0);
                short.inspect(|short| assert_eq!(shortened(short), shortened(packet.payload)));
            }
            let payload = packet.payload.to_vec();
            let fragment = burst.fragments.iter().find(|part| part.0 == at).map(|part| part.1);
            let wrapper = burst.wrapper_of(at).unwrap_or_default();
            let packet = Packet { fragment, wrapper, ..packet };
            let tcp_header = match packet.tcp_header {
                TcpHeader::Decoded { ack, window, urgent, checksum, sum } => {
                    TcpHeader::Decoded { ack, window, urgent, checksum, sum }
                }
                TcpHeader::Unkept => TcpHeader::Unkept,
                _ => TcpHeader::default(),
            };
            let header = Packet { payload: &[], tcp_header, ..packet };
            frames.push(Frame { stamp: arrival.stamp(), packet: Some((header, payload)) });
        }
        unpacked.clear();
    }
    Ok((frames, sum))
}

/// What a worker is promised.
fn shipped(frame: &Frame, readers: &Readers, whole_headers: bool) -> Frame {
    let mut frame = frame.clone();
    let Some((header, payload)) = &mut frame.packet else { return frame };
    let (packet, is_tcp) = (Packet { payload, ..*header }, header.proto == proto::TCP);
    let thinner = &mut Thinner::default();
    let kept = thinner.ship(readers, &packet);
    let has_body = kept.is_some();
    header.birthmark = kept.map(|kept| kept.birthmark).unwrap_or_default();
    if !seine_model::Fingerprint::is_of(packet.proto, packet.flags) || packet.fragment.is_some() {
        header.fingerprint = Default::default();
    }
    let may_be_tcp = is_tcp || packet.fragment.is_some() && packet.proto != proto::UDP;
    if let Some(kept) = kept.filter(|_| may_be_tcp && packet.len > 0 || is_tcp) {
        let ((checksum, sum), ack) = (kept.checksum, packet.ack().unwrap_or(0));
        let (window, urgent) = (packet.window(), packet.urgent());
        header.tcp_header = TcpHeader::Decoded { ack, window, urgent, checksum, sum };
    } else {
        (header.ttl, header.tcp_header) = Default::default();
    }
    if !has_body {
        (header.seq, header.is_header_only) = (0, true);
        header.len = if whole_headers { header.len } else { header.len.min(is_tcp.into()) };
        payload.clear();
    } else if let Some(kept) = kept {
        let is_whole = kept.ranges.iter().map(|it| it.len()).sum::<usize>() == payload.len();
        header.is_thinned = !(kept.is_spared || header.fragment.is_some() && is_whole);
        let is_kept = |at| kept.ranges.iter().any(|range| range.contains(&at));
        let bytes = (0..).zip(kept.payload);
        *payload = bytes.map(|(at, &byte)| if is_kept(at) { byte } else { FILLER }).collect();
    }
    if is_tcp && !whole_headers && header.flags & tcp::ACK != 0 {
        header.flags &=
            tcp::SYN | tcp::ACK | tcp::RST | tcp::FIN | if has_body { tcp::URG } else { 0 };
    }
    frame
}

fn addresses() -> impl Strategy<Value = Addr> {
    prop_oneof![
        6 => (0..3u32).prop_map(Addr::v4),
        1 => any::<u32>().prop_map(Addr::v4),
        2 => (0..2u128).prop_map(|host| Addr(0x2001_0db8 << 96 | host)),
        1 => any::<u128>().prop_map(Addr),
    ]
}

fn payloads() -> impl Strategy<Value = Vec<u8>> {
    let text = prop::sample::select(vec!["USER a\r\n", "HTTP/1.1 401 No\r\n\r\n", "SSH-2.0-x\r\n"]);
    let noise = prop::collection::vec(any::<u8>(), 0..200);
    let fill =
        (prop::collection::vec(0..3u8, 1..40), 0..40usize).prop_map(|(word, n)| word.repeat(n));
    let piece = prop_oneof![text.prop_map(|text| text.as_bytes().to_vec()), noise, fill];
    prop::collection::vec(piece, 0..4).prop_map(|pieces| pieces.concat())
}

prop_compose! {
    fn packets()(
        (src, dst) in (addresses(), addresses()),
        [src_port, dst_port] in prop::array::uniform2(prop::sample::select(vec![21, 53, 80, 443, 50_000])),
        proto in prop::sample::select(vec![proto::TCP, proto::TCP, proto::UDP, proto::ICMP]),
        flags in prop_oneof![Just(0), Just(tcp::ACK | tcp::PSH), 0..32u8, any::<u8>()],
        (seq, ttl) in (any::<u32>(), any::<u8>()),
        zone in prop_oneof![4 => Just(0), 1 => any::<u32>()],
        (payload, missing) in (payloads(), prop_oneof![3 => Just(0), 1 => 0..70_000u32]),
        fragment in prop::option::weighted(0.1, any::<(u32, u16, bool)>()),
    ) -> (Packet<'static>, Vec<u8>) {
        let packet = Packet {
            src, dst, src_port, dst_port, proto, flags, zone, ttl,
            wrapper: match seq % 8 {
                0 => seine_model::Wrapper { sender: dst, receiver: src, port: src_port, proto },
                _ => seine_model::Wrapper::NONE,
            },
            fingerprint: seine_model::Fingerprint(seq as u16),
            birthmark: seine_model::Birthmark { ip_id: ttl.into(), clocks: seq as u16 },
            tcp_header: TcpHeader::Raw(b"ports seq.ack.offsumurg"),
            seq: if proto == proto::TCP { seq } else { 0 },
            len: payload.len() as u32 + missing,
            fragment: fragment.map(|(id, offset_bytes, more)| Fragment { id, offset_bytes, more }),
            ..Packet::default()
        };
        (packet, payload)
    }
}

fn traces() -> impl Strategy<Value = Vec<Frame>> {
    let ticks = prop_oneof![4 => Just(0), 4 => 0..5000u64, 2 => 0..1u64 << 21, 1 => 0..1u64 << 30];
    let packet = prop::option::weighted(0.9, packets());
    let frame = (ticks, prop::bool::weighted(0.97), packet, prop::option::of(any::<bool>()));
    prop::collection::vec(frame, 0..80).prop_map(|frames| {
        let mut stamp = Stamp { time: 1_800_000_000 * SECOND, source: 0, tie: 0 };
        let mut last: Option<(Packet, Vec<u8>)> = None;
        let stamped = frames.into_iter().map(|(ticks, microseconds, mut packet, repeat)| {
            if let (Some(turned), Some((p, bytes))) = (repeat, last.clone()) {
                let reply = Packet {
                    src: p.dst,
                    dst: p.src,
                    src_port: p.dst_port,
                    dst_port: p.src_port,
                    ..p
                };
                packet = Some((if turned { reply } else { p }, bytes));
            }
            last = packet.clone().or(last.take());
            stamp.time += if microseconds { ticks * 1000 } else { ticks };
            stamp.tie = if ticks == 0 { stamp.tie + 1 } else { 0 };
            Frame { stamp, packet: packet.map(|(p, bytes)| (Packet { stamp, ..p }, bytes)) }
        });
        stamped.collect()
    })
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn workers_read_what_they_are_promised(trace in traces(), shards in 1..5u16, whole: bool) {
        let (sharder, needs) = (Sharder::new(7, shards), needs(whole));
        let readers = Readers::for_thinning(&needs);
        let mut encoder = Encoder::new(sharder, &needs);
        for frames in trace.chunks(50) {
            let batch = encode(&mut encoder, frames);
            let (mut rest, mut checksum, mut read) = (&batch.data[..], 0, Vec::new());
            for &(shard, len) in &batch.slices {
                let slice = decode(rest.split_off(..len as usize).unwrap(), &mut checksum).unwrap();
                for (packet, _) in slice.iter().filter_map(|frame| frame.packet.as_ref()) {
                    prop_assert_eq!(sharder.shard(packet.dst, packet.src), shard);
                }
                read.extend(slice);
            }
            read.sort_by_key(|frame| frame.stamp);
            let promised: Vec<_> = frames.iter().map(|f| shipped(f, &readers, whole)).collect();
            prop_assert_eq!(read, promised);
            prop_assert_eq!((checksum, rest.len()), (batch.checksum, 0));
        }
    }

    #[test]
    fn the_last_release_gets_all_that_its_version_can_hold(trace in traces(), whole: bool) {
        let batch = encode(&mut Encoder::new(Sharder::new(7, 3), &needs(whole)), &trace);
        let data = Bytes::from(batch.data);
        let (slices, earlier) = seine_batch::for_last_release(&batch.slices, &data).unwrap();
        prop_assert!(slices.iter().map(|it| it.0).eq(batch.slices.iter().map(|it| it.0)));
        let read = |slices: &[(u16, u32)], mut rest: &[u8], version: Option<u8>| {
            let (mut frames, mut checksum) = (Vec::new(), 0);
            for &(_, len) in slices {
                assert!(version.is_none_or(|it| rest[0] == it));
                frames.extend(decode(rest.split_off(..len as usize).unwrap(), &mut checksum).unwrap());
            }
            for (packet, _) in frames.iter_mut().filter_map(|frame| frame.packet.as_mut()) {
                (packet.is_thinned, packet.seen_bytes) = (false, None);
                packet.wrapper = Default::default();
                if packet.proto == proto::TCP && packet.len > 0 {
                    packet.fingerprint = Default::default();
                }
            }
            (frames, checksum)
        };
        prop_assert_eq!(read(&slices, &earlier, Some(5)), read(&batch.slices, &data, None));
    }

    #[test]
    fn damage_never_panics_or_turns_time_back(
        trace in traces(),
        damage in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..30),
    ) {
        let mut encoder = Encoder::new(Sharder::new(7, 1), &needs(true));
        let data = encode(&mut encoder, &trace).data;
        for (at, byte) in damage.into_iter().filter(|_| !data.is_empty()) {
            let (mut damaged, at) = (data.clone(), at.index(data.len()));
            damaged[at] = byte;
            for slice in [&damaged[..], &damaged[..=at]] {
                let frames = decode(slice, &mut 0).unwrap_or_default();
                prop_assert!(frames.is_sorted_by_key(|frame| frame.stamp.time));
            }
        }
    }
}

fn login() -> Vec<Frame> {
    let (client, server) = ((Addr::v4(0x0a00_0001), 50_000), (Addr::v4(0x0a00_0002), 21));
    let segments =
        [(client, server, tcp::SYN, ""), (server, client, tcp::ACK | tcp::PSH, "220 hi\r\n")];
    let frames = (0..).zip(segments).map(|(n, ((src, src_port), (dst, dst_port), flags, text))| {
        let stamp = Stamp { time: SECOND + n * 250_000, source: 0, tie: 0 };
        let ends = Packet { stamp, src, dst, src_port, dst_port, ..Packet::default() };
        let packet = Packet { proto: proto::TCP, flags, seq: 9, len: text.len() as u32, ..ends };
        Frame { stamp, packet: Some((packet, text.into())) }
    });
    frames.collect()
}

const VERSION_1: &[u8] =
    b"\x01\x03\x00\xca\x9a\x3b\0\0\0\0\0\x81\x01\0\0\x0a\x02\0\0\x0a\x50\xc3\x15\0\
    \x09\0\0\0\0\0\xa0\x0f\xee\x06\x18\x09\0\0\0\x08\x02\0\x08220 hi\r\n";
const VERSION_3: &[u8] =
    b"\x03\x03\x00\xca\x9a\x3b\0\0\0\0\0\x81\x01\0\0\x0a\x02\0\0\x0a\x50\xc3\x15\0\
    \x09\0\0\0\0\0\xa0\x0f\xee\x06\x18\x09\0\0\0\x08\x02\0\x02\0\0\0\0\0\x08220 hi\r\n";

#[test]
fn opens_a_saved_slice() {
    let mut frames = login();
    for (packet, _) in frames.iter_mut().flat_map(|it| &mut it.packet) {
        (packet.tcp_header, packet.is_thinned) = (TcpHeader::Unkept, true);
    }
    assert_eq!(decode(VERSION_1, &mut 0).as_ref(), Ok(&frames));
    let (window, checksum) = (seine_model::Window::LARGEST, Checksum::Right);
    frames[1].packet.as_mut().unwrap().0.tcp_header =
        TcpHeader::Decoded { ack: 0, window, urgent: 0, checksum, sum: 0 };
    // A spool's records are copied into slices of the present version.
    for slice in [VERSION_3, &[&[4], &VERSION_3[1..]].concat(), &[&[5], &VERSION_3[1..]].concat()] {
        assert_eq!(decode(slice, &mut 0).as_ref(), Ok(&frames));
    }
}

#[test]
fn the_class_that_was_a_reset_in_version_1_still_is() {
    let mut slice = VERSION_1[..24].to_vec();
    slice[11] = 4;
    let mut read = |version| {
        slice[0] = version;
        let (packet, _) = decode(&slice, &mut 0).unwrap().remove(0).packet.unwrap();
        (packet.flags, packet.len)
    };
    assert_eq!([read(1), read(2)], [(tcp::RST | tcp::ACK, 0), (tcp::ACK, 1)]);
}

#[test]
fn a_packet_that_was_stored_without_a_fingerprint_can_be_encoded_again() {
    for (version, class, proto) in [(3, 5, proto::UDP), (3, 0, proto::TCP), (5, 4, proto::TCP)] {
        let first = [&[version, 3][..], &[0; 9], &[class, 1, 0, 0, 10, 2, 0, 0, 10, 7, 0, 8, 0]];
        let old = Bytes::from([first.concat(), [0x10, 0, 0x60 | class].repeat(99)].concat());
        let frames = decode(&old, &mut 0).unwrap();
        assert_eq!((frames.len(), frames[99].packet.as_ref().unwrap().0.proto), (100, proto));
        let mut unsharded = seine_batch::Unsharded::new(Sharder::new(7, 1));
        unsharded.add(&[(0, old.len() as u32)], &old).unwrap();
        let new = unsharded.encode(frames.iter().map(|frame| Some(frame.stamp.time)));
        assert_eq!(decode(&new.data, &mut 0).unwrap(), frames);
    }
}

#[test]
fn rejects_a_cut_slice_and_an_unknown_version() {
    assert_eq!(decode(&VERSION_1[..VERSION_1.len() - 1], &mut 0), Err(SliceError::Malformed));
    assert_eq!(decode(&[&[9], &VERSION_1[1..]].concat(), &mut 0), Err(SliceError::Version(9)));
}

/// A raw IPv4 frame of 16 MiB, whose record is longer than the frame.
#[test]
fn the_longest_frame_is_shipped_whole() {
    let (mut frames, payload) = (login(), vec![7; (16 << 20) - 20]);
    let fragment = Some(Fragment { id: 1, offset_bytes: 8, more: false });
    let header = Packet { fragment, len: u32::MAX, ..frames[0].packet.as_ref().unwrap().0 };
    frames[0].packet = Some((header, payload));
    let mut encoder = Encoder::new(Sharder::new(7, 1), &needs(false));
    let readers = Readers::for_thinning(&needs(false));
    let promised = frames.iter().map(|frame| shipped(frame, &readers, false)).collect();
    assert!(decode(&encode(&mut encoder, &frames).data, &mut 0) == Ok(promised));
}

#[test]
fn the_checksum_tells_a_lost_frame_from_a_doubled_one() {
    let mut encoder = Encoder::new(Sharder::new(7, 1), &needs(false));
    let frames = login();
    let doubled = [frames[0].clone(), frames[0].clone()];
    assert_ne!(encode(&mut encoder, &frames).checksum, encode(&mut encoder, &doubled).checksum);
}

#[test]
fn shards_are_even_for_a_sweep_and_depend_on_the_secret() {
    let (sharder, other) = (Sharder::new(1, 1024), Sharder::new(2, 1024));
    let sweeps: [fn(u32) -> Addr; 3] =
        [Addr::v4, |n| Addr(1 << 125 | u128::from(n)), |n| Addr(1 << 125 | u128::from(n) << 64)];
    for target in sweeps {
        let (mut loads, mut same) = ([0; 1024], 0);
        let scanner = target(u32::MAX);
        for n in 0..1024 * 200 {
            let shard = sharder.shard(scanner, target(n));
            loads[usize::from(shard)] += 1;
            same += u32::from(shard == other.shard(scanner, target(n)));
        }
        assert!(loads.iter().all(|load| (130..280).contains(load)), "{loads:?}");
        assert!(same < 300);
    }
}

#[test]
fn shards_never_change() {
    let shard = |n| Sharder::new(42, 1024).shard(Addr::v4(n), Addr(u128::from(n) << 100));
    assert_eq!([1, 2, 3, 4].map(shard), [515, 102, 286, 926]);
    let shard = |n| Sharder::new(42, 1024).shard(Addr::v4(n), Addr::v4(n << 20));
    assert_eq!([1, 2, 3, 4].map(shard), [648, 357, 875, 340]);
}

#[test]
fn a_body_keeps_its_route() {
    let once = seine_model::Route::DIRECT.through(Addr::v4(1), Addr::v4(u32::MAX));
    let twice = once.through(Addr(u128::MAX), Addr(u128::MAX - 1));
    for route in [once, twice, twice.through(Addr::v4(2), Addr::v4(3))] {
        let syn = Packet { proto: proto::TCP, flags: tcp::SYN, route, ..Packet::default() };
        let frame = Frame { stamp: Stamp::default(), packet: Some((syn, Vec::new())) };
        let batch = encode(&mut Encoder::new(Sharder::new(0, 1), &needs(false)), &[frame]);
        assert_eq!(decode(&batch.data, &mut 0).unwrap()[0].packet.as_ref().unwrap().0.route, route);
    }
}

/// The IP lengths and names of a batch's packets, after it has skipped some and read the rest in short spans.
fn gauges_of(batch: &Batch, skipped: usize) -> Vec<(u16, Vec<u8>)> {
    let (mut cursor, mut unpacked) = (Cursor::new(batch.data.clone().into()), Unpacked::default());
    (0..skipped).for_each(|_| cursor.read(&mut Record::default()).unwrap());
    while let Some(next) = cursor.peek().unwrap() {
        unpacked.read(&mut cursor, 0, next.time + 3).unwrap();
    }
    let gauges = &unpacked.burst.gauges;
    let name = |gauge| match gauges.note(gauge) {
        Some(seine_model::Note::HttpName(name)) => name.to_vec(),
        _ => Vec::new(),
    };
    let each = (0..unpacked.burst.arrivals.len()).map(|at| gauges.of(at));
    each.map(|gauge| (gauge.ip_len(), name(gauge))).collect()
}

#[test]
fn gauges_stay_with_their_packets_and_change_no_other_byte() {
    let sharder = Sharder::new(1, 1);
    let (plain, gauged) = (needs(false), Needs { history: true, ..needs(false) });
    let encode = |from: u64| {
        let mut encoder = Encoder::new(sharder, &plain);
        for time in 0..9 {
            if time == from {
                encoder.set_needs(&gauged);
            }
            let stamp = Stamp { time, ..Stamp::default() };
            let payload = if time == 6 { &b"GET / HTTP/1.1\r\nhost: a.b:80\r\n"[..] } else { &[] };
            let (src, dst, len, ip_len) =
                (Addr::v4(1), Addr::v4(2), payload.len() as u32, 100 + time as u32);
            let packet = Packet {
                stamp,
                src,
                dst,
                proto: proto::TCP,
                payload,
                len,
                ip_len,
                ..Packet::default()
            };
            encoder.push(stamp, Some(&packet).filter(|_| time != 4));
        }
        encoder.finish()
    };
    let expected = |lengths: &[u16]| {
        Vec::from_iter(
            lengths.iter().map(|&len| (len, Vec::from(if len == 106 { "a.b" } else { "" }))),
        )
    };
    let (without, late) = (encode(99), encode(2));
    assert!(late.data.ends_with(&without.data));
    assert_eq!(gauges_of(&without, 0), expected(&[0; 8]));
    assert_eq!(gauges_of(&late, 0), expected(&[0, 0, 102, 103, 105, 106, 107, 108]));
    assert_eq!(gauges_of(&late, 7), expected(&[107, 108]));
    let mut unsharded = seine_batch::Unsharded::new(sharder);
    unsharded.add(&late.slices, &late.data.clone().into()).unwrap();
    let odd = unsharded.encode((0..9).map(|time| (time != 3).then_some(time)));
    assert_eq!(gauges_of(&odd, 0), expected(&[0, 0, 102, 105, 106, 107, 108]));
}

#[test]
fn rules_that_read_no_host_see_none_that_was_shipped_for_others() {
    let words: [&[u8]; _] =
        [b"GET / HTTP/1.1", b"\r\n", b"\nHost:", b"\nhost: a.b", b"\xff", b"\0", b"x", &[b'y'; 70]];
    let rng = &mut fastrand::Rng::with_seed(1);
    let frames = Vec::from_iter((0..3000).map(|time| {
        let payload = (0..rng.usize(1..40)).flat_map(|_| words[rng.usize(..words.len())]);
        let (payload, stamp) =
            (Vec::from_iter(payload.copied()), Stamp { time, ..Stamp::default() });
        let (proto, flags, len) = (proto::TCP, tcp::ACK, payload.len() as u32);
        let packet = Packet { stamp, proto, flags, len, dst_port: 80, ..Packet::default() };
        Frame { stamp, packet: Some((packet, payload)) }
    }));
    let mut with_hosts = needs(false);
    with_hosts.events.insert(EventKind::HttpRequest);
    let [narrow, wide] = [&needs(false), &with_hosts]
        .map(|needs| encode(&mut Encoder::new(Sharder::new(1, 1), needs), &frames).data);
    let payloads =
        |frames: Vec<Frame>| Vec::from_iter(frames.into_iter().map(|it| it.packet.unwrap().1));
    let read = |slice: &[u8], hides_hosts| {
        let mut unpacked = Unpacked::default();
        unpacked.bodies.hides_hosts = hides_hosts;
        unpack_into(unpacked, slice, SECOND).unwrap().0
    };
    // A worker thins one that has come whole.
    let is_spared = |frame: &Frame| !frame.packet.as_ref().unwrap().0.is_thinned;
    let both = read(&wide, true).into_iter().zip(read(&narrow, true));
    let (spared, marked): (Vec<_>, Vec<_>) = both.partition(|(wide, _)| is_spared(wide));
    assert!(marked.iter().all(|(wide, narrow)| wide == narrow));
    assert!((1..500).contains(&spared.len()), "{}", spared.len());
    let readers = Readers::for_thinning(&with_hosts);
    let promised = payloads(frames.iter().map(|it| shipped(it, &readers, false)).collect());
    assert!(payloads(read(&wide, false)) == promised);
    let differing = promised.iter().zip(payloads(read(&narrow, false))).filter(|(a, b)| *a != b);
    assert!(differing.count() > 1000);
}

#[test]
fn packed_gauges_read_as_the_plain_ones_of_the_last_release() {
    let mut encoder = Encoder::new(Sharder::new(1, 1), &Needs { history: true, ..needs(false) });
    let (mut plain, mut expected) = (Vec::new(), Vec::new());
    for time in 0..30 {
        let (stamp, ip_len) =
            (Stamp { time, ..Stamp::default() }, [52, 1500, 9000][time as usize % 3]);
        let packet =
            Packet { stamp, dst: Addr::v4(2), proto: proto::UDP, ip_len, ..Packet::default() };
        encoder.push(stamp, Some(&packet));
        seine_protocols::put_gauge(&packet, &mut plain);
        expected.push((ip_len as u16, Vec::new()));
    }
    let packed = encoder.finish();
    let (slices, data) =
        seine_batch::with_plain_gauges(&packed.slices, &packed.data.clone().into()).unwrap();
    assert!(data.starts_with(&[&[0x80, 120], &plain[..], &[6]].concat()));
    assert_eq!((slices[0].1 as usize, data.len() - packed.data.len()), (data.len(), 51));
    for batch in [Batch { slices, data: data.into(), ..packed.clone() }, packed] {
        assert_eq!([gauges_of(&batch, 0), gauges_of(&batch, 7)], [&expected[..], &expected[7..]]);
    }
}
