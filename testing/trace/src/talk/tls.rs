//! TLS and QUIC, as far as they can be seen from outside.

use seine_model::Time;

use super::host_name;
use crate::calendar::Calendar;
use crate::flow::{Flow, Side};
use crate::quic::{self, Initial};
use crate::wire::corpus::Fill;

pub const RECORD_HEADER_BYTES: usize = 5;
const MAX_RECORD_BYTES: usize = 16_384;
const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// X25519MLKEM768's 1,216 bytes, and room for a browser's other extensions.
const POSTQUANTUM_KEY_BYTES: usize = 1_216 + 450;
const POSTQUANTUM_ANSWER_BYTES: usize = 1_120;
pub const QUIC_PACKET_BYTES: usize = 1_250;
pub const QUIC_ACK_BYTES: usize = 33;

/// The TCP and TLS 1.3 handshakes.
pub fn connect(flow: &mut Flow, out: &mut Calendar) {
    flow.connect(out);
    handshake(flow, out);
}

pub fn handshake(flow: &mut Flow, out: &mut Calendar) {
    let name = host_name(flow.ends.server);
    let server_name = field([0, 0], &sized(&[&[0], &sized(name.as_bytes())[..]].concat()));
    let versions = field([0, 43], &[2, 3, 4]);
    let padding = field([0, 21], &[0; 400][name.len()..]);
    let ciphers = [0, 6, 0x13, 1, 0x13, 2, 0x13, 3, 1, 0];
    let mut extensions = [server_name, versions, padding];
    let mut answers = field([0, 43], &[3, 4]);
    if flow.is_postquantum {
        // Browsers shuffle them, so the name can lie in either segment.
        extensions[2] = field([0, 51], &sized(&key_share(flow, POSTQUANTUM_KEY_BYTES)));
        flow.rng.shuffle(&mut extensions);
        answers.extend(field([0, 51], &key_share(flow, POSTQUANTUM_ANSWER_BYTES)));
    }
    let client = hello(flow, 1, &ciphers, &extensions.concat());
    flow.say(out, Side::Client, client);

    let mut server = hello(flow, 2, &[0x13, 1, 0], &answers);
    let certificates = flow.rng.usize(200..4_500);
    server.extend(record_header(APPLICATION_DATA, certificates));
    flow.send(out, Side::Server, &server, Fill::Opaque.of(certificates));
}

/// IMAP inside TLS: the greeting, a login of this length and, if that is accepted, a look at the inbox. Says when
/// it was closed.
pub fn mail_session(flow: &mut Flow, out: &mut Calendar, login: usize, accepted: bool) -> Time {
    /// What TLS 1.3 adds to a message, inside its record.
    const CIPHER_OVERHEAD: usize = 17;
    connect(flow, out);
    let refused = [(58, 620), (15, 170), (login, 56), (11, 55)];
    let inbox = [(58, 620), (15, 170), (login, 420), (17, 390), (32, 75), (24, 130), (11, 55)];
    for &(request, reply) in if accepted { &inbox[..] } else { &refused } {
        // The lengths are the evidence, so they stay even where other ciphertext is made tiny.
        for (side, len) in
            [(Side::Client, request + CIPHER_OVERHEAD), (Side::Server, reply + CIPHER_OVERHEAD)]
        {
            flow.say(
                out,
                side,
                [&record_header(APPLICATION_DATA, len)[..], &vec![0xa5; len]].concat(),
            );
        }
    }
    flow.close(out, Side::Client)
}

/// Sends `bytes` in encrypted records.
#[inline]
pub fn send(flow: &mut Flow, out: &mut Calendar, side: Side, mut bytes: usize) {
    while bytes > 0 {
        let len = bytes.min(MAX_RECORD_BYTES);
        flow.send(out, side, &record_header(APPLICATION_DATA, len), Fill::Opaque.of(len));
        bytes -= len;
    }
}

/// Sends one full segment, which is one record.
pub fn segment(flow: &mut Flow, out: &mut Calendar, side: Side) {
    let len = flow.segment_bytes - RECORD_HEADER_BYTES;
    flow.packet(out, side, &record_header(APPLICATION_DATA, len), len);
}

/// Sends `count` full segments, each of them one record.
pub fn train(flow: &mut Flow, out: &mut Calendar, side: Side, count: u32) {
    flow.turn_to(side);
    let header = record_header(APPLICATION_DATA, flow.segment_bytes - RECORD_HEADER_BYTES);
    flow.train(out, side, &header, [flow.segment_bytes, 0], count);
}

fn hello(flow: &mut Flow, kind: u8, ciphers: &[u8], extensions: &[u8]) -> Vec<u8> {
    let mut random = [0; 32];
    flow.rng.fill(&mut random);
    let body = [&[3, 3], &random[..], &[32], &random, ciphers, &sized(extensions)].concat();
    let message = field([kind, 0], &body);
    [&record_header(HANDSHAKE, message.len()), &message[..]].concat()
}

fn key_share(flow: &mut Flow, len: usize) -> Vec<u8> {
    let mut key = vec![0; len];
    flow.rng.fill(&mut key);
    field([0x11, 0xec], &key)
}

fn record_header(kind: u8, len: usize) -> [u8; RECORD_HEADER_BYTES] {
    [kind, 3, 3, (len >> 8) as u8, len as u8]
}

fn field(tag: [u8; 2], bytes: &[u8]) -> Vec<u8> {
    [&tag, &(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

fn sized(bytes: &[u8]) -> Vec<u8> {
    [&(bytes.len() as u16).to_be_bytes(), bytes].concat()
}

pub fn quic_connect(flow: &mut Flow, out: &mut Calendar) {
    let initial =
        [&[0xc3, 0, 0, 0, 1, 8], &flow.rng.u64(..).to_be_bytes()[..], &[0, 0, 0x44, 0xd0]];
    let initial = initial.concat();
    for side in [Side::Client, Side::Server] {
        flow.turn_to(side);
        if flow.is_sealed && side == Side::Client {
            first_flight(flow).iter().for_each(|datagram| flow.packet(out, side, datagram, 0));
            continue;
        }
        for _ in 0..=u8::from(flow.is_postquantum) {
            flow.packet(out, side, &initial, QUIC_PACKET_BYTES - initial.len());
        }
    }
    if flow.is_sealed {
        // The client's ACK has the server's ID, so its header does not give its keys.
        flow.turn_to(Side::Client);
        let ack = Initial::new(flow.rng.u64(..)).acknowledgement();
        flow.packet(out, Side::Client, &ack, 0);
    }
}

/// As browsers do, it shuffles its frames, and cuts half of the long hellos in the middle of their name.
fn first_flight(flow: &mut Flow) -> Vec<Vec<u8>> {
    let (name, rng) = (host_name(flow.ends.server), &mut flow.rng);
    let key_bytes = if flow.is_postquantum { POSTQUANTUM_KEY_BYTES } else { 300 };
    let key_bytes_before = rng.usize(..key_bytes.min(1_000));
    let (hello, name) = quic::hello(&name, [key_bytes_before, key_bytes - key_bytes_before], rng);
    let cut = if rng.bool() { name.start + name.len() / 2 } else { hello.len() / 2 };
    let tail = hello.len() - (hello.len() / 2).saturating_sub(cut);
    let parts = match flow.is_postquantum {
        true => vec![vec![0..cut, tail..hello.len()], vec![cut..tail]],
        false => vec![vec![0..cut, cut..hello.len()]],
    };
    let initial = Initial::new(rng.u64(..));
    let seal = |(runs, number): (&Vec<_>, _)| {
        Initial { number, ..initial.clone() }.datagram(&quic::shuffled_frames(&hello, runs, rng))
    };
    parts.iter().zip(0..).map(seal).collect()
}

/// Sends `bytes` in QUIC packets, with acknowledgements.
#[inline]
pub fn quic_send(flow: &mut Flow, out: &mut Calendar, side: Side, bytes: usize) {
    flow.turn_to(side);
    for (index, sent) in (0..bytes).step_by(QUIC_PACKET_BYTES).enumerate() {
        flow.packet(out, side, &[], (bytes - sent).clamp(24, QUIC_PACKET_BYTES));
        if index % 2 == 1 {
            flow.packet(out, side.other(), &[], QUIC_ACK_BYTES);
        }
    }
}
