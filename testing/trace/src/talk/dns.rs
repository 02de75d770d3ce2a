use seine_model::{Time, proto};

use crate::calendar::Calendar;
use crate::chance::Chance;
use crate::flow::{Flow, Side};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Answer {
    /// Or other records of the type that was asked for.
    Addresses,
    /// With keys, so long that UDP needs fragments.
    Signed,
    NoSuchName,
}

/// When a question and its answer were complete.
pub struct Lookup {
    pub asked: Time,
    pub answered: Time,
}

pub const A: u16 = 1;
const SOA: u16 = 6;
pub const PTR: u16 = 12;
pub const MX: u16 = 15;
pub const TXT: u16 = 16;
const AAAA: u16 = 28;
const DNSKEY: u16 = 48;
const NAME_OF_QUESTION: u16 = 0xc00c;

/// A question and its answer, over UDP or on a TCP connection of their own.
pub fn look_up(flow: &mut Flow, out: &mut Calendar, name: &str, answer: Answer) -> Lookup {
    let id = flow.rng.u16(..);
    let wanted = if answer == Answer::Signed { DNSKEY } else { flow.rng.pick(&[A, A, AAAA]) };
    exchange(flow, out, id, (name, wanted), answer)
}

pub fn look_up_type(
    flow: &mut Flow,
    out: &mut Calendar,
    name: &str,
    wanted: u16,
    answer: Answer,
) -> Lookup {
    let id = flow.rng.u16(..);
    exchange(flow, out, id, (name, wanted), answer)
}

pub fn ask_in_vain(flow: &mut Flow, out: &mut Calendar, name: &str) -> Time {
    let query = message([flow.rng.u16(..), 0x0100, 1, 0, 0, 0], name, A);
    flow.datagram(out, Side::Client, &query);
    flow.now
}

fn exchange(
    flow: &mut Flow,
    out: &mut Calendar,
    id: u16,
    (name, wanted): (&str, u16),
    answer: Answer,
) -> Lookup {
    let (rcode, answers, kind, data_len) = match answer {
        // The least that each type's record can hold: an empty text, or the root's name.
        Answer::Addresses if [PTR, TXT].contains(&wanted) => (0, 1, wanted, 1),
        Answer::Addresses if wanted == MX => (0, 1, wanted, 3),
        Answer::Addresses => (0, flow.rng.u16(1..5), wanted, if wanted == A { 4 } else { 16 }),
        Answer::Signed => (0, flow.rng.u16(6..12), wanted, 264),
        Answer::NoSuchName => (3, 0, SOA, 22),
    };
    let authorities = u16::from(answers == 0);
    let query = message([id, 0x0100, 1, 0, 0, 0], name, wanted);
    let mut reply = message([id, 0x8180 | rcode, 1, answers, authorities, 0], name, wanted);
    for _ in 0..answers + authorities {
        push(&mut reply, [NAME_OF_QUESTION, kind, 1, 0, flow.rng.u16(30..3_600), data_len]);
        // An SOA record begins with two names, here the root's.
        let zeros = match kind {
            SOA => 2,
            PTR | MX | TXT => data_len,
            _ => 0,
        };
        reply.extend((0..data_len).map(|at| if at < zeros { 0 } else { flow.rng.u8(..) }));
    }

    if flow.ends.proto == proto::UDP {
        flow.datagram(out, Side::Client, &query);
        let asked = flow.now;
        flow.datagram(out, Side::Server, &reply);
        return Lookup { asked, answered: flow.now };
    }
    let framed = |message: &[u8]| [&(message.len() as u16).to_be_bytes(), message].concat();
    flow.connect(out);
    let asked = flow.say(out, Side::Client, framed(&query));
    let answered = flow.say(out, Side::Server, framed(&reply));
    flow.close(out, Side::Client);
    Lookup { asked, answered }
}

fn message(header: [u16; 6], name: &str, kind: u16) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(192);
    push(&mut bytes, header);
    for label in name.split('.').chain([""]) {
        bytes.push(label.len() as u8);
        bytes.extend_from_slice(label.as_bytes());
    }
    push(&mut bytes, [kind, 1]);
    bytes
}

fn push<const N: usize>(bytes: &mut Vec<u8>, fields: [u16; N]) {
    bytes.extend_from_slice(fields.map(u16::to_be_bytes).as_flattened());
}
