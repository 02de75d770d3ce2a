//! Joins a flow to its connection, which it has only while something may read it.

use seine_model::{Event, Numbers, Packet, SKEW, Time, Tunnel, tcp};
use seine_protocols::{Finding, Readers, ReversedSearch, is_download};

use super::audience::Audience;
use super::connection::Reading;
use super::handshake::{Belonging, LATEST_TWIN};
use super::segment::{first_seq, is_copy};
use super::{Connection, Connections, Unopened, Wait};
use crate::Counts;
use crate::flow::{Flow, bit, is_within_skew, of};
use crate::key::{Ends, Side};
use crate::output::{Output, Proof};
use crate::timers::Purpose;

const HOARD_STEP_BYTES: u32 = 128;

impl Connections {
    /// Takes a SYN, a FIN or a RST with no data, if it needs no whole connection. Says whether it stands.
    /// `numbers` is asked for only where they matter.
    #[inline(always)]
    pub fn take_plainly(
        &mut self,
        flow: &mut Flow,
        (flags, from_client): (u8, bool),
        numbers: impl FnOnce() -> Option<Numbers>,
    ) -> Option<bool> {
        const BEGINNING: u16 =
            bit::BEGAN_WITH_SYN | bit::HAS_SEQ | bit::HAS_CONNECTION | bit::READ_OUT;
        if flags & tcp::SYN == 0 {
            (flags & (tcp::FIN | tcp::RST) != 0).then_some(())?;
            if !flow.has(bit::HAS_CONNECTION) {
                return (!flow.has_no_handshake()).then_some(true);
            }
            return Some(self.unopened_mut(flow)?.close(from_client, flags, &numbers()?));
        }
        let flags = flags & (tcp::ACK | tcp::FIN | tcp::RST);
        let (state, half) = (flow.state & BEGINNING, numbers()?);
        if (flags, from_client, state) == (0, true, bit::BEGAN_WITH_SYN) {
            (flow.reading, flow.state) = (half.seq, flow.state | bit::HAS_SEQ);
        } else {
            let is_answer = (flags, from_client) == (tcp::ACK, false)
                && state == bit::BEGAN_WITH_SYN | bit::HAS_SEQ
                && half.ack == flow.reading.wrapping_add(1);
            (is_answer && half.is_direct).then_some(())?;
            self.attach_unopened(flow, Unopened::answered_by(&half));
        }
        Some(true)
    }

    /// Takes a segment whose numbers are known. Says when to [`Self::give_up`], if it leaves bytes waiting.
    #[inline(always)]
    pub fn segment<'a>(
        &mut self,
        flow: &mut Flow,
        (sketch, complete): (&mut Packet<'a>, impl FnOnce(&mut Packet<'a>)),
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<Wait> {
        let is_syn = sketch.flags & tcp::SYN != 0;
        if sketch.len == 0 && !is_syn {
            self.acknowledgement(flow, sketch, sender, counts, output);
            return None;
        } else if !is_syn
            && self.get_mut(flow).is_some_and(|it| it.pass_over(output.config, sender, sketch))
        {
            return None;
        }
        complete(sketch);
        if !is_syn && self.begins_wait(flow, (sketch, false), sender, counts, output) {
            return Some(Wait::FOR_HANDSHAKE);
        }
        if is_of_no_use(flow, sketch, output) {
            return None;
        }
        if self.get(flow).is_some_and(|connection| connection.overtakers().is_some()) {
            return self.segment_behind_overtakers(flow, sketch, sender, counts, output);
        }
        self.read_segment(flow, sketch, sender, counts, output)
    }

    #[cold]
    fn segment_behind_overtakers(
        &mut self,
        flow: &mut Flow,
        packet: &mut Packet,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<Wait> {
        if packet.flags & tcp::SYN == 0 {
            (!self.puts_off(flow, (packet, false), sender, counts, output)).then_some(())?;
        } else {
            let connection = self.get_mut(flow)?;
            connection.take_roles(sender, packet);
            if !connection.is_overtaken(sender == connection.client, packet) {
                self.read_overtakers(flow, counts, output);
            }
        }
        self.read_segment(flow, packet, sender, counts, output)
    }

    /// Holds a segment, or else its close, if it is the first that may have overtaken its handshake.
    #[inline]
    fn begins_wait(
        &mut self,
        flow: &mut Flow,
        (packet, is_close): (&Packet, bool),
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> bool {
        let (now, limits) = (output.moment.time, &output.config.limits);
        let lacks_handshake = match self.get(flow) {
            Some(it) => {
                it.may_lack_handshake(sender == it.client, now) && it.overtakers().is_none()
            }
            None => {
                let has_syn = flow.has(bit::HAS_SEQ)
                    && flow.has(bit::BEGAN_WITH_SYN) == (sender == flow.client());
                is_within_skew(flow.serial, now)
                    && !has_syn
                    && !flow.has(bit::READ_OUT)
                    && !flow.has_failed()
            }
        };
        // A close that follows half a handshake has nothing to wait for, and that is how most tries end.
        let is_begun = lacks_handshake
            && !(is_close && flow.has(bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK))
            && packet.ack().is_some()
            && !packet.is_header_only
            && packet.len < limits.hole_bytes
            // Its flow must outlast the wait.
            && limits.linger.min(limits.tcp_idle) > SKEW;
        is_begun
            && self.get_or_attach(flow).is_some()
            && self.queue_up(flow, (packet, is_close), sender, counts, output) == Some(true)
    }

    fn queue_up(
        &mut self,
        flow: &mut Flow,
        segment: (&Packet, bool),
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<bool> {
        self.read(flow, sender, counts, output, |connection, from_client, reading| {
            connection.queue_up(from_client, segment, reading.config.limits.hole_bytes)
        })
    }

    /// Whether a segment, or else its close, must wait behind others that wait for their handshake.
    #[inline]
    fn puts_off(
        &mut self,
        flow: &mut Flow,
        (packet, is_close): (&Packet, bool),
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> bool {
        if self.get(flow).is_none_or(|connection| connection.overtakers().is_none()) {
            return false;
        }
        let is_put_off = self.queue_up(flow, (packet, is_close), sender, counts, output);
        if is_put_off == Some(false) {
            self.read_overtakers(flow, counts, output);
        }
        is_put_off == Some(true)
    }

    /// Takes the segments that wait for their handshake, as if they came now. Leaves their [`Self::later_waits`].
    #[cold]
    pub fn read_overtakers(&mut self, flow: &mut Flow, counts: &mut Counts, output: &mut Output) {
        let Some(connection) = self.get_mut(flow) else { return };
        let (client, had_any) = (connection.client, connection.overtakers().is_some());
        let segments = connection.take_overtakers();
        if had_any && connection.is_blank() {
            self.release(flow);
            flow.state &= !bit::HAS_CONNECTION;
        }
        for each in segments {
            let sender = if each.is_from_client() { client } else { !client };
            let mut packet = each.packet();
            let seq = packet.seq;
            let emit = &mut |event: &mut Event| {
                event.data.reply_numbers().into_iter().for_each(|(reply_seq, _)| *reply_seq = seq);
                (output.emit)(event);
            };
            let output = &mut Output { emit, ..*output };
            let wait = if each.is_close {
                self.read_close(flow, &packet, sender, counts, output).1
            } else if packet.len == 0 {
                self.acknowledgement(flow, &mut packet, sender, counts, output);
                None
            } else if is_of_no_use(flow, &packet, output) {
                None
            } else {
                self.read_segment(flow, &mut packet, sender, counts, output)
            };
            self.later_waits.extend(wait.map(|wait| (sender, wait)));
        }
        self.has_both_starts = false;
    }

    #[inline(never)]
    fn acknowledgement(
        &mut self,
        flow: &mut Flow,
        packet: &mut Packet,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) {
        if self.puts_off(flow, (packet, false), sender, counts, output) {
            return;
        }
        self.read(flow, sender, counts, output, |connection, from_client, reading| {
            if let Belonging::Renumbered(seq, header) =
                connection.attribute(from_client, packet, reading)
            {
                (packet.seq, packet.tcp_header) = (seq, header);
            }
            connection.bare_acknowledgement(from_client, packet, reading);
        });
    }

    #[inline(never)]
    fn read_segment(
        &mut self,
        flow: &mut Flow,
        packet: &mut Packet,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<Wait> {
        let mut earlier = Vec::new();
        if packet.flags & tcp::SYN != 0 {
            self.synchronise(flow, packet, sender, counts, output).filter(|&has_data| has_data)?;
        } else if self.get(flow).is_some_and(Connection::has_offers) {
            match self.read(flow, sender, counts, output, |it, up, reading| {
                it.attribute(up, packet, reading)
            })? {
                Belonging::Own => {}
                Belonging::Renumbered(seq, header) => {
                    (packet.seq, packet.tcp_header) = (seq, header)
                }
                Belonging::New(strays) => earlier = strays,
            }
        }
        let needs_deadline = self.is_monologue(flow, sender, output)
            && !self.get(flow).is_some_and(|it| it.audience.conversation.has_dialogue());
        if !self.get(flow).is_some_and(|connection| connection.is_open) {
            self.open(flow, output, packet, sender)?;
        }
        let connection = self.get_mut(flow)?;
        let from_client = sender == connection.client;
        if packet.padding_len() > 0 || connection.has_padding() {
            self.read(flow, sender, counts, output, |it, up, reading| {
                it.unpad(up, packet, reading)
            });
            if packet.len == 0 {
                if packet.flags & tcp::SYN == 0 && output.config.readers().may_read_segment(packet)
                {
                    self.acknowledgement(flow, packet, sender, counts, output);
                }
                return None;
            }
        }
        let connection = self.get_mut(flow)?;
        if !from_client {
            connection.identify(packet);
        }
        connection.note_route(output.config, from_client, packet);
        self.has_both_starts = connection.is_second_start(from_client, packet);
        let is_kept = |it: &Connection| it.awaits_copies && it.is_read_out();
        let was_kept = self.get(flow).is_some_and(is_kept);
        let wait = self.read_bringing(
            flow,
            (sender, true),
            counts,
            output,
            |connection, from_client, reading| {
                let replied_to = connection.next_seq(false);
                if !earlier.is_empty() {
                    connection.replay(earlier, reading);
                }
                let wait = connection.data(from_client, packet, reading);
                let wait = wait.or_else(|| connection.wait_for_successor(reading));
                let (limits, conversation) =
                    (&reading.config.limits, &connection.audience.conversation);
                // A server speaks in answer, so the client is there to acknowledge it at once.
                let delay = if from_client { limits.hole } else { limits.attempt };
                let has_deadline = needs_deadline && conversation.has_dialogue();
                let silence = connection
                    .next_seq(false)
                    .filter(|&seq| Some(seq) != replied_to && conversation.holds_back());
                wait.or(has_deadline.then_some(Wait { purpose: Purpose::Hole(packet.seq), delay }))
                    .or(silence
                        .map(|seq| Wait { purpose: Purpose::Silence(seq), delay: limits.tcp_idle }))
                    .or_else(|| connection.await_rest())
            },
        )?;
        // To count takes time, so that is done once in so many bytes.
        if packet.seq % HOARD_STEP_BYTES + packet.len >= HOARD_STEP_BYTES
            && self.is_server_unheard(flow, sender)
            && self.get(flow).is_some_and(Connection::has_large_readers)
        {
            self.later_waits.push((sender, Wait::for_server(packet.seq, &output.config.limits)));
        }
        let is_kept_from_now = !was_kept && self.get(flow).is_some_and(is_kept);
        wait.or(is_kept_from_now.then_some(Wait { purpose: Purpose::Copies, delay: LATEST_TWIN }))
    }

    pub fn await_no_copies(&mut self, flow: &mut Flow, counts: &mut Counts, output: &mut Output) {
        self.read(flow, Side::Low, counts, output, |it, _, _| {
            it.awaits_copies &= !it.is_read_out()
        });
    }

    /// Takes a SYN or a SYN-ACK, and says whether it has data to read.
    fn synchronise(
        &mut self,
        flow: &mut Flow,
        packet: &Packet,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<bool> {
        let from_client = sender == flow.client();
        let began_so = if from_client { bit::BEGAN_WITH_SYN } else { bit::BEGAN_WITH_SYN_ACK };
        if flow.has(bit::READ_OUT) {
            reuses_ports(flow, packet, sender).then_some(())?;
            let origin = packet.ack().filter(|_| flow.has(of(!sender, bit::SENT)));
            let connection = self.get_or_attach(flow)?;
            origin.into_iter().for_each(|origin| connection.announce(true, origin, None));
        } else if flow.has(began_so)
            && packet.len == 0
            && !flow.has(bit::HAS_CONNECTION)
            && (from_client || output.config.tunnel_of(packet) == Tunnel::NONE)
        {
            // A flood of lone SYNs or of backscatter needs no connections.
            if !flow.has(bit::HAS_SEQ) {
                (flow.reading, flow.state) = (packet.seq, flow.state | bit::HAS_SEQ);
            }
            ({ flow.reading } != packet.seq).then_some(())?;
        }
        self.get_or_attach(flow)?;
        self.read(flow, sender, counts, output, |connection, from_client, reading| {
            let is_answer = packet.flags & tcp::ACK != 0;
            if is_answer {
                connection.note_route_of_answer(reading.config, packet);
            }
            let has_data = connection.synchronise(from_client, packet, reading);
            if !from_client && packet.len == 0 && is_answer {
                connection.identify(packet);
            }
            if !has_data && connection.is_open {
                connection.catch_up(reading);
            }
            has_data
        })
    }

    /// Opens a flow's conversation at this segment, if anything would read it.
    fn open(
        &mut self,
        flow: &mut Flow,
        output: &Output,
        packet: &Packet,
        sender: Side,
    ) -> Option<()> {
        let readers = output.config.readers();
        let client = self.get(flow).map_or(flow.client(), |connection| connection.client);
        let (from_client, is_late) = (sender == client, flow.has(bit::READ_OUT));
        // See `bit::READ_OUT`.
        let is_port_done = is_late && !flow.has(bit::HAS_SEQ);
        let has_roles =
            flow.has(bit::BEGAN_WITH_SYN | bit::BEGAN_WITH_SYN_ACK | bit::HAS_CONNECTION);
        let is_known = || readers.knows(from_client, !is_late, packet.payload);
        let is_reversed =
            !has_roles && readers.knows(!from_client, !is_late, packet.payload) && !is_known();
        let client = if is_reversed { !client } else { client };
        let ends = output.key.endpoints(client);
        let port = if is_port_done { 0 } else { ends.server_port };
        // Either end can forge half a handshake in mid-stream.
        let may_be_reversed = !has_roles
            || packet.ack().is_some() && !self.get(flow).is_some_and(Connection::is_synchronised);
        let reversed = (may_be_reversed && !is_port_done)
            .then(|| ReversedSearch::new(readers, &ends))
            .flatten();
        let is_awaited = match self.get(flow) {
            Some(connection) => connection.next_seq(from_client).is_some(),
            None => {
                !is_late && flow.has(bit::HAS_SEQ) && from_client == flow.has(bit::BEGAN_WITH_SYN)
            }
        };
        if !is_awaited && !readers.has_port(port) && reversed.is_none() {
            let is_repeated =
                is_late && !from_client && flow.has(bit::HAS_SEQ) && is_copy(packet, flow.reading);
            (!is_repeated
                && (is_reversed
                    || is_known()
                    || readers.finds_login_within(from_client, packet.payload)))
            .then_some(())?;
        }
        let conversation = if is_late { readers.open(port).midway() } else { readers.open(port) };
        let connection = self.get_or_attach(flow)?;
        // Until the other end speaks, half a handshake may be all that a one-way tap shows of a real one.
        let unheard = (has_roles && !flow.has(of(!sender, bit::SENT))).then_some(!from_client);
        connection.audience = Audience::new(conversation, reversed, unheard);
        (connection.is_open, connection.client) = (true, client);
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
    ) -> Option<Wait> {
        let is_monologue = self.is_monologue(flow, sender, output);
        self.read(flow, sender, counts, output, |connection, from_client, reading| {
            if connection.accept_cut(from_client, seq, reading) {
                return Some(Wait::brief(seq, &reading.config.limits));
            }
            connection.give_up_on_successor(seq, reading);
            connection.give_up_on_stray(from_client, seq, reading);
            if !connection.give_up_on_unseen(from_client, seq, reading) {
                connection.give_up(from_client, seq, reading);
            }
            if is_monologue {
                connection.audience.conversation.drop_dialogues();
            }
            connection.rest_at_close(reading);
            connection.await_rest()
        })?
    }

    /// Takes the timer of [`Wait::for_server`], and gives the rest of the long wait.
    pub fn give_up_on_server(
        &mut self,
        flow: &mut Flow,
        seq: u32,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<Wait> {
        let is_unheard = self.is_server_unheard(flow, sender);
        self.read(flow, sender, counts, output, |connection, from_client, reading| {
            if connection.next_seq(!from_client).is_none() {
                connection.release_at(from_client, seq, reading);
            }
            if is_unheard && connection.has_large_readers() {
                connection.audience.conversation.drop_dialogues();
            }
            let [long, had] =
                [Wait::long, Wait::for_server].map(|it| it(seq, &reading.config.limits));
            Wait { delay: (long.delay - had.delay).max(reading.config.longest_burst()), ..long }
        })
    }

    /// Takes the timer that was set when the server was at `seq`.
    pub fn rest(
        &mut self,
        flow: &mut Flow,
        seq: u32,
        counts: &mut Counts,
        output: &mut Output,
    ) -> Option<Wait> {
        self.read(flow, Side::Low, counts, output, |it, _, reading| it.rest(seq, reading))?
    }

    /// Takes a FIN or a RST, after its data. Says whether its receiver may take it too, and when to [`Self::give_up`].
    #[inline(never)]
    pub fn close(
        &mut self,
        flow: &mut Flow,
        packet: &Packet,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> (bool, Option<Wait>) {
        if self.puts_off(flow, (packet, true), sender, counts, output) {
            return (true, None);
        } else if self.begins_wait(flow, (packet, true), sender, counts, output) {
            return (true, Some(Wait::FOR_HANDSHAKE));
        }
        self.read_close(flow, packet, sender, counts, output)
    }

    fn read_close(
        &mut self,
        flow: &mut Flow,
        packet: &Packet,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
    ) -> (bool, Option<Wait>) {
        let close = |it: &mut Connection, up, reading: &mut Reading| it.close(up, packet, reading);
        self.read(flow, sender, counts, output, close).unwrap_or((true, None))
    }

    /// A connection can end without a FIN or a RST. Its readers are told so if the server is still at `seq`.
    pub fn end_if_silent(
        &mut self,
        flow: &mut Flow,
        seq: u32,
        counts: &mut Counts,
        output: &mut Output,
    ) {
        if let Some(connection) = self.get(flow).filter(|it| it.next_seq(false) == Some(seq)) {
            self.read(flow, connection.client, counts, output, Connection::end);
        }
    }

    /// Passes the connection of a flow that has ended on to what takes its place, where only its
    /// numbers can tell whether that is another. Otherwise it goes with its flow.
    pub fn bequeath(&mut self, old: &Flow, new: &mut Flow, now: Time) {
        match self.hand_on(old, now) {
            true => new.state |= bit::HAS_CONNECTION,
            false => self.release(old),
        }
    }

    /// Tells such a connection that its flow begins again. Says whether it is one.
    pub fn hand_on(&mut self, old: &Flow, now: Time) -> bool {
        let heir =
            self.get_mut(old).filter(|it| it.is_established() || it.may_get_its_handshake(now));
        heir.map(|connection| connection.is_inherited = true).is_some()
    }

    /// Whether a closed flow's connection is kept once the flow is forgotten.
    pub fn outlasts(&self, flow: &Flow, readers: &Readers) -> bool {
        self.unopened(flow).is_some_and(|it| it.closed_ends() == 0)
            || self.get(flow).is_some_and(|connection| connection.may_go_on(readers))
    }

    /// Whether it has one, which an end has yet to close.
    #[inline]
    pub fn is_under_way(&self, flow: &Flow) -> bool {
        self.unopened(flow).is_some_and(|it| it.closed_ends() < 2)
            || self.get(flow).is_some_and(|connection| !connection.is_over())
    }

    /// Whether a flow has a reader that pairs its two directions.
    #[inline]
    pub fn has_dialogue(&self, flow: &Flow) -> bool {
        self.get(flow).is_some_and(|connection| connection.audience.conversation.has_dialogue())
    }

    /// Whether an earlier flow's timers are still meant for this one's connection.
    pub fn is_inherited(&self, flow: &Flow) -> bool {
        self.get(flow).is_some_and(|connection| connection.is_inherited)
    }

    /// See [`Flows::change_config`](crate::Flows::change_config).
    pub fn change_readers(&mut self, flow: &mut Flow, ends: Ends, readers: &Readers) {
        let was_packed = self.unpack(flow);
        // Until it is opened, a connection's port is 0.
        let has_none = self.unopened(flow).is_some() && !readers.has_patterns(0);
        if !has_none && self.get_mut(flow).is_some_and(|it| it.audience.drop_unwanted(readers)) {
            self.change(flow, |flow| has_port(flow, ends, readers), |_, _| {});
        }
        if was_packed {
            self.pack_if_lone(flow);
        }
    }

    /// Lets a flow's connection read. It is told whether `sender` is its client.
    #[inline]
    fn read<T>(
        &mut self,
        flow: &mut Flow,
        sender: Side,
        counts: &mut Counts,
        output: &mut Output,
        read: impl FnOnce(&mut Connection, bool, &mut Reading) -> T,
    ) -> Option<T> {
        self.read_bringing(flow, (sender, false), counts, output, read)
    }

    /// The same, of a segment that `has_data`.
    #[inline]
    fn read_bringing<T>(
        &mut self,
        flow: &mut Flow,
        (sender, has_data): (Side, bool),
        counts: &mut Counts,
        output: &mut Output,
        read: impl FnOnce(&mut Connection, bool, &mut Reading) -> T,
    ) -> Option<T> {
        let (config, key, mut context) = (output.config, output.key, self.context(flow, output));
        let has_port = |flow: &Flow| has_port(flow, key, config.readers());
        self.change(flow, has_port, |flow, connection| {
            let client = connection.client;
            let is_proven =
                connection.is_inherited && connection.is_mutual && connection.is_synchronised();
            let proof = match connection.is_two_way(has_data && sender == client) {
                false => Proof::Void,
                true if is_proven => Proof::Inherited,
                true => Proof::OfFlow,
            };
            context.is_one_way &= !connection.is_inherited;
            context.is_proven = connection.is_answered && connection.is_mutual;
            // A server that replies has had the client's acknowledgement.
            context.omits_segments = connection.is_established()
                && flow.has(of(client, bit::SENT))
                && config.readers().omits_segments(key.ports())
                && !connection.audience.is_searched(config.readers());
            context.is_client_on_tls_port = context.omits_segments && {
                let ends = key.endpoints(client);
                is_download([ends.client_port, ends.server_port])
            };
            let mark = connection.reply_mark();
            let mut has_found = false;
            let found = &mut |mut finding: Finding, is_reversed| {
                if let Some((_, reply_mark)) = finding.data.reply_numbers() {
                    *reply_mark = mark();
                }
                has_found |= output.event(
                    (flow, proof),
                    if is_reversed { !client } else { client },
                    finding.data,
                )
            };
            let outcome =
                read(connection, sender == client, &mut Reading { config, context, counts, found });
            // A lone segment that anybody can forge is worth no memory.
            connection.awaits_copies |= has_found
                && (!connection.is_read_out()
                    || connection.halves.iter().all(|half| half.next_seq().is_some())
                    || connection.halves.iter().any(|half| half.has_syn));
            outcome
        })
    }

    /// Whether nothing but its content suggests that a flow is a dialogue: no answer, handshake or port.
    /// Anyone can forge such flows, so their dialogues are dropped unless the other side turns up.
    fn is_monologue(&self, flow: &Flow, sender: Side, output: &Output) -> bool {
        !flow.has(of(!sender, bit::SENT) | bit::BEGAN_WITH_SYN_ACK)
            && !has_port(flow, output.key, output.config.readers())
            && !self.is_inherited(flow)
    }

    /// Whether the sender is a client whose server has not sent even an acknowledgement. Anyone can forge such a
    /// client's commands, and they take several times their size. So on any port, many do not wait for long.
    #[inline]
    fn is_server_unheard(&self, flow: &Flow, sender: Side) -> bool {
        !flow.has(of(!sender, bit::SENT))
            && self.get(flow).is_some_and(|it| it.client == sender && !it.is_established())
    }
}

/// Most segments belong to transfers that nothing reads.
#[inline(always)]
fn is_of_no_use(flow: &Flow, segment: &Packet, output: &Output) -> bool {
    let (readers, is_syn) = (output.config.readers(), segment.flags & tcp::SYN != 0);
    !flow.is_read() && !is_telling(readers, output.key.ports(), is_syn, segment.payload)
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

/// Whether half a handshake starts the next connection of a flow that is read no more. It takes the
/// server's half, unless no tap shows the server.
fn reuses_ports(flow: &Flow, packet: &Packet, sender: Side) -> bool {
    let has_say = match sender == flow.client() {
        true => packet.flags & tcp::ACK == 0 && !flow.has(of(!sender, bit::SENT)),
        false => packet.ack().is_some(),
    };
    has_say && first_seq(packet) != { flow.reading } && !is_copy(packet, flow.reading)
}

/// Whether a flow's ports give it readers. For a pattern, either may be the server's.
#[inline]
fn has_port(flow: &Flow, key: Ends, readers: &Readers) -> bool {
    let ends = key.endpoints(flow.client());
    readers.has_port(ends.server_port) || readers.has_patterns(ends.client_port)
}
