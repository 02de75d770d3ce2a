//! The sessions of all flows, which a TCP flow has only until its first bytes show no protocol.

use std::ops::{Deref, DerefMut};

use seine_model::{Packet, prefetch, prefetch_whole, tcp};
use seine_protocols::{Context, Finding, PasswordKey, Readers};

use crate::Counts;
use crate::duplex::{Duplex, Reading, is_copy};
use crate::flow::{Flow, bit, of};
use crate::key::{Ends, Side};
use crate::output::{Output, has_only_replies};
use crate::session::{Session, Wait};
use crate::timers::Purpose;

/// Counting what readers hold takes time in proportion to it, so from this size on it is done once
/// a second, and not for each packet.
const LARGE_READER_BYTES: u32 = 2048;

/// How many loads lie between a flow and the state of its readers.
pub const PREFETCH_DEPTH: u8 = 4;

/// A session, and its memory as last counted.
struct Metered {
    session: Session,
    buffered_bytes: u32,
    reader_bytes: u32,
    /// Whether its readers have had a packet since they were counted.
    is_stale: bool,
}

impl Metered {
    fn new(session: Session) -> Self {
        let mut new = Self { session, buffered_bytes: 0, reader_bytes: 0, is_stale: false };
        new.count(true);
        new
    }

    fn bytes(&self) -> usize {
        size_of::<Self>() + self.buffered_bytes as usize + self.reader_bytes as usize
    }

    #[inline]
    fn count(&mut self, is_thorough: bool) {
        self.buffered_bytes = self.session.buffered_bytes() as u32;
        self.is_stale = !is_thorough && self.reader_bytes >= LARGE_READER_BYTES;
        if !self.is_stale {
            self.reader_bytes = self.session.duplex.conversation.memory_bytes() as u32;
        }
    }
}

impl Deref for Metered {
    type Target = Session;

    fn deref(&self) -> &Session {
        &self.session
    }
}

impl DerefMut for Metered {
    fn deref_mut(&mut self) -> &mut Session {
        &mut self.session
    }
}

pub struct Sessions {
    pub key: PasswordKey,
    slots: Vec<Option<Box<Metered>>>,
    free: Vec<u32>,
    /// The slots whose counts have gone stale.
    stale: Vec<u32>,
    /// What the sessions themselves hold.
    held_bytes: usize,
}

impl Sessions {
    pub fn new(key: PasswordKey) -> Self {
        Self { key, slots: Vec::new(), free: Vec::new(), stale: Vec::new(), held_bytes: 0 }
    }

    /// Starts one of the loads that lead to a flow's readers, once those before it have arrived.
    #[inline(always)]
    pub fn prefetch(&self, index: u32, depth: u8) {
        let Some(slot) = self.slots.get(index as usize) else { return };
        match depth {
            0 => prefetch(slot),
            1 => slot.as_deref().into_iter().for_each(prefetch_whole),
            _ => slot.iter().for_each(|session| session.duplex.conversation.prefetch(depth > 2)),
        }
    }

    /// Reads a UDP datagram. Only a protocol that relates it to others needs a session.
    #[inline(never)]
    pub fn datagram(
        &mut self,
        flow: &mut Flow,
        packet: &Packet,
        sender: Side,
        output: &mut Output,
    ) {
        let (readers, context) = (output.config.readers(), self.context(flow, output));
        let mut found = |flow: &mut Flow, Finding { data, from_client }: Finding| {
            output.event(flow, if from_client { sender } else { !sender }, data);
        };
        readers
            .search_datagram(packet, sender == flow.client(), &mut |finding| found(flow, finding));
        if readers.datagram(packet, self.key, &mut |finding| found(flow, finding)) {
            let index = self.session_for(flow);
            self.slots[index].iter_mut().for_each(|session| session.is_open = true);
            self.change(flow, false, |flow, session| {
                let (conversation, datagram) =
                    (&mut session.duplex.conversation, (packet, sender == Side::Low));
                readers.related_datagram(conversation, datagram, context, &mut |finding| {
                    found(flow, finding)
                });
            });
        }
    }

    fn context(&self, flow: &Flow, output: &Output) -> Context {
        Context { now: output.moment.time, key: self.key, is_one_way: has_only_replies(flow) }
    }

    /// Reads a TCP segment without RST that has data or a SYN. Says when to [`Self::give_up`], if
    /// it leaves bytes waiting.
    #[inline(always)]
    pub fn segment<'a>(
        &mut self,
        flow: &mut Flow,
        (sketch, complete): (&mut Packet<'a>, impl FnOnce(&mut Packet<'a>)),
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<Wait> {
        let (readers, is_syn) = (output.config.readers(), sketch.flags & tcp::SYN != 0);
        if let Some(session) = flow.session().and_then(|index| self.slots[index as usize].as_mut())
            && !is_syn
            && let from_client = sender == client(flow, session)
            && session.pass_over(output.config, from_client, sketch)
        {
            return None;
        }
        complete(sketch);
        // Most segments belong to transfers that nothing reads.
        if !flow.is_read()
            && !is_telling(
                readers,
                output.key.ports(),
                is_syn & !flow.has(bit::READ_OUT),
                sketch.payload,
            )
        {
            return None;
        }
        self.read_segment(flow, sketch, sender, counts, output)
    }

    #[inline(never)]
    fn read_segment(
        &mut self,
        flow: &mut Flow,
        packet: &Packet,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<Wait> {
        if packet.flags & tcp::SYN != 0 && !self.synchronise(flow, packet, sender) {
            if self.get(flow).is_some_and(|session| session.is_open) {
                self.read(flow, sender, counts, output, |session, _, reading| {
                    session.catch_up(reading)
                });
            }
            return None;
        }
        let needs_deadline = is_monologue(flow, sender, output)
            && !self.get(flow).is_some_and(|session| session.duplex.conversation.has_dialogue());
        if !self.get(flow).is_some_and(|session| session.is_open) {
            let ports = [flow.client(), !flow.client()]
                .map(|client| output.key.endpoints(client).server_port);
            self.open(flow, output.config.readers(), packet, sender, ports)?;
        }
        self.read(flow, sender, counts, output, |session, from_client, reading| {
            let replied_to = session.duplex.next_seq(false);
            let wait = session.segment(from_client, packet, reading);
            let limits = &reading.config.limits;
            // A server speaks in answer, so the client is there to acknowledge it at once.
            let delay = if from_client { limits.hole } else { limits.attempt };
            let has_deadline = needs_deadline && session.duplex.conversation.has_dialogue();
            let silence = session
                .duplex
                .next_seq(false)
                .filter(|&seq| Some(seq) != replied_to && session.duplex.conversation.holds_back());
            wait.or(has_deadline.then_some(Wait { purpose: Purpose::Hole(packet.seq), delay }))
                .or(silence
                    .map(|seq| Wait { purpose: Purpose::Silence(seq), delay: limits.tcp_idle }))
        })?
    }

    /// Notes a SYN or a SYN-ACK, and says whether it has data to read.
    fn synchronise(&mut self, flow: &mut Flow, packet: &Packet, sender: Side) -> bool {
        if flow.has(bit::READ_OUT) {
            return false;
        }
        // A flood of lone SYNs or of backscatter needs no sessions.
        let began_so =
            if sender == flow.client() { bit::BEGAN_WITH_SYN } else { bit::BEGAN_WITH_SYN_ACK };
        if flow.has(began_so) && packet.len == 0 && !flow.has(bit::HAS_SESSION) {
            if !flow.has(bit::HAS_SEQ) {
                (flow.reading, flow.state) = (packet.seq, flow.state | bit::HAS_SEQ);
            }
            return false;
        }
        let index = self.session_for(flow);
        let Some(session) = &mut self.slots[index] else { return false };
        let from_client = sender == client(flow, session);
        session.duplex.synchronise(from_client, packet.seq) && packet.len > 0
    }

    /// Opens a flow's conversation at this segment, if anything would read it. `ports` are those of
    /// the flow's server and client.
    fn open(
        &mut self,
        flow: &mut Flow,
        readers: &Readers,
        packet: &Packet,
        sender: Side,
        ports: [u16; 2],
    ) -> Option<()> {
        let (from_client, is_late) = (sender == flow.client(), flow.has(bit::READ_OUT));
        // See `bit::READ_OUT`.
        let is_port_done = is_late && !flow.has(bit::HAS_SEQ);
        let has_handshake = flow.has(bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK);
        let is_known = || readers.knows(from_client, !is_late, packet.payload);
        let is_reversed = !has_handshake
            && !flow.has(bit::HAS_SESSION)
            && readers.knows(!from_client, !is_late, packet.payload)
            && !is_known();
        let port = if is_port_done { 0 } else { ports[usize::from(is_reversed)] };
        // Ingress need not ship a segment just because the other direction's start is awaited.
        let is_awaited = match self.get(flow) {
            Some(session) => session.duplex.next_seq(from_client).is_some(),
            None => {
                !is_late && flow.has(bit::HAS_SEQ) && from_client == flow.has(bit::BEGAN_WITH_SYN)
            }
        };
        if !is_awaited && !readers.has_port(port) {
            let is_repeated =
                is_late && !from_client && flow.has(bit::HAS_SEQ) && is_copy(packet, flow.reading);
            (!is_repeated && (is_reversed || is_known())).then_some(())?;
        }
        let conversation = if is_late { readers.open(port).midway() } else { readers.open(port) };
        let index = self.session_for(flow);
        let session = self.slots[index].as_mut()?;
        (session.duplex.conversation, session.is_open, session.is_reversed) =
            (conversation, true, is_reversed);
        Some(())
    }

    /// Stops waiting for whatever the sender's bytes at `seq` wait for.
    pub fn give_up(
        &mut self,
        flow: &mut Flow,
        seq: u32,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) {
        let is_monologue = is_monologue(flow, sender, output);
        self.read(flow, sender, counts, output, |session, from_client, reading| {
            session.give_up(from_client, seq, reading);
            if is_monologue {
                session.duplex.conversation.drop_dialogues();
            }
        });
    }

    /// Tells a flow's readers, if it has any, of a FIN or a RST.
    #[inline]
    pub fn end(&mut self, flow: &mut Flow, sender: Side, counts: &mut Counts, output: &mut Output) {
        if flow.has(bit::HAS_SESSION) {
            self.read(flow, sender, counts, output, Session::end);
        }
    }

    /// A connection can end without a FIN or a RST. Its readers are told so if the server is still at `seq`.
    pub fn end_if_silent(
        &mut self,
        flow: &mut Flow,
        seq: u32,
        counts: &mut Counts,
        output: &mut Output,
    ) {
        if self.get(flow).is_some_and(|session| session.duplex.next_seq(false) == Some(seq)) {
            self.end(flow, flow.client(), counts, output);
        }
    }

    /// See [`Flows::change_config`](crate::Flows::change_config).
    pub fn change_readers(&mut self, flow: &mut Flow, ends: Ends, readers: &Readers) {
        let session = flow.session().and_then(|index| self.slots[index as usize].as_mut());
        if session.is_some_and(|session| session.duplex.conversation.drop_unwanted(readers)) {
            let has_port = readers.has_port(ends.endpoints(flow.client()).server_port);
            self.change(flow, has_port, |_, _| {});
        }
    }

    /// Lets a TCP flow's session read. It is told whether `sender` is its client.
    #[inline]
    fn read<T>(
        &mut self,
        flow: &mut Flow,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
        read: impl FnOnce(&mut Session, bool, &mut Reading) -> T,
    ) -> Option<T> {
        let (config, context) = (output.config, self.context(flow, output));
        self.change(flow, has_port(flow, output), |flow, session| {
            let client = client(flow, session);
            let found = &mut |finding: Finding| output.event(flow, client, finding.data);
            read(session, sender == client, &mut Reading { config, context, counts, found })
        })
    }

    /// Changes a session, accounts for its memory, and drops it once it can find no more.
    #[inline]
    fn change<T>(
        &mut self,
        flow: &mut Flow,
        has_port: bool,
        change: impl FnOnce(&mut Flow, &mut Session) -> T,
    ) -> Option<T> {
        let index = flow.session()?;
        let session = self.slots[index as usize].as_mut()?;
        let (outcome, was_stale) = (change(flow, session), session.is_stale);
        self.held_bytes -= session.bytes();
        session.count(false);
        self.held_bytes += session.bytes();
        if session.is_stale && !was_stale {
            self.stale.push(index);
        }
        if session.is_done() {
            let server_seq = session.duplex.next_seq(false).unwrap_or(0);
            self.release(flow);
            flow.state = flow.state & !bit::HAS_SESSION
                | bit::READ_OUT
                | if has_port { 0 } else { bit::HAS_SEQ };
            flow.reading = server_seq;
            return None;
        }
        Some(outcome)
    }

    fn session_for(&mut self, flow: &mut Flow) -> usize {
        if !flow.has(bit::HAS_SESSION) {
            let mut session = Session::from(Duplex::default());
            if flow.has(bit::HAS_SEQ) && !flow.has(bit::READ_OUT) {
                session.duplex.synchronise(flow.has(bit::BEGAN_WITH_SYN), flow.reading);
            }
            self.attach(flow, session);
        }
        flow.reading as usize
    }

    #[inline]
    pub fn get(&self, flow: &Flow) -> Option<&Session> {
        self.slots[flow.session()? as usize].as_deref().map(Deref::deref)
    }

    pub fn attach(&mut self, flow: &mut Flow, session: Session) {
        let session = Metered::new(session);
        self.held_bytes += session.bytes();
        let index = self.free.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[index as usize] = Some(Box::new(session));
        (flow.reading, flow.state) =
            (index, flow.state & !(bit::HAS_SEQ | bit::READ_OUT) | bit::HAS_SESSION);
    }

    /// Drops the session of a flow that ends.
    #[inline]
    pub fn release(&mut self, flow: &Flow) {
        if let Some(index) = flow.session()
            && let Some(session) = self.slots[index as usize].take()
        {
            self.held_bytes -= session.bytes();
            self.free.push(index);
        }
    }

    /// Brings every count up to date.
    pub fn recount(&mut self) {
        for index in std::mem::take(&mut self.stale) {
            let Some(session) = &mut self.slots[index as usize] else { continue };
            self.held_bytes -= session.bytes();
            session.count(true);
            self.held_bytes += session.bytes();
        }
    }

    /// Whether a flood has left so many free slots that the sessions should move to a new home.
    pub fn is_sparse(&self) -> bool {
        let held = self.slots.len() - self.free.len();
        self.free.len() > 8 * held && (held == 0 || self.free.len() > 1024)
    }

    /// Moves a flow's session here from `old`.
    pub fn take_over(&mut self, old: &mut Self, flow: &mut Flow) {
        if let Some(session) = flow.session().and_then(|index| old.slots[index as usize].take()) {
            self.attach(flow, session.session);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.len() == self.free.len()
    }

    pub fn memory_bytes(&self) -> usize {
        let indexes = self.slots.capacity() * size_of::<usize>() + self.free.capacity() * 4;
        self.held_bytes + indexes
    }
}

/// Whether a segment may make a flow read.
#[inline(always)]
pub fn is_telling(readers: &Readers, [a, b]: [u16; 2], is_syn: bool, payload: &[u8]) -> bool {
    is_syn | readers.has_port(a) | readers.has_port(b) | readers.may_know(payload)
}

/// Takes a SYN or a SYN-ACK that is its sender's first packet. The other side's data may have
/// overtaken it, and shown no protocol.
#[inline]
pub fn await_start(flow: &mut Flow) {
    if flow.has(bit::READ_OUT) {
        flow.state &= !(bit::READ_OUT | bit::HAS_SEQ);
    }
}

/// Whether nothing but its content suggests that a flow is a dialogue: no answer, handshake or port.
/// Anyone can forge such flows, so their dialogues are dropped unless the other side turns up.
fn is_monologue(flow: &Flow, sender: Side, output: &Output) -> bool {
    !flow.has(of(!sender, bit::SENT) | bit::BEGAN_WITH_SYN_ACK) && !has_port(flow, output)
}

/// The end that a session's readers take for the client.
#[inline]
fn client(flow: &Flow, session: &Session) -> Side {
    if session.is_reversed { !flow.client() } else { flow.client() }
}

/// Whether a flow's server port has readers of its own.
#[inline]
fn has_port(flow: &Flow, output: &Output) -> bool {
    output.config.readers().has_port(output.key.endpoints(flow.client()).server_port)
}
