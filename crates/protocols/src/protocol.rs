//! What a protocol declares about itself, what its reader does, and what that finds.

use seine_model::{Digest, EventData, EventKind, EventSet, Time};

use crate::replaced::Replaced;
use crate::thinning::{Kept, Mark, Scan};
use crate::waiting::Pairing;
use crate::{PasswordKey, Probe, Service};

/// A user name is cut at this length.
pub(crate) const MAX_USER_BYTES: usize = 256;

/// A datagram that needs no other and came in fragments is read this far, which the first holds on any real link.
pub(crate) const DATAGRAM_HEAD_BYTES: usize = 512;

pub(crate) const LOGINS: &[EventKind] = &[EventKind::LoginFailed, EventKind::LoginSucceeded];

/// All that the rest of Seine knows of a protocol. Each has one, as its reader's `REGISTRATION`.
pub(crate) struct Registration {
    /// What rules read as `service`.
    pub name: &'static str,
    /// It is read only if some rule handles one of these.
    pub events: &'static [EventKind],
    pub tcp: Option<Tcp>,
    pub udp: Option<Udp>,
}

/// Taps may see one direction of a flow only, so each direction is recognised by itself, and the reader
/// gets only those that were.
pub(crate) struct Tcp {
    /// On these server ports both directions are read whole, whatever they start with.
    pub ports: &'static [u16],
    /// Others that its servers usually have. A client cannot make their segments pass for a download of TLS.
    pub usual_ports: &'static [u16],
    /// On any port: whether a direction is this protocol from a segment on.
    pub probe: fn(Segment) -> Probe,
    /// Whether the probe may know a segment that has this byte at index 2 or 3. That spares it most
    /// ciphertext.
    pub may_have: fn(usize, u8) -> bool,
    /// Server ports whose streams are nearly all ciphertext. Less is kept of those.
    pub encrypted_ports: &'static [u16],
    pub from_client: Reads,
    pub from_server: Reads,
    /// Whether its servers send files, in lines that it passes over. Their full segments then count as on no port.
    pub serves_files: bool,
    /// Picks the bytes that it needs of a segment on its ports, or of one whose start its probe knows.
    pub keep: Pick,
    /// The same of any other segment, wherever in a stream that lies. Most are of transfers, so it must be quick
    /// and pick next to nothing of those.
    pub keep_text: Option<fn(&Scan, &mut Kept)>,
    /// Where that looks.
    pub marks: &'static [Mark],
    /// The line ends at which it looks too, by the byte before each and the three after it.
    pub line_marks: &'static [Mark],
    /// As that, but only of the segments that have two zeros in a row. Few of ciphertext have.
    pub keep_headers: Option<Pick>,
    /// Whether a segment holds a verdict anywhere, where replies name their requests. Its picks keep all of those.
    pub shows_verdict: fn(&Scan) -> bool,
    /// Whether its fields hold runs of [`FILLER`](crate::FILLER), so that only a long one shows omitted bytes.
    pub sends_filler: bool,
}

pub(crate) type Pick = fn(&[u8], &mut Kept);

impl Tcp {
    pub const DEFAULT: Self = Self {
        ports: &[],
        usual_ports: &[],
        probe: |_| Probe::No,
        may_have: |_, _| true,
        encrypted_ports: &[],
        from_client: Reads::All,
        from_server: Reads::All,
        serves_files: false,
        keep: |_, kept| kept.all(),
        keep_text: None,
        marks: &[],
        line_marks: &[],
        keep_headers: None,
        shows_verdict: |_| false,
        sends_filler: false,
    };
    /// It needs no bytes but the first few of each segment, which all keep.
    pub const SIZES: Self = Self {
        from_client: Reads::Picked,
        from_server: Reads::Picked,
        keep: |_, _| {},
        ..Self::DEFAULT
    };
    pub const TEXT: Self = Self { may_have: |_, byte| is_text(byte), ..Self::DEFAULT };
}

pub(crate) fn is_text(byte: u8) -> bool {
    matches!(byte, b'\t'..=b'\r' | b' '..=b'~')
}

/// The first bytes of a segment.
#[derive(Clone, Copy)]
pub(crate) struct Segment<'a> {
    pub bytes: &'a [u8],
    pub from_client: bool,
    /// Whether they start their direction. Thinning cannot tell, so it always says that they do,
    /// and that must never lower a probe's answer.
    pub is_start: bool,
}

/// What a reader needs of one direction.
#[derive(Clone, Copy)]
pub(crate) enum Reads {
    Nothing,
    /// The place and length of each segment, and the bytes that it picks. It takes [`FILLER`](crate::FILLER)
    /// for the others as it comes.
    Picked,
    /// It is told of each part that thinning has [omitted](Protocol::omitted).
    All,
}

/// Each datagram is recognised by itself.
pub(crate) struct Udp {
    pub ports: &'static [u16],
    /// Whether a datagram off those ports may be read that has this byte at an index below 4.
    pub may_have: fn(usize, u8) -> bool,
    /// Whether to read a datagram.
    pub probe: fn(Datagram) -> bool,
    /// Picks the bytes that matter to these events, those that make `probe` agree among them.
    pub keep: fn(&[u8], EventSet, &mut Kept),
    /// Reads a datagram that needs no other. Without this, it goes to [`Protocol::datagram`].
    pub read: Option<Read>,
}

type Read = fn(&seine_model::Packet, (PasswordKey, EventSet), Emit);

#[derive(Clone, Copy)]
pub(crate) struct Datagram<'a> {
    pub payload: &'a [u8],
    /// Its source's, and its destination's.
    pub ports: [u16; 2],
    /// Whether its source port, and its destination port, is one of the protocol's.
    pub from_port: bool,
    pub to_port: bool,
    /// What the rules handle.
    pub wanted: EventSet,
}

/// What a reader is told with each packet.
#[derive(Clone, Copy, Default)]
pub struct Context {
    pub now: Time,
    pub key: PasswordKey,
    /// Whether no tap has seen the client, so that replies must speak for themselves.
    pub is_one_way: bool,
    /// Whether the client has shown that it hears the server, so that it may be accused.
    pub is_proven: bool,
    /// Whether both ends are heard, and a gap may be a segment that thinning has omitted.
    pub omits_segments: bool,
    /// Whether it is the client that has the port of TLS, which no honest one takes.
    pub is_client_on_tls_port: bool,
    /// Whether a reader has needed omitted bytes, with no anomaly so far. The conversation sets it.
    pub is_blind: bool,
    /// Whether some of those were the client's.
    pub is_blind_to_client: bool,
    /// Whether the client's bytes are known to another protocol beside Telnet, to which any line is a password.
    pub has_rivals: bool,
    /// What the rules handle. The conversation sets that too.
    pub wanted: EventSet,
}

/// What a reader would have had of some bytes that it can pass over.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Need {
    Nothing,
    /// It may miss a message, and seeks the next.
    Messages,
    /// It loses count of commands or replies, if they hide line ends.
    Lines,
}

/// What reading some bytes has come to.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Outcome {
    Read,
    /// The reader has needed omitted bytes.
    Blind,
    /// It has needed bytes that the tap has most likely lost, and that may have changed a verdict.
    Lost,
    /// Omitted ones may have changed a verdict.
    Suspect,
}

impl Need {
    pub fn when(self, is_so: bool) -> Self {
        if is_so { self } else { Self::Nothing }
    }
}

/// What a reader adds to an event. The flow supplies the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Finding<'a> {
    pub data: EventData<'a>,
    /// Whether the client sent the bytes that completed it. For a datagram, this decides which
    /// end is the event's client.
    pub from_client: bool,
}

impl Finding<'_> {
    pub(crate) fn udp_message(is_answer: bool) -> Self {
        Self { data: EventData::UdpMessage { is_answer }, from_client: !is_answer }
    }
}

/// What all flows between two addresses share: a number from 1 to 7 under each name. It gives the name's
/// number, and keeps any new one for so long.
pub type Notes<'n> = &'n mut dyn FnMut(u64, Option<(u8, Time)>) -> Option<u8>;

pub(crate) type Emit<'e> = &'e mut dyn FnMut(Finding);

/// One flow's reader. [`Conversation`](crate::Conversation) describes the methods.
pub(crate) trait Protocol {
    fn data(&mut self, from_client: bool, bytes: &[u8], context: Context, emit: Emit);

    fn gap(&mut self, from_client: bool, len: u32);

    /// How many of a direction's next bytes are content that does not steer it, if they are noise with no
    /// line end. For a reader of lines, all are.
    fn content_bytes(&self, _from_client: bool) -> u64 {
        u64::MAX
    }

    /// Takes a part of a segment that thinning has omitted, and says whether it needed that.
    /// It keeps its place in content. The rest is a gap, so no length or tag is ever read from filler.
    fn omitted(&mut self, from_client: bool, len: u32, context: Context, emit: Emit) -> bool {
        self.pass_content(from_client, len, context, emit)
    }

    /// What most readers make of such a part.
    fn pass_content(
        &mut self,
        from_client: bool,
        mut len: u32,
        context: Context,
        emit: Emit,
    ) -> bool {
        // It is no text, and no command of Telnet.
        static CONTENT: [u8; 2048] = [0x80; _];
        while let passed @ 1.. =
            self.content_bytes(from_client).min(len.min(CONTENT.len() as u32).into())
        {
            self.data(from_client, &CONTENT[..passed as usize], context, emit);
            len -= passed as u32;
        }
        if len > 0 {
            self.gap(from_client, len);
        }
        len > 0
    }

    /// Whether its server could make sense of zeros in the place of the client's next bytes, and would be steered
    /// otherwise by them. `None` in a protocol where no zero steers.
    fn could_take_zeros(&self, _replaced: Replaced) -> Option<bool> {
        None
    }

    fn need(&self, _from_client: bool, _len: u32) -> Need {
        Need::Nothing
    }

    /// Takes a hole that may be bulk, and so may hold anything.
    fn unsearched(&mut self, from_client: bool, len: u32, _: Context, _: Emit) -> Outcome {
        self.miss(from_client, len)
    }

    /// Takes such a hole for a gap.
    fn miss(&mut self, from_client: bool, len: u32) -> Outcome {
        let outcome = match from_client || self.has_stake(false) || self.unanswered() > 0 {
            _ if self.reads_sizes() => Outcome::Read,
            true => Outcome::Suspect,
            false => Outcome::Blind,
        };
        self.gap(from_client, len);
        outcome
    }

    /// Whether it goes only by the size and the first byte of each segment.
    fn reads_sizes(&self) -> bool {
        false
    }

    /// It has had as much of this direction as its probe asked for. If it gets more, that will be
    /// from a segment which the probe knows.
    fn leave(&mut self, from_client: bool) {
        self.gap(from_client, u32::MAX);
    }

    /// `forward` only tells the two senders apart. Says whether it answers a datagram of any flow.
    fn datagram(&mut self, _forward: bool, _payload: &[u8], _: Context, _: Notes, _: Emit) -> bool {
        false
    }

    fn missed_greeting(&mut self) {}

    /// It gets the server's direction from here on, though some of that has passed unread.
    fn missed_replies(&mut self) {}

    fn drop_commands(&mut self) {}

    /// It gets the client's direction from a segment that holds a login after its start.
    fn seek_login(&mut self) {}

    /// A direction starts without its SYN.
    fn missed_start(&mut self, from_client: bool) {
        if !from_client {
            self.missed_greeting();
        }
    }

    /// How its replies are paired with commands, where several can wait.
    fn pairing(&mut self) -> Option<&mut Pairing> {
        None
    }

    /// It is about to [`leave`](Self::leave) the server's direction.
    fn last_reply(&mut self, _emit: Emit) {}

    fn end(&mut self, _context: Context, _emit: Emit) {}

    /// Whether it may hold a verdict that the server's lasting silence settles as an end does.
    fn holds_back(&self) -> bool {
        false
    }

    /// How long the server must stay silent before it can [`rest`](Self::rest), if it has a verdict for then.
    fn patience(&self) -> Option<Time> {
        None
    }

    /// No more replies are coming for now.
    fn rest(&mut self, _emit: Emit) {}

    /// How many of this direction's next bytes will be counted but not looked at.
    fn skips(&self, _from_client: bool) -> u64 {
        0
    }

    /// Counts off bytes that it [`skips`](Self::skips).
    fn skip(&mut self, from_client: bool, len: u32, _now: Time) {
        self.gap(from_client, len);
    }

    /// Whether some credentials wait for their verdict.
    fn has_try(&self) -> bool {
        false
    }

    /// Whether a verdict is at stake, if it needs omitted bytes of this direction now.
    fn has_stake(&self, _from_client: bool) -> bool {
        self.has_try()
    }

    /// Whether it would take up the client's direction for a login in the middle of any segment.
    fn takes_login_anywhere(&self) -> bool {
        false
    }

    /// How many requests wait for a reply that [shows a verdict](Tcp::shows_verdict).
    fn unanswered(&self) -> usize {
        0
    }

    fn is_done(&self) -> bool {
        false
    }

    fn heap_bytes(&self) -> usize;
}

impl<'a> Finding<'a> {
    /// A server's verdict.
    pub(crate) fn login(
        service: Service,
        succeeded: bool,
        user: &'a [u8],
        password: Digest,
    ) -> Self {
        let (service, user) = (service.into(), cut_user(user));
        let (repeated, spoofable) = (false, false);
        let data = match succeeded {
            true => EventData::LoginSucceeded {
                service,
                user,
                password,
                repeated,
                spoofable,
                routine: false,
                reply_seq: 0,
                reply_mark: 0,
            },
            false => EventData::LoginFailed {
                service,
                user,
                password,
                repeated,
                spoofable,
                reply_seq: 0,
                reply_mark: 0,
            },
        };
        Self { data, from_client: false }
    }

    pub(crate) fn user_refused(service: Service, user: &'a [u8], doubtful: bool) -> Self {
        let data =
            EventData::UserRefused { service: service.into(), user: cut_user(user), doubtful };
        Self { data, from_client: false }
    }

    pub(crate) fn user_accepted(service: Service, user: &'a [u8], doubtful: bool) -> Self {
        let data =
            EventData::UserAccepted { service: service.into(), user: cut_user(user), doubtful };
        Self { data, from_client: false }
    }

    /// Bytes that are not read may hide a login, its verdict or a name.
    pub fn hidden_login() -> Self {
        let data =
            EventData::StreamAnomaly { kind: b"omitted", from_client: true, spoofable: false };
        Self { data, from_client: true }
    }

    /// The same of bytes that are missing by no act of the client's, as far as anybody can tell.
    pub(crate) fn lost_login() -> Self {
        let data =
            EventData::StreamAnomaly { kind: b"omitted", from_client: true, spoofable: true };
        Self { data, from_client: true }
    }

    pub(crate) fn put_off(service: Service, user: &'a [u8]) -> Self {
        let data = EventData::LoginPutOff { service: service.into(), user: cut_user(user) };
        Self { data, from_client: false }
    }

    /// Marks a refusal that is none if this client has lately been let in to the account, in any
    /// flow. The pair's history decides, and clears the mark.
    pub(crate) fn unless_let_in(mut self, is_marked: bool) -> Self {
        if let EventData::LoginFailed { repeated, .. } = &mut self.data {
            *repeated = is_marked;
        }
        self
    }

    /// Marks a verdict whose request was not seen. Anyone could forge it, so the flow passes it on
    /// only where the handshake is proved. It is the server's word alone, so it stays `spoofable`.
    pub(crate) fn unasked_if(mut self, is_unasked: bool) -> Self {
        if let Some(spoofable) = self.data.spoofable() {
            *spoofable = is_unasked;
        }
        self
    }
}

/// Some clients send a name with its final dot.
pub(crate) fn without_root(name: &[u8]) -> &[u8] {
    name.strip_suffix(b".").unwrap_or(name)
}

/// Tells apart the few names or IDs of one flow.
pub(crate) fn short_hash(bytes: &[u8]) -> u16 {
    bytes.iter().fold(0, |hash: u16, &byte| hash.wrapping_mul(251).wrapping_add(byte.into()))
}

pub(crate) fn cut_user(user: &[u8]) -> &[u8] {
    &user[..user.len().min(MAX_USER_BYTES)]
}

/// Takes up to `left` bytes off `bytes`, and counts them off `left`.
pub(crate) fn take<'a>(bytes: &mut &'a [u8], left: &mut u64) -> &'a [u8] {
    let (taken, rest) = bytes.split_at((*left).min(bytes.len() as u64) as usize);
    *left -= taken.len() as u64;
    *bytes = rest;
    taken
}
