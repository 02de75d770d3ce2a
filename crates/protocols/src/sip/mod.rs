//! SIP logins with Digest authentication, and users that are turned away, over UDP and TCP.

mod head;
mod ports;
mod target;
mod transactions;

use seine_model::EventKind::{
    ChallengeMet, LoginFailed, LoginPutOff, LoginSucceeded, UdpMessage, UserAccepted, UserRefused,
};
use serde::{Deserialize, Serialize};

pub(crate) use self::head::keep_of_piece;
use self::head::{Head, keep};
use self::transactions::Transactions;
use crate::Probe;
use crate::lines::Lines;
use crate::protocol::{
    Context, Emit, Finding, Need, Notes, Protocol, Registration, Tcp, Udp, take,
};

const PORTS: &[u16] = &[5060];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sip {
    transactions: Transactions,
    /// Over TCP: the server's, then the client's.
    streams: Option<Box<[Stream; 2]>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Stream {
    lines: Lines,
    #[serde(serialize_with = "head::save", deserialize_with = "head::load")]
    head: Option<Head>,
    body_left: u64,
}

impl Sip {
    pub const REGISTRATION: Registration = Registration {
        name: "sip",
        events: &[
            LoginFailed,
            LoginSucceeded,
            LoginPutOff,
            ChallengeMet,
            UserRefused,
            UserAccepted,
            UdpMessage,
        ],
        tcp: Some(Tcp { ports: PORTS, probe: |segment| head::probe(segment.bytes), ..Tcp::TEXT }),
        udp: Some(Udp {
            ports: PORTS,
            may_have: |at, byte| byte.is_ascii_alphabetic() || at == 3 && b" \t/".contains(&byte),
            probe: |datagram| head::probe(datagram.payload) > Probe::More,
            keep: |datagram, _, kept| keep(datagram, kept),
            read: None,
        }),
    };
}

impl Stream {
    /// Takes some bytes, and returns the head that they finish. Between messages, it passes over
    /// any line that starts none.
    fn next(&mut self, bytes: &mut &[u8]) -> Option<Head> {
        take(bytes, &mut self.body_left);
        let line = self.lines.next(bytes, |_| usize::MAX)?;
        match &mut self.head {
            Some(head) => head.line(&line),
            None => self.head = (head::probe(&line) > Probe::More).then(|| Head::new(&line)),
        }
        self.head.take_if(|_| line.is_empty()).inspect(|head| self.body_left = head.body_bytes)
    }
}

impl Protocol for Sip {
    fn data(&mut self, from_client: bool, mut bytes: &[u8], context: Context, emit: Emit) {
        let stream = &mut self.streams.get_or_insert_default()[usize::from(from_client)];
        while !bytes.is_empty() {
            if let Some(head) = stream.next(&mut bytes) {
                if let Some(status) = head.status.filter(|_| !from_client) {
                    head.target.judge(
                        status,
                        self.transactions.takes_answer(from_client, &head),
                        emit,
                    );
                }
                self.transactions.message(from_client, head, context.now, emit);
            }
        }
    }

    fn need(&self, from_client: bool, _: u32) -> Need {
        Need::Messages.when(self.has_stake(from_client))
    }

    /// Thinning keeps the other lines that matter, and this one unless segments part it.
    fn has_stake(&self, from_client: bool) -> bool {
        let stream = self.streams.as_ref().map(|streams| &streams[usize::from(from_client)]);
        let line = stream.filter(|it| it.head.is_some()).map(|it| it.lines.unfinished());
        line.is_some_and(|line| crate::lines::contains(line, "digest"))
    }

    fn gap(&mut self, from_client: bool, len: u32) {
        if let Some(streams) = &mut self.streams {
            let stream = &mut streams[usize::from(from_client)];
            let body_left = stream.body_left.saturating_sub(len.into());
            *stream = Stream { body_left, ..Stream::default() };
        }
    }

    fn datagram(
        &mut self,
        forward: bool,
        payload: &[u8],
        context: Context,
        notes: Notes,
        emit: Emit,
    ) -> bool {
        let mut lines = payload
            .split(|&byte| byte == b'\n')
            .map(|line| line.strip_suffix(b"\r").unwrap_or(line));
        let mut head = Head::new(lines.next().unwrap_or_default());
        lines.take_while(|line| !line.is_empty()).chain([&[][..]]).for_each(|line| head.line(line));
        emit(Finding::udp_message(head.status.is_some()));
        let is_answer = self.transactions.share(forward, &head, context.now, notes);
        if let Some(status) = head.status {
            head.target.judge(status, self.transactions.takes_answer(forward, &head), emit);
        }
        self.transactions.message(forward, head, context.now, emit);
        is_answer
    }

    /// A close that comes before any data may be forged, so it leaves the streams to be read.
    fn end(&mut self, _: Context, _: Emit) {
        self.streams.get_or_insert_default();
    }

    fn is_done(&self) -> bool {
        self.streams.is_none() && self.transactions.is_empty()
    }

    fn heap_bytes(&self) -> usize {
        let of_stream = |stream: &Stream| {
            size_of::<Stream>()
                + stream.lines.heap_bytes()
                + stream.head.as_ref().map_or(0, Head::heap_bytes)
        };
        self.transactions.heap_bytes()
            + self.streams.iter().flat_map(|both| both.iter()).map(of_stream).sum::<usize>()
    }
}
