//! The state of one flow's readers.

use seine_model::{EventKind, Packet, Time};
use serde::{Deserialize, Serialize};

use crate::attached::Attached;
use crate::lines::is_blank;
use crate::patterns::Searches;
use crate::probe::PROBE_BYTES;
use crate::protocol::{Emit, Outcome, Reads, Segment};
use crate::registry::{Reader, Sides};
use crate::replaced::Replaced;
use crate::signature::limited;
use crate::thinning::{MIN_OMITTED_BYTES, omitted_parts};
use crate::waiting::Pairing;
use crate::{Context, Finding, Notes, Probe, Readers, Service};

/// A larger conversation is not copied to try a segment out.
const MAX_TRIED_BYTES: usize = 2048;

/// Reads both directions of one flow. It outlives a change of [`Readers`].
///
/// Every protocol that a direction may be is read at once, so that passing for one hides nothing
/// from another. Each array holds the server's direction, then the client's.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conversation {
    pub(crate) server_port: u16,
    pub(crate) progress: [Progress; 2],
    /// Whether its first bytes cannot be told, for want of a SYN.
    pub(crate) missed_start: [bool; 2],
    /// The first bytes of a stream, while some probe wants more.
    pub(crate) undecided: [Option<Box<Undecided>>; 2],
    pub(crate) readers: Vec<Attached>,
    pub(crate) searches: Option<Box<Searches>>,
    #[serde(skip)]
    pub(crate) omissions: u16,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Undecided(Vec<u8>);

/// How a direction stands. Earlier formats hold the first two as a `bool`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Progress {
    #[default]
    Silent,
    Started,
    /// A reader has needed omitted bytes of it, and no anomaly has said so yet.
    Blind,
    /// The tap has lost some of it, which may be why its readers are out of step.
    Lossy,
    LossyAndBlind,
}

impl Progress {
    fn started(is_blind: bool, is_lossy: bool) -> Self {
        [[Self::Started, Self::Blind], [Self::Lossy, Self::LossyAndBlind]][usize::from(is_lossy)]
            [usize::from(is_blind)]
    }

    fn is_blind(self) -> bool {
        matches!(self, Self::Blind | Self::LossyAndBlind)
    }

    fn is_lossy(self) -> bool {
        self >= Self::Lossy
    }

    pub fn has_started(self) -> bool {
        self > Self::Silent
    }
}

impl From<bool> for Progress {
    fn from(has_started: bool) -> Self {
        if has_started { Self::Started } else { Self::Silent }
    }
}

impl Conversation {
    /// Starts loading its list of readers or, once that has arrived, the first one's state.
    #[inline]
    pub fn prefetch(&self, has_list: bool) {
        match self.readers.first() {
            Some(first) if has_list => {
                let state = std::ptr::from_ref(first.reader.get()).cast::<u8>();
                (0..3).for_each(|line| seine_model::prefetch(state.wrapping_add(64 * line)));
            }
            first => first.into_iter().for_each(seine_model::prefetch_whole),
        }
    }

    pub(crate) fn new(server_port: u16, on_port: Sides, has_patterns: bool) -> Self {
        let mut readers = Vec::with_capacity(on_port.services().count());
        readers
            .extend(on_port.services().map(|service| Attached::throughout(Reader::new(service))));
        Self { server_port, readers, searches: has_patterns.then(Box::default), ..Self::default() }
    }

    /// For a flow whose first bytes have passed in both directions.
    pub fn midway(self) -> Self {
        Self { progress: [Progress::Started; 2], ..self }
    }

    pub fn without_searches(&self) -> Self {
        Self { searches: None, ..self.clone() }
    }

    /// It keeps its searches, since a pattern matches only once.
    pub fn take_readers_of(&mut self, other: Self) {
        *self = Self { searches: self.searches.take(), ..other };
    }

    /// Reads the next bytes of one direction, with which a segment starts.
    pub fn data(
        &mut self,
        readers: &Readers,
        from_client: bool,
        bytes: &[u8],
        context: Context,
        emit: &mut impl FnMut(Finding),
    ) {
        self.read(readers, from_client, (bytes, true), context, &mut readers.only_wanted(emit));
    }

    /// Reads the next bytes of one direction, from within a segment.
    pub fn rest(
        &mut self,
        readers: &Readers,
        from_client: bool,
        bytes: &[u8],
        context: Context,
        emit: &mut impl FnMut(Finding),
    ) {
        self.read(readers, from_client, (bytes, false), context, &mut readers.only_wanted(emit));
    }

    fn read(
        &mut self,
        readers: &Readers,
        from_client: bool,
        (bytes, starts_segment): (&[u8], bool),
        context: Context,
        emit: Emit,
    ) {
        if bytes.is_empty() {
            return;
        }
        let side = usize::from(from_client);
        let context = Context { wanted: readers.wanted(), ..context };
        let earlier = self.undecided[side].take();
        if earlier.is_some() || self.awaits_start(from_client) {
            let before = earlier.map(|earlier| earlier.0).unwrap_or_default();
            self.recognise_start(readers, from_client, (before, bytes), context, emit);
        }
        if starts_segment && !self.awaits_start(from_client) && self.skips(from_client) == 0 {
            let segment = Segment { bytes, from_client, is_start: !self.has_started(from_client) };
            for (service, answer) in readers.probe(self.claiming_port(readers), segment) {
                if let Probe::Yes(depth) = answer {
                    self.hand_over(service, from_client, depth, true);
                }
            }
        }
        if starts_segment && from_client && self.skips(true) == 0 {
            self.seek_login(readers, bytes);
        }
        let (port, mut outcome) = (self.server_port, Outcome::Read);
        let is_blind = self.progress.iter().any(|it| it.is_blind());
        // No browser goes to port 23, so a guesser there gains nothing by typing another protocol's command.
        let has_rivals = self.readers.len() > 1
            && port != 23
            && self.readers.iter().any(|it| {
                it.left[1] > 0
                    && it.reader.service() != Service::Telnet
                    && !it.reader.get().reads_sizes()
            });
        let is_blind_to_client = self.progress[1].is_blind();
        let (context, is_claimed) =
            (Context { is_blind, is_blind_to_client, has_rivals, ..context }, self.is_claimed());
        self.readers.retain_mut(|attached| {
            let service = attached.reader.service();
            if matches!(service.reads(from_client), Reads::All)
                && readers.thins()
                && attached.left[side] > 0
                && !attached.reader.get().reads_sizes()
                && (is_blind
                    || !readers.on_port(port).has(service)
                    || !from_client && service.serves_files())
            {
                let most = attached.most_doubt(is_claimed);
                outcome =
                    outcome.max(attached.thinned(from_client, bytes, context, emit).min(most));
            } else {
                attached.data(from_client, bytes, context, emit);
            }
            !attached.is_over()
        });

        if readers.has_patterns(self.server_port) {
            let searches = self.searches.get_or_insert_default();
            searches.align(readers.patterns(), port, self.progress.map(Progress::has_started));
            searches.data(readers.patterns(), self.server_port, from_client, bytes, emit);
        } else {
            self.searches = None;
        }
        self.omissions = self.omissions.saturating_add((outcome > Outcome::Read).into());
        self.note(from_client, outcome, context.is_proven, emit);
    }

    /// Its port's protocol has the first claim to the words that others share, until another has been recognised.
    #[inline]
    fn claiming_port(&self, readers: &Readers) -> u16 {
        let own = readers.on_port(self.server_port);
        let has_rival = self.readers.iter().any(|it| !own.has(it.reader.service()));
        if has_rival { 0 } else { self.server_port }
    }

    /// Whether some protocol is known by both directions.
    #[inline]
    fn is_claimed(&self) -> bool {
        self.readers.iter().any(|attached| !attached.left.contains(&0))
    }

    /// Notes that a direction has gone on. Only a client that `is_proven` may be accused.
    #[inline]
    fn note(&mut self, from_client: bool, outcome: Outcome, is_proven: bool, emit: Emit) {
        let own = &mut self.progress[usize::from(from_client)];
        *own = Progress::started(own.is_blind() || outcome > Outcome::Read, own.is_lossy());
        if outcome >= Outcome::Lost && is_proven {
            let is_lost = outcome == Outcome::Lost || self.progress.iter().any(|it| it.is_lossy());
            for progress in self.progress.iter_mut().filter(|it| it.is_blind()) {
                *progress = Progress::started(false, progress.is_lossy());
            }
            emit(if is_lost { Finding::lost_login() } else { Finding::hidden_login() });
        }
    }

    /// Gives Redis a client's segment that holds a login behind other bytes, unless the port's own protocol reads it whole.
    fn seek_login(&mut self, readers: &Readers, bytes: &[u8]) {
        let reads_all = |service: Service| matches!(service.reads(true), Reads::All);
        if !readers.on_port(self.server_port).services().any(reads_all)
            && readers.finds_login_within(true, bytes)
        {
            let is_midway = !self.awaits_start(true);
            if is_midway && let Attached { reader, left: [_, 0] } = self.attach(Service::Redis) {
                reader.get_mut().seek_login();
            }
            self.hand_over(Service::Redis, true, Probe::DIALOGUE_BYTES, is_midway);
        }
    }

    /// How often a reader has needed omitted bytes since the last call.
    #[inline]
    pub fn take_omissions(&mut self) -> u64 {
        std::mem::take(&mut self.omissions).into()
    }

    /// Probes the first bytes of a stream, however they are split. Some came `before` these.
    fn recognise_start(
        &mut self,
        readers: &Readers,
        from_client: bool,
        (mut before, bytes): (Vec<u8>, &[u8]),
        context: Context,
        emit: Emit,
    ) {
        // Padding is probed as one blank. Were it given to all that allow it, each line would be dear.
        let padding = padding(&before, bytes);
        let (mut start, mut len) = ([0; PROBE_BYTES], 0);
        for (place, &byte) in start.iter_mut().zip(before.iter().chain(bytes).skip(padding)) {
            (*place, len) = (byte, len + 1);
        }
        let has_filler = || omitted_parts(&start[..len], MIN_OMITTED_BYTES).next().is_some();
        if !before.is_empty() && readers.thins() && has_filler() {
            self.progress[usize::from(from_client)] = Progress::Blind;
        }
        let is_at_limit = len == PROBE_BYTES || padding + len >= Probe::DIALOGUE_BYTES as usize;
        let segment = Segment { bytes: &start[..len], from_client, is_start: true };
        let is_unread = self.readers.iter().all(|each| each.left[usize::from(from_client)] == 0);
        let (mut wants_more, at_limit) = (false, if is_unread { Probe::YES } else { Probe::No });
        for (service, answer) in readers.probe(self.claiming_port(readers), segment) {
            let answer = if answer == Probe::More && is_at_limit {
                limited(service, from_client, at_limit)
            } else {
                answer
            };
            let side = usize::from(from_client);
            let is_read = |each: &Attached| each.reader.service() == service && each.left[side] > 0;
            match answer {
                _ if self.readers.iter().any(is_read) => {}
                Probe::Yes(depth) if padding + len >= depth as usize && padding > 0 => {}
                Probe::Yes(depth) => self.hand_over(service, from_client, depth, false).data(
                    from_client,
                    &before,
                    context,
                    emit,
                ),
                _ => wants_more |= answer == Probe::More,
            }
        }
        if wants_more {
            before.extend(bytes);
            self.undecided[usize::from(from_client)] = Some(Box::new(Undecided(before)));
        }
    }

    /// Gives a protocol at least the next `depth` bytes of a direction.
    fn hand_over(
        &mut self,
        service: Service,
        from_client: bool,
        depth: u32,
        is_midway: bool,
    ) -> &mut Attached {
        let has_started = self.has_started(from_client);
        let attached = self.attach(service);
        let left = &mut attached.left[usize::from(from_client)];
        if std::mem::replace(left, depth.max(*left)) == 0 && is_midway {
            let reader = attached.reader.get_mut();
            if from_client {
                reader.pairing().into_iter().for_each(Pairing::miss_start);
            } else if has_started || !reader.reads_sizes() {
                reader.missed_greeting();
                if has_started {
                    reader.missed_replies();
                }
            }
        }
        attached
    }

    /// Whether the first bytes after a direction's SYN are still to come.
    #[inline]
    pub fn awaits_start(&self, from_client: bool) -> bool {
        !self.has_started(from_client) && !self.missed_start[usize::from(from_client)]
    }

    /// How many of a direction's next bytes something reads. `u32::MAX` stands for all.
    #[inline]
    pub fn depth(&self, readers: &Readers, from_client: bool) -> u32 {
        let side = usize::from(from_client);
        if self.undecided[side].is_some() || readers.has_patterns(self.server_port) {
            return u32::MAX;
        }
        self.readers.iter().map(|attached| attached.left[side]).max().unwrap_or(0)
    }

    /// Whether a protocol would take up a direction at a segment that starts so.
    pub fn would_recognise(&self, readers: &Readers, from_client: bool, bytes: &[u8]) -> bool {
        readers.knows(from_client, !self.has_started(from_client), bytes)
            || readers.finds_login_within(from_client, bytes)
    }

    /// Whether a direction has a reader that pairs it with the other, so that their order matters.
    pub fn is_dialogue(&self, from_client: bool) -> bool {
        let reads = |each: &&Attached| each.left[usize::from(from_client)] > 0;
        self.readers.iter().filter(reads).any(|each| each.reader.service().is_dialogue())
    }

    /// Whether HTTP reads the client's direction.
    pub fn reads_requests(&self) -> bool {
        self.readers.iter().any(|each| each.left[1] > 0 && each.reader.service() == Service::Http)
    }

    /// Whether some credentials wait for their verdict, in a reader that hears the server.
    pub fn has_try(&self) -> bool {
        self.readers.iter().any(|each| each.left[0] > 0 && each.reader.get().has_try())
    }

    /// Whether it needs to be [ended](Self::end) if the server says no more.
    pub fn holds_back(&self) -> bool {
        self.readers.iter().any(|each| each.reader.get().holds_back())
    }

    /// After how long a silence of the server it needs to be [settled](Self::settle).
    pub fn patience(&self) -> Option<Time> {
        self.readers.iter().filter_map(|each| each.reader.get().patience()).max()
    }

    /// The same of a direction with a hole, which may hold the first bytes that would show it.
    pub fn may_be_dialogue(&self, from_client: bool) -> bool {
        let is_open =
            self.awaits_start(from_client) || self.undecided[usize::from(from_client)].is_some();
        self.is_dialogue(from_client) || is_open && self.has_dialogue()
    }

    /// Whether a segment that has overtaken its direction's start looks like part of a dialogue.
    pub fn foretells_dialogue(&self, readers: &Readers, from_client: bool, bytes: &[u8]) -> bool {
        let mut answers =
            readers.probe(self.server_port, Segment { bytes, from_client, is_start: true });
        self.awaits_start(from_client)
            && answers.any(|(service, answer)| service.is_dialogue() && answer > Probe::More)
    }

    /// Whether any of a direction has been read or passed over.
    pub fn has_started(&self, from_client: bool) -> bool {
        self.progress[usize::from(from_client)].has_started()
    }

    pub fn has_dialogue(&self) -> bool {
        self.readers.iter().any(|each| each.reader.service().is_dialogue())
    }

    /// Drops what new [`Readers`] have no use for, and says whether there was any.
    pub fn drop_unwanted(&mut self, readers: &Readers) -> bool {
        let had = self.readers.len();
        self.readers.retain(|each| readers.has_service(each.reader.service()));
        let searches = self.searches.take_if(|_| !readers.has_patterns(self.server_port));
        let has_dropped = searches.is_some() || self.readers.len() < had;
        // With nothing left, its streams go too, and so do the segments that wait in them.
        if has_dropped && self.is_done() {
            self.missed_start = [true; 2];
        }
        has_dropped
    }

    pub fn drop_dialogues(&mut self) {
        self.readers.retain(|each| !each.reader.service().is_dialogue());
    }

    /// Gives a direction to the dialogues that know its next segment, though that is not read yet.
    /// Says whether there are any.
    pub fn expect(&mut self, readers: &Readers, from_client: bool, bytes: &[u8]) -> bool {
        let side = usize::from(from_client);
        if self.undecided[side].is_some() || self.skips(from_client) > 0 {
            return false;
        }
        let (is_midway, mut is_known) = (!self.awaits_start(from_client), false);
        let segment = Segment { bytes, from_client, is_start: !self.has_started(from_client) };
        for (service, answer) in readers.probe(self.claiming_port(readers), segment) {
            if let (Probe::Yes(depth), true) = (answer, service.is_dialogue()) {
                self.hand_over(service, from_client, depth, is_midway);
                is_known = true;
            }
        }
        self.missed_start[side] |= is_known;
        is_known
    }

    /// Whether some dialogue needs more than the sizes of segments, or may yet.
    pub fn needs_bytes(&self, from_client: bool) -> bool {
        self.awaits_start(from_client)
            || self.readers.iter().any(|each| !each.reader.get().reads_sizes())
    }

    /// Whether some reader finds credentials in the client's bytes, and does not merely infer them.
    pub fn reads_credentials(&self) -> bool {
        let reads_all = |each: &Attached| matches!(each.reader.service().reads(true), Reads::All);
        self.reads_requests() || self.readers.iter().any(reads_all)
    }

    /// Whether a client's segment, read by itself, would ask one of its readers for a verdict.
    pub fn holds_try(&self, bytes: &[u8]) -> bool {
        self.readers.iter().filter(|each| each.left[1] as usize >= bytes.len()).any(|each| {
            let mut reader = Reader::new(each.reader.service());
            reader.get_mut().data(true, bytes, Context::default(), &mut |_| {});
            reader.get().has_try()
        })
    }

    /// Whether the server could have made sense of `len` zeros of the client's in the place of the first of
    /// these bytes, so that to read the bytes may hide something. They may not be the readers' next.
    pub fn could_take_zeros(
        &self,
        readers: &Readers,
        len: usize,
        bytes: &[u8],
        are_next: bool,
    ) -> bool {
        let (replaced, rest) = bytes.split_at(len.min(bytes.len()));
        let zeroed = [&vec![0; len], rest].concat();
        let own = || {
            let reading = self.readers.iter().filter(|each| each.left[1] > 0);
            reading.map(|each| &each.reader).filter(|it| !it.get().reads_sizes())
        };
        let (is_start, is_unclaimed) = (self.awaits_start(true), own().count() == 0);
        let is_claimed = |(service, answer)| match answer {
            Probe::More => is_start && is_unclaimed,
            _ => is_start || own().any(|it| it.service() == service),
        };
        let start = Segment { bytes: &zeroed, from_client: true, is_start: true };
        let starts_message =
            len < size_of::<u32>() && readers.probe(self.server_port, start).any(is_claimed);
        // Bytes that are still to come may be any.
        let all_replaced = [replaced, &vec![u8::MAX; len - replaced.len()]].concat();
        let mut steers = own().filter_map(|it| it.get().could_take_zeros(Replaced(&all_replaced)));
        let is_inside = steers.any(|it| it || !are_next)
            || self.undecided[1].is_some() && is_unclaimed
            || is_start && !are_next;
        // The server would answer one line where its reader has several. Redis counts those of an array.
        let is_array = bytes.starts_with(b"*") && own().any(|it| it.service() == Service::Redis);
        let adds_line = !is_array
            && own().any(|it| it.service().answers_lines())
            && replaced[..replaced.len().min(bytes.len().saturating_sub(1))].contains(&b'\n');
        starts_message
            || is_inside
            || adds_line
            || self.holds_try(&zeroed) && !self.holds_try(bytes)
    }

    /// The client's first bytes so far, while they have shown no protocol and none reads them.
    pub fn unclaimed_start(&self) -> Option<&[u8]> {
        let is_own = |each: &Attached| each.left[1] > 0 && !each.reader.get().reads_sizes();
        let so_far = self.undecided[1].as_ref().map(|it| &it.0[..]);
        so_far
            .or(self.awaits_start(true).then_some(&[]))
            .filter(|_| !self.readers.iter().any(is_own))
    }

    /// Whether the server's next bytes would refuse a login. It says no if they are dear to try out.
    pub fn would_refuse(&self, readers: &Readers, bytes: &[u8], context: Context) -> bool {
        let mut refuses = false;
        if self.memory_bytes() <= MAX_TRIED_BYTES {
            self.clone().data(readers, false, bytes, context, &mut |finding| {
                refuses |= finding.data.kind() == EventKind::LoginFailed;
            });
        }
        refuses
    }

    pub fn is_searched(&self, readers: &Readers) -> bool {
        readers.has_patterns(self.server_port)
    }

    fn attach(&mut self, service: Service) -> &mut Attached {
        let known = self.readers.iter().position(|each| each.reader.service() == service);
        let index = known.unwrap_or_else(|| {
            self.readers.reserve_exact(1);
            self.readers.push(Attached { reader: Reader::new(service), left: [0; 2] });
            self.readers.len() - 1
        });
        &mut self.readers[index]
    }

    /// Reads a datagram for a protocol that relates it to others.
    pub(crate) fn datagram(
        &mut self,
        service: Service,
        forward: bool,
        payload: &[u8],
        context: Context,
        notes: Notes,
        emit: Emit,
    ) -> bool {
        let reader = self.attach(service).reader.get_mut();
        let is_answer = reader.datagram(forward, payload, context, notes, emit);
        self.readers.retain(|attached| !attached.reader.get().is_done());
        is_answer
    }

    /// Passes over `len` bytes that were not captured.
    pub fn gap(&mut self, from_client: bool, len: u32) {
        self.pass(from_client, len, &mut |_| {}, |attached, _| {
            let taken = attached.take(from_client, len);
            attached.reader.get_mut().gap(from_client, taken);
            attached.leave_if_deep(from_client);
            Outcome::Read
        });
        let own = &mut self.progress[usize::from(from_client)];
        if len > 0 {
            *own = Progress::started(own.is_blind(), true);
        }
    }

    /// Passes over `len` bytes that never came. Where ports [omit segments](Context::omits_segments), they may be bulk.
    pub fn hole(
        &mut self,
        readers: &Readers,
        (from_client, len): (bool, u32),
        context: Context,
        emit: &mut impl FnMut(Finding),
    ) {
        let emit = &mut readers.only_wanted(emit);
        // Once both ends have started TLS, the protocols that they only resembled have nothing to miss.
        let follows_session =
            |it: &Attached| it.reader.get().reads_sizes() && !it.left.contains(&0);
        if !context.omits_segments || self.readers.iter().any(follows_session) {
            return self.gap(from_client, len);
        }
        // The rest of a start would have shown its protocol.
        let is_undecided = self.undecided[usize::from(from_client)].is_some();
        let is_suspect = match from_client {
            true => is_undecided && context.is_client_on_tls_port,
            false => is_undecided && self.readers.iter().any(|it| it.reader.get().has_try()),
        };
        if is_suspect {
            self.note(from_client, Outcome::Suspect, true, emit);
        }
        self.pass(from_client, len, emit, |attached, emit| {
            attached.unsearched(from_client, len, context, emit)
        });
    }

    /// Says that the client has sent some bytes which nothing read, and which may be bulk.
    pub fn skip_bulk(&mut self, readers: &Readers, emit: &mut impl FnMut(Finding)) {
        if self.readers.iter().any(|it| it.reader.get().takes_login_anywhere()) {
            self.note(false, Outcome::Suspect, true, &mut readers.only_wanted(emit));
        }
    }

    /// Has each reader of a direction `pass` over some bytes.
    fn pass(
        &mut self,
        from_client: bool,
        len: u32,
        emit: Emit,
        pass: impl Fn(&mut Attached, Emit) -> Outcome,
    ) {
        if len == 0 {
            return;
        }
        let (is_first_reply, is_claimed) =
            (!from_client && self.awaits_start(false), self.is_claimed());
        let mut outcome = Outcome::Read;
        self.readers.retain_mut(|attached| {
            if attached.left[usize::from(from_client)] > 0 {
                let most = attached.most_doubt(is_claimed);
                outcome = outcome.max(pass(attached, emit).min(most));
            } else if is_first_reply {
                // It would have had that, and must not take a later reply for it.
                attached.reader.get_mut().gap(from_client, len);
            }
            !attached.is_over()
        });
        if let Some(searches) = &mut self.searches {
            searches.gap(from_client);
        }
        self.undecided[usize::from(from_client)] = None;
        self.note(from_client, outcome, true, emit);
    }

    /// Says that a stream starts without its SYN, so perhaps in mid-session. Turns can be counted from either half
    /// of a handshake.
    pub fn miss_start(&mut self, from_client: bool, has_other_syn: bool) {
        self.stop_awaiting_start(from_client);
        let readers = self.readers.iter_mut().map(|attached| attached.reader.get_mut());
        for reader in readers.filter(|reader| !(has_other_syn && reader.reads_sizes())) {
            reader.missed_start(from_client);
            reader.pairing().into_iter().for_each(Pairing::miss_start);
        }
    }

    /// From now on, a direction is recognised only by one segment.
    pub fn stop_awaiting_start(&mut self, from_client: bool) {
        self.missed_start[usize::from(from_client)] = true;
    }

    /// Says that a direction's next segment is the first to acknowledge some bytes that were not read.
    pub fn acknowledge_unread(&mut self, from_client: bool) {
        let pairings = self.readers.iter_mut().filter_map(|each| each.reader.get_mut().pairing());
        pairings.for_each(|pairing| pairing.acknowledge_unread(from_client));
    }

    /// Says that the commands which wait may have been answered before they were read.
    pub fn drop_commands(&mut self) {
        self.readers.iter_mut().for_each(|attached| attached.reader.get_mut().drop_commands());
    }

    /// Says that some of the commands which wait may never have reached the server.
    pub fn doubt_commands(&mut self) {
        for reader in self.readers.iter_mut().map(|attached| attached.reader.get_mut()) {
            if reader.pairing().is_some_and(|pairing| pairing.awaits_reply()) {
                reader.drop_commands();
            }
        }
    }

    /// Says that what a direction's readers have had lately was junk.
    pub fn lose_place(&mut self, from_client: bool) {
        let reads = |each: &&mut Attached| each.left[usize::from(from_client)] > 0;
        for attached in self.readers.iter_mut().filter(reads) {
            attached.reader.get_mut().gap(from_client, u32::MAX);
        }
        self.searches.iter_mut().for_each(|searches| searches.gap(from_client));
    }

    /// Takes a client's urgent byte, which most servers never see. It counts against every reader's depth.
    pub fn urgent_byte(
        &mut self,
        readers: &Readers,
        byte: u8,
        context: Context,
        emit: &mut impl FnMut(Finding),
    ) {
        for attached in &mut self.readers {
            if attached.reader.service().has_urgent_bytes_in_line() {
                attached.data(true, &[byte], context, &mut readers.only_wanted(emit));
            } else if attached.take(true, 1) > 0 {
                attached.leave_if_deep(true);
            }
        }
    }

    /// Says that a direction goes on beyond the depth of all its readers.
    pub fn leave(&mut self, from_client: bool) {
        for attached in &mut self.readers {
            if std::mem::take(&mut attached.left[usize::from(from_client)]) > 0 {
                attached.leave_if_deep(from_client);
            }
        }
    }

    /// Settles what readers held back. Call it at every FIN and RST, after that segment's data.
    /// Reading can go on afterwards, so a forged one hides nothing.
    pub fn end(&mut self, readers: &Readers, context: Context, emit: &mut impl FnMut(Finding)) {
        let emit = &mut readers.only_wanted(emit);
        self.readers.retain_mut(|attached| {
            attached.reader.get_mut().end(context, emit);
            !attached.reader.get().is_done()
        });
    }

    /// Says that a direction has been read to its close.
    pub fn close(&mut self, readers: &Readers, from_client: bool, emit: &mut impl FnMut(Finding)) {
        if let Some(searches) = &mut self.searches {
            let started = self.progress.map(Progress::has_started);
            searches.align(readers.patterns(), self.server_port, started);
            searches.close(readers.patterns(), self.server_port, from_client, emit);
        }
    }

    /// Says that no more replies are coming for now. With `is_whole`, the last of them was read, and so was
    /// every command before it.
    pub fn settle(&mut self, readers: &Readers, is_whole: bool, emit: &mut impl FnMut(Finding)) {
        let emit = &mut readers.only_wanted(emit);
        for attached in &mut self.readers {
            attached.reader.get_mut().rest(emit);
            attached.rest(is_whole, emit);
        }
    }

    /// Takes the next segment of one direction unseen, if it lies inside a body that nothing
    /// searches. Most bytes of the flows that are read do.
    #[inline]
    pub fn pass_over(&mut self, readers: &Readers, from_client: bool, segment: &Packet) -> bool {
        let passes = self.searches.is_none()
            && !readers.has_patterns(self.server_port)
            && self.skips(from_client) >= segment.len.into();
        if passes {
            self.readers[0].reader.get_mut().skip(from_client, segment.len, segment.stamp.time);
        }
        passes
    }

    /// How many of this direction's next bytes are known to be a body, which is neither read nor
    /// probed.
    #[inline]
    pub fn skips(&self, from_client: bool) -> u64 {
        let side = usize::from(from_client);
        match &self.readers[..] {
            [only] if only.left[side] == u32::MAX && self.undecided[side].is_none() => {
                only.reader.get().skips(from_client)
            }
            _ => 0,
        }
    }

    /// Whether nothing more can be found, so that the streams need no more reassembly.
    pub fn is_done(&self) -> bool {
        self.readers.is_empty()
            && self.undecided.iter().all(Option::is_none)
            && self.searches.as_ref().is_none_or(|searches| searches.is_done())
    }

    /// The memory that it holds beyond its own size.
    pub fn memory_bytes(&self) -> usize {
        let of_reader = |Attached { reader, .. }: &Attached| {
            size_of::<Attached>() + size_of_val(reader.get()) + reader.get().heap_bytes()
        };
        let undecided = self.undecided.iter().flatten();
        self.readers.iter().map(of_reader).sum::<usize>()
            + undecided.map(|each| size_of::<Undecided>() + each.0.len()).sum::<usize>()
            + self.searches.as_ref().map_or(0, |all| size_of::<Searches>() + all.heap_bytes())
    }
}

/// How many of a stream's first bytes no probe is shown: all but the last of a run of blanks that would
/// fill its view. Those `before` these were undecided, so only their last can be anything else.
fn padding(before: &[u8], bytes: &[u8]) -> usize {
    let known = before.len().saturating_sub(PROBE_BYTES);
    let rest = before[known..].iter().chain(bytes);
    let blanks = known + rest.take_while(|&&byte| is_blank(byte)).count();
    if blanks >= PROBE_BYTES { blanks - 1 } else { 0 }
}
