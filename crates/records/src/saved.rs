//! A recorder's part of a checkpoint. Each list follows its length, numbers are varints, and times are ages.

use seine_model::{Narrow, Time, Tuple, Wide, put_varint, take_varint};
use seine_protocols::HelloParts;

use crate::Recorder;
use crate::copies::Logged;
use crate::flow::{Flow, bit, serial_at};
use crate::fragments::Datagram;

/// Version 1 had no serials.
const VERSION: u8 = 2;
/// Beside a flow's state.
const WIDE: u32 = bit::ALL + 1;
const IS_LOGGED: u32 = WIDE << 1;
/// Without it, the serial is that of its record's start.
const HAS_SERIAL: u32 = WIDE << 2;

impl Recorder {
    pub fn save(&self, out: &mut Vec<u8>) {
        let age = |time: Time| self.now.saturating_sub(time);
        out.reserve(48 * self.table.len());
        out.push(VERSION);
        put(out, [self.now, self.taps.names.len() as u64 - 1]);
        for (name, ranked_at) in &self.taps.names[1..] {
            put_text(out, name);
            put(out, [age(*ranked_at)]);
        }
        put(out, [self.copies.logged.into(), self.copies.log.len() as u64]);
        for it in &self.copies.log {
            put(out, [age(it.time), it.content.into(), it.link.into()]);
        }
        put(out, [self.copies.shared.len() as u64]);
        for (&name, &(time, place)) in &self.copies.shared {
            put(out, [name, age(time), place.into()]);
        }
        put(out, [self.datagrams.0.len() as u64]);
        for ((ends, numbers, bytes), Datagram { since, head, early }) in &self.datagrams.0 {
            out.extend_from_slice(ends.map(u128::to_le_bytes).as_flattened());
            out.extend_from_slice(bytes);
            put(out, numbers.map(u64::from));
            put(out, [age(*since), early.0.into(), early.1, head.is_some().into()]);
            head.iter()
                .for_each(|&(proto, [from, to])| put(out, [proto.into(), from.into(), to.into()]));
        }
        put(out, [self.hellos.0.len() as u64]);
        for ((ends, numbers, id), (since, parts)) in &self.hellos.0 {
            out.extend_from_slice(ends.map(u128::to_le_bytes).as_flattened());
            put(out, numbers.map(u64::from));
            put(out, [(*id).into(), age(*since), parts.runs().len() as u64]);
            out.extend_from_slice(parts.runs());
        }
        self.table.iter().for_each(|flow| self.save_flow(flow, out));
    }

    #[inline]
    fn save_flow(&self, flow: &Flow, out: &mut Vec<u8>) {
        let (ends, back) = (flow.key.ends(), self.copies.logged.wrapping_sub(flow.logged));
        let (is_wide, is_logged) = (!Narrow::fits(&ends), back as usize <= self.copies.log.len());
        let bits = flow.state() | (u32::from(is_wide) * WIDE) | (u32::from(is_logged) * IS_LOGGED);
        let has_serial = !flow.has_counts() || flow.serial != serial_at(flow.start);
        let bits = bits | (u32::from(has_serial) * HAS_SERIAL);
        let [a, b, c, _] = bits.to_le_bytes();
        out.extend_from_slice(&[a, b, c, ends.proto, flow.icmp_type]);
        out.extend_from_slice(&{ flow.key.ports }.to_le_bytes());
        if is_wide {
            out.extend_from_slice(
                [ends.client.0, ends.server.0].map(u128::to_le_bytes).as_flattened(),
            );
            put(out, [ends.zone.into()]);
        } else {
            out.extend_from_slice(&{ Narrow::of(&ends).addresses }.to_le_bytes());
        }
        let [low, high] = flow.packets.map(u64::from);
        put(out, [self.now.saturating_sub(flow.last), low, high]);
        if flow.has_counts() {
            put(out, [flow.last - flow.start, flow.bytes[0], flow.bytes[1], flow.tie.into()]);
            put(out, [flow.tap, flow.last_tap, flow.rank].map(u64::from));
        }
        if has_serial {
            put(out, [serial_at(self.now).wrapping_sub(flow.serial).into()]);
        }
        if is_logged {
            put(out, [back.into(), flow.places[0].into(), flow.places[1].into()]);
        }
        if flow.has(bit::NAME_KIND) {
            put_text(out, self.table.texts.whole(flow.text));
        }
    }

    pub fn load(secret: u64, mut bytes: &[u8]) -> Option<Self> {
        let mut loaded = Self::load_head(secret, &mut bytes)?;
        while !bytes.is_empty() {
            let (flow, name) = loaded.load_flow(&mut bytes)?;
            let text = loaded.table.texts.add_whole(name);
            loaded.adopt(Flow { text, ..flow }, loaded.now);
        }
        Some(loaded)
    }

    /// Whether it would load. It builds no table.
    pub fn check(mut bytes: &[u8]) -> Option<()> {
        let head = Self::load_head(0, &mut bytes)?;
        while !bytes.is_empty() {
            head.load_flow(&mut bytes)?;
        }
        Some(())
    }

    fn load_head(secret: u64, bytes: &mut &[u8]) -> Option<Self> {
        matches!(array(bytes)?, [1..=VERSION]).then_some(())?;
        let mut loaded = Self { now: number(bytes)?, ..Self::new(secret) };
        let Self { now, taps, copies, datagrams, hellos, .. } = &mut loaded;
        let time = |bytes: &mut &[u8]| now.checked_sub(number(bytes)?);
        for _ in 0..number::<u16>(bytes)? {
            taps.names.push((text(bytes)?.into(), time(bytes)?));
        }
        copies.logged = number(bytes)?;
        for _ in 0..number::<u32>(bytes)? {
            let (time, content, link) = (time(bytes)?, number(bytes)?, number(bytes)?);
            copies.log.push_back(Logged { time, content, link });
        }
        for _ in 0..number::<u32>(bytes)? {
            copies.shared.insert(number(bytes)?, (time(bytes)?, number(bytes)?));
        }
        for _ in 0..number::<u32>(bytes)? {
            let (ends, small) =
                ([array(bytes)?, array(bytes)?].map(u128::from_le_bytes), array(bytes)?);
            let key = (ends, [number(bytes)?, number(bytes)?], small);
            let (since, early) = (time(bytes)?, (number(bytes)?, bytes_count(bytes)?));
            let head = match number::<u8>(bytes)? {
                0 => None,
                _ => Some((number(bytes)?, [number(bytes)?, number(bytes)?])),
            };
            datagrams.0.insert(key, Datagram { since, head, early });
        }
        for _ in 0..number::<u32>(bytes)? {
            let ends = [array(bytes)?, array(bytes)?].map(u128::from_le_bytes);
            let key = (ends, [number(bytes)?, number(bytes)?], number(bytes)?);
            let (since, len) = (time(bytes)?, number::<usize>(bytes)?);
            let parts = HelloParts::with_runs(key.2, bytes.split_off(..len)?.into());
            hellos.0.insert(key, (since, parts));
        }
        Some(loaded)
    }

    /// Gives its name apart.
    #[inline(always)]
    fn load_flow<'a>(&self, bytes: &mut &'a [u8]) -> Option<(Flow, &'a str)> {
        let [a, b, c, proto, icmp_type] = array(bytes)?;
        let (bits, ports) = (u32::from_le_bytes([a, b, c, 0]), u32::from_le_bytes(array(bytes)?));
        let key = if bits & WIDE != 0 {
            let [low, high] = [array(bytes)?, array(bytes)?].map(u128::from_le_bytes);
            Wide { low, high, ports, zone: number(bytes)?, proto }
        } else {
            Wide::of(&Narrow { addresses: u64::from_le_bytes(array(bytes)?), ports, proto }.ends())
        };
        let mut flow = Flow::blank(key);
        flow.set_state(bits & bit::ALL);
        (flow.icmp_type, flow.last) = (icmp_type, self.now.checked_sub(number(bytes)?)?);
        flow.packets = [number(bytes)?, number(bytes)?];
        if flow.has_counts() {
            flow.start = flow.last.checked_sub(number(bytes)?)?;
            (flow.bytes, flow.tie) = ([bytes_count(bytes)?, bytes_count(bytes)?], number(bytes)?);
            [flow.tap, flow.last_tap, flow.rank] = [number(bytes)?, number(bytes)?, number(bytes)?];
            (usize::from(flow.tap.max(flow.last_tap)) < self.taps.names.len()).then_some(())?;
        }
        flow.serial = match bits & HAS_SERIAL {
            0 => serial_at(if flow.has_counts() { flow.start } else { flow.last }),
            _ => serial_at(self.now).wrapping_sub(number(bytes)?),
        };
        let mut back = u32::MAX / 4;
        if bits & IS_LOGGED != 0 {
            (back, flow.places) = (number(bytes)?, [number(bytes)?, number(bytes)?]);
        }
        flow.logged = self.copies.logged.wrapping_sub(back);
        let name = if flow.has(bit::NAME_KIND) { text(bytes)? } else { "" };
        Some((flow, name))
    }
}

#[inline(always)]
fn put<const N: usize>(out: &mut Vec<u8>, numbers: [u64; N]) {
    numbers.into_iter().for_each(|number| put_varint(out, number));
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    put(out, [text.len() as u64]);
    out.extend_from_slice(text.as_bytes());
}

#[inline(always)]
fn number<T: TryFrom<u64>>(bytes: &mut &[u8]) -> Option<T> {
    take_varint(bytes)?.try_into().ok()
}

/// One that no packets can make overflow.
#[inline(always)]
fn bytes_count(bytes: &mut &[u8]) -> Option<u64> {
    number(bytes).filter(|count| *count < u64::MAX / 2)
}

#[inline(always)]
fn array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

#[inline(always)]
fn text<'a>(bytes: &mut &'a [u8]) -> Option<&'a str> {
    let len = number::<usize>(bytes)?;
    str::from_utf8(bytes.split_off(..len)?).ok()
}
