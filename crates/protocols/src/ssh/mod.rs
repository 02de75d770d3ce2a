//! SSH logins. This file finds where encrypted messages end, without seeing inside them.

mod exchanges;
mod handshake;
mod sizes;
mod software;
mod tries;
#[path = "../earlier/ssh_v1.rs"]
pub(crate) mod v1;

use seine_model::{Digest, EventData, EventKind, Time};
use serde::{Deserialize, Serialize};

use self::exchanges::{Exchanges, Ignores, Reply};
use self::handshake::Handshake;
use self::software::{Peer, Software};
use self::tries::{Tries, Verdict};
use crate::protocol::{
    Context, Emit, Finding, Outcome, Protocol, Reads, Registration, Segment, Tcp,
};
use crate::replaced::Replaced;
use crate::{Probe, Service};

/// A segment may have been cut by the path, in the middle of a message, if it is as long as the
/// longest before it. That length is taken to lie between these, as offloading can join segments.
const MIN_FULL_SEGMENT_BYTES: usize = 500;
const MAX_FULL_SEGMENT_BYTES: usize = 1000;
/// No encrypted message is shorter than this, and all are multiples of that.
const MIN_MESSAGE_BYTES: u32 = 16;
pub(crate) const SIZE_STEP: u32 = 4;
/// No message of a login is longer than this.
const MAX_MESSAGE_BYTES: u32 = 35_000;
/// Off its usual port, a direction is read this far, which outlasts any login.
const MAX_LOGIN_BYTES: u32 = 1 << 17;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ssh {
    /// The server's, then the client's.
    sides: [Side; 2],
    /// Normally a short segment ends a message. Once one has not, only the other side's turn does.
    finely_split: bool,
    exchanges: Exchanges,
    tries: Tries,
    stopped: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Side {
    handshake: Handshake,
    peer: Peer,
    ignores: Ignores,
    longest_segment: usize,
    /// The encrypted bytes since the last message ended, and when the latest came.
    unfinished: u32,
    time: Time,
}

impl Ssh {
    pub const REGISTRATION: Registration = Registration {
        name: "ssh",
        events: &[EventKind::LoginFailed, EventKind::LoginSucceeded, EventKind::KeyRefused],
        tcp: Some(Tcp {
            ports: &[22],
            probe: |Segment { bytes, .. }| Probe::prefix(bytes, b"SSH-").up_to(MAX_LOGIN_BYTES),
            encrypted_ports: &[22],
            from_client: Reads::Picked,
            from_server: Reads::Picked,
            keep: handshake::keep,
            keep_headers: Some(handshake::keep_headers),
            ..Tcp::TEXT
        }),
        udp: None,
    };

    fn finish_message(&mut self, from_client: bool, emit: Emit) {
        let size = std::mem::take(&mut self.sides[usize::from(from_client)].unfinished);
        if size < MIN_MESSAGE_BYTES || self.is_done() {
            return;
        }
        // Newer releases send no IGNORE before the request for the service, or its acceptance.
        if self.exchanges.accept.is_none()
            && let Some(lone) = self.sides[usize::from(!from_client)].ignores.take_lone()
        {
            self.message(!from_client, lone, emit);
        }
        let side = &mut self.sides[usize::from(from_client)];
        let size = match side.peer.software {
            Software::AsyncSsh => side.ignores.strip(from_client, size),
            _ => Some(size),
        };
        if let Some(size) = size {
            self.sides[usize::from(!from_client)].ignores.end_turn();
            self.message(from_client, size, emit);
        }
    }

    fn message(&mut self, from_client: bool, size: u32, emit: Emit) {
        let time = self.sides[usize::from(from_client)].time;
        if from_client {
            self.stopped |= !self.exchanges.request(size, time);
            return;
        }
        let [server, client] = [0, 1].map(|side| self.sides[side].peer);
        self.tries.sizes.learn(client, server, self.exchanges.accept);
        let say = &mut |verdict| report(verdict, emit);
        match self.exchanges.reply(size, time) {
            Some(Reply::Answer(exchange)) => self.tries.exchange(exchange, say),
            Some(Reply::Further(reply)) => self.tries.further(reply, say),
            None => {}
        }
    }

    /// Whether a reply of this size would refuse a waiting request.
    fn is_failure(&self, size: u32) -> bool {
        self.tries
            .sizes
            .failure
            .is_some_and(|failure| self.exchanges.relative(size) == Some(failure))
            && !self.exchanges.unanswered.is_empty()
    }
}

fn report(verdict: Verdict, emit: Emit) {
    let login = |succeeded| Finding::login(Service::Ssh, succeeded, &[], Digest::UNKNOWN);
    emit(match verdict {
        Verdict::WrongPassword => login(false),
        Verdict::LoggedIn => login(true),
        Verdict::KeyRefused => {
            let data = EventData::KeyRefused { service: Service::Ssh.into(), spoofable: false };
            Finding { data, from_client: false }
        }
    });
}

impl Protocol for Ssh {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        self.finish_message(!from_client, emit);

        let side = &mut self.sides[usize::from(from_client)];
        let full = side.longest_segment.clamp(MIN_FULL_SEGMENT_BYTES, MAX_FULL_SEGMENT_BYTES);
        let is_short = bytes.len() < full;
        side.longest_segment = side.longest_segment.max(bytes.len());
        side.handshake.read(&mut bytes, from_client, &mut side.peer);
        self.stopped |= matches!(side.handshake, Handshake::NotSsh);
        self.finely_split |= is_short && side.handshake.is_midway();
        if bytes.is_empty() {
            return;
        }

        let size = side.unfinished.saturating_add(bytes.len() as u32);
        (side.unfinished, side.time) = (size, context.now);
        self.stopped |= size > MAX_MESSAGE_BYTES;
        self.finely_split |=
            is_short && (size < MIN_MESSAGE_BYTES || !size.is_multiple_of(SIZE_STEP));
        if (is_short && !self.finely_split) || (!from_client && self.is_failure(size)) {
            self.finish_message(from_client, emit);
        }
    }

    fn end(&mut self, _: Context, emit: Emit) {
        self.finish_message(false, emit);
        if !self.is_done() {
            self.tries.end(&mut |verdict| report(verdict, emit));
        }
    }

    fn could_take_zeros(&self, replaced: Replaced) -> Option<bool> {
        self.sides[1].handshake.could_take_zeros(replaced)
    }

    fn holds_back(&self) -> bool {
        self.sides[0].unfinished > 0 || self.tries.holds_back()
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        self.stopped |= !self.sides[usize::from(from_client)].handshake.gap(len.into());
    }

    fn unsearched(&mut self, from_client: bool, len: u32, context: Context, emit: Emit) -> Outcome {
        // Of ciphertext it reads only the length.
        if let Handshake::Encrypted = self.sides[usize::from(from_client)].handshake {
            self.omitted(from_client, len, context, emit);
            return Outcome::Read;
        }
        self.gap(from_client, len);
        if self.stopped { Outcome::Suspect } else { Outcome::Read }
    }

    fn is_done(&self) -> bool {
        self.stopped || self.tries.is_over
    }

    fn heap_bytes(&self) -> usize {
        let handshakes = self.sides.iter().map(|side| side.handshake.heap_bytes());
        handshakes.sum::<usize>() + self.exchanges.heap_bytes() + self.tries.heap_bytes()
    }
}
