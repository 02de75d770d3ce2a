//! What happens to a decoded packet: flows and protocols read it, and ingress thins and encodes it.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use seine_batch::{Cursor, Encoder, Record, Sharder};
use seine_capture::{Frame, Source, link};
use seine_detect::{Detector, Shard, Slices};
use seine_flow::{Config, Flows};
use seine_model::{Event, EventKind, Needs, Order, Packet, SECOND, Stamp, Time};
use seine_rules::RuleSet;

use crate::traffic;

pub const SECRET: u64 = 7;

pub static BUILT_IN: LazyLock<Arc<Detector>> =
    LazyLock::new(|| Arc::new(Detector::compile(&RuleSet::builtin()).expect("they compile")));

/// Every event, so that every registered protocol is read.
static NEEDS: LazyLock<Needs> = LazyLock::new(|| Needs {
    events: EventKind::ALL.iter().copied().collect(),
    ..Needs::default()
});

static CONFIG: LazyLock<Config> = LazyLock::new(|| Config::new(&NEEDS).expect("they are sound"));

static ORACLE: LazyLock<Config> = LazyLock::new(|| {
    Config::new(&Needs { is_oracle: true, ..NEEDS.clone() }).expect("they are sound")
});

/// Flows, and what the protocols have found in them.
struct Inspector {
    config: &'static Config,
    flows: Flows,
    findings: Findings,
}

#[derive(Debug, Default, PartialEq)]
struct Findings {
    events: Vec<String>,
    /// Each verdict and name, without its time and its password.
    gist: Vec<String>,
    has_anomaly: bool,
}

impl Inspector {
    fn new(config: &'static Config) -> Self {
        Self { config, flows: Flows::new(SECRET), findings: Findings::default() }
    }

    fn packet(&mut self, packet: &Packet) {
        self.flows.packet(self.config, packet, &mut |event| note(event, &mut self.findings));
    }

    fn finish(mut self, end: Time) -> Findings {
        self.flows.advance(self.config, end, &mut |event| note(event, &mut self.findings));
        self.findings
    }
}

fn note(event: &Event, findings: &mut Findings) {
    use EventKind::{HttpRequest, LoginFailed, LoginSucceeded, QuicHello, StreamAnomaly, TlsHello};
    let (kind, data) = (event.kind(), &event.data);
    if ["service", "name"].iter().any(|field| data.field(field).is_some()) {
        findings.events.push(format!("{event:?}"));
    }
    if [LoginFailed, LoginSucceeded, TlsHello, QuicHello, HttpRequest].contains(&kind) {
        findings.gist.push(format!("{kind:?} {:?}", data.field("user").or(data.field("name"))));
    }
    findings.has_anomaly |= kind == StreamAnomaly;
}

/// Reads each packet as the reference does, and through a batch, as a worker does. The oracle may read it too.
pub struct Pipeline {
    reference: Inspector,
    oracle: Option<Inspector>,
    encoder: Encoder,
    latest: Time,
}

impl Pipeline {
    pub fn new() -> Self {
        Self {
            reference: Inspector::new(&CONFIG),
            oracle: None,
            encoder: encoder(&NEEDS),
            latest: 0,
        }
    }

    /// For a connection with a whole handshake, where thinning may hide nothing in silence.
    pub fn with_oracle() -> Self {
        Self { oracle: Some(Inspector::new(&ORACLE)), ..Self::new() }
    }

    pub fn push(&mut self, stamp: Stamp, packet: Option<&Packet>) {
        self.latest = stamp.time;
        self.encoder.push(stamp, packet);
        if let Some(packet) = packet {
            assert!(packet.payload.len() <= packet.len as usize);
            self.reference.packet(packet);
            self.oracle.iter_mut().for_each(|oracle| oracle.packet(packet));
        }
    }

    /// Saves and loads the reference's flows, which must change nothing that is found.
    pub fn reload(&mut self) {
        let mut saved = Vec::new();
        self.reference.flows.save(&mut saved);
        self.reference.flows =
            Flows::load(&saved, &CONFIG.needs().limits).expect("saved flows load");
    }

    /// Requires that both ways found the same, and says whether that was anything.
    pub fn finish(mut self) -> bool {
        self.reload();
        let (frames, end) = (self.encoder.frames(), self.latest + 10 * SECOND);
        let mut worker = Inspector::new(&CONFIG);
        let read = read_slice(&self.encoder.finish().data, |packet| worker.packet(packet));
        assert_eq!(read, Some(frames));
        let findings = self.reference.finish(end);
        assert_eq!(worker.finish(end), findings, "a worker and the reference disagree");
        if let Some(oracle) = self.oracle.filter(|_| !findings.has_anomaly) {
            let hidden = oracle.finish(end).gist.into_iter().find(|it| !findings.gist.contains(it));
            assert_eq!(hidden, None, "thinning hides this with no anomaly");
        }
        !findings.events.is_empty()
    }
}

/// With one shard, a batch's data is one slice.
fn encoder(needs: &Needs) -> Encoder {
    Encoder::new(Sharder::new(SECRET, 1), needs)
}

/// How many frames it holds, unless it is malformed.
pub fn read_slice(slice: &[u8], mut take: impl FnMut(&Packet)) -> Option<u64> {
    let mut cursor = Cursor::new(Bytes::copy_from_slice(slice));
    let (mut record, mut scratch, mut frames) = (Record::default(), Vec::new(), 0);
    while !cursor.is_empty() {
        cursor.read(&mut record).ok()?;
        if record.has_packet {
            take(&Packet { payload: cursor.payload(&record, &mut scratch), ..record.packet });
        }
        frames += 1;
    }
    Some(frames)
}

/// What ingress makes of these Ethernet frames for the built-in rules.
pub fn slice_of(frames: &[Vec<u8>]) -> Vec<u8> {
    let (mut source, mut encoder) = (Source::default(), encoder(BUILT_IN.needs()));
    for (time, data) in (traffic::START..).step_by(10_000_000).zip(frames) {
        let wire_len = data.len() as u32;
        let frame = Frame { time, link: link::ETHERNET, data, wire_len, next_time: None };
        let (stamp, packet) = source.accept(&frame, time);
        encoder.push(stamp, packet.as_ref());
    }
    encoder.finish().data
}

/// Applies a slice's frames before `end`, and gives the updates for the store.
pub fn run_shard(shard: &mut Shard, slice: &[u8], end: Time) -> Option<Vec<(u64, Order, Vec<u8>)>> {
    let (mut slices, mut updates) = (Slices::default(), Vec::new());
    slices.push(0, Cursor::new(Bytes::copy_from_slice(slice)));
    shard.run(&mut slices, 0..end, &mut updates);
    slices.last_fault().is_none().then_some(updates)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "disagree"]
    fn a_batch_that_lacks_payload_is_noticed() {
        let mut pipeline = Pipeline { encoder: encoder(&Needs::default()), ..Pipeline::new() };
        let slice = slice_of(&traffic::frames("", 1200));
        read_slice(&slice, |packet| pipeline.push(packet.stamp, Some(packet)));
        pipeline.finish();
    }
}
