//! All that reads a connection's streams.

use seine_protocols::{Conversation, Finding, Readers, ReversedSearch};
use serde::{Deserialize, Serialize};

use super::connection::Reading;
use super::reassembly::Read;
use super::segment::{Header, overlap};

#[derive(Default, Serialize, Deserialize)]
pub struct Audience {
    pub conversation: Conversation,
    seldom: Option<Box<Seldom>>,
}

#[derive(Default, Serialize, Deserialize)]
struct Seldom {
    /// Without a handshake, the end that passes for the client may be the server.
    reversed: Option<ReversedSearch>,
    /// What that search finds waits until this end speaks: the client, or else the server.
    unheard: Option<bool>,
    gaps: [Option<Gap>; 2],
    /// The conversation without the data of the client's SYN, until it shows whether the server took that.
    spare: Option<Conversation>,
}

/// Spans a direction's gaps that its receiver has not acknowledged. The bytes beyond them may be
/// junk, sent to make the real ones look old.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Gap {
    pub seq: u32,
    pub len: u32,
}

impl Gap {
    pub fn holds(self, seq: u32) -> bool {
        seq.wrapping_sub(self.seq) < self.len
    }

    pub fn overlaps(self, header: &Header) -> bool {
        overlap((self.seq, self.len), (header.seq, header.len))
    }
}

impl Audience {
    pub fn new(
        conversation: Conversation,
        reversed: Option<ReversedSearch>,
        unheard: Option<bool>,
    ) -> Self {
        let seldom =
            reversed.is_some().then(|| Box::new(Seldom { reversed, unheard, ..Seldom::default() }));
        Self { conversation, seldom }
    }

    #[inline]
    pub fn spare(&self) -> Option<&Conversation> {
        self.seldom.as_ref()?.spare.as_ref()
    }

    pub fn set_spare(&mut self, spare: Option<Conversation>) {
        if spare.is_some() || self.seldom.is_some() {
            self.seldom.get_or_insert_default().spare = spare;
        }
    }

    pub fn has_any_dialogue(&self) -> bool {
        self.conversation.is_dialogue(true) || self.spare().is_some_and(Conversation::has_dialogue)
    }

    /// Says that all which the client has sent was dropped.
    pub fn restart_client(&mut self) {
        self.lose_place(true);
        if let Some(spare) = self.seldom.as_mut().and_then(|seldom| seldom.spare.take()) {
            self.conversation.take_readers_of(spare);
        }
    }

    #[inline]
    fn reversed(&mut self) -> Option<&mut ReversedSearch> {
        self.seldom.as_mut()?.reversed.as_mut()
    }

    #[inline]
    fn unheard(&self) -> Option<bool> {
        self.seldom.as_ref()?.unheard
    }

    /// Takes an acknowledgement that has come without a whole handshake.
    pub fn hear_in_mid_stream(
        &mut self,
        from_client: bool,
        Reading { config, found, .. }: &mut Reading,
    ) {
        if let Some(Seldom { reversed, unheard, .. }) = self.seldom.as_deref_mut()
            && unheard.take_if(|end| *end == from_client).is_some()
            && let Some(search) = reversed
        {
            search.repeat(config.readers(), &mut |finding| found(finding, true));
        }
    }

    #[inline]
    fn is_searched_in_reverse(&self) -> bool {
        self.seldom.as_ref().is_some_and(|seldom| seldom.reversed.is_some())
    }

    #[inline]
    pub fn is_searched(&self, readers: &Readers) -> bool {
        self.conversation.is_searched(readers) || self.is_searched_in_reverse()
    }

    /// How many of a direction's next bytes something reads. `u32::MAX` stands for all.
    #[inline]
    pub fn depth(&self, readers: &Readers, from_client: bool) -> u32 {
        match self.is_searched_in_reverse() {
            true => u32::MAX,
            false => {
                let spare = self.spare().filter(|_| !from_client);
                let of_spare = spare.map_or(0, |spare| spare.depth(readers, false));
                self.conversation.depth(readers, from_client).max(of_spare)
            }
        }
    }

    #[inline]
    pub fn gap(&self, from_client: bool) -> Option<Gap> {
        self.seldom.as_ref()?.gaps[usize::from(from_client)]
    }

    pub fn set_gap(&mut self, from_client: bool, gap: Option<Gap>) {
        if gap.is_some() || self.seldom.is_some() {
            self.seldom.get_or_insert_default().gaps[usize::from(from_client)] = gap;
        }
    }

    #[inline]
    pub fn read(&mut self, from_client: bool, read: Read, reading: &mut Reading) {
        let Reading { config, context, counts, found } = reading;
        let (readers, is_told) = (config.readers(), self.unheard().is_none());
        match (self.reversed(), &read) {
            (Some(search), Read::Data { bytes, .. }) => {
                search.data(readers, !from_client, bytes, &mut |finding| {
                    if is_told {
                        found(finding, true)
                    }
                });
            }
            (Some(search), Read::Cut(_) | Read::Hole { .. }) => search.gap(!from_client),
            _ => {}
        }
        if let Some(spare) = self.seldom.as_mut().and_then(|seldom| seldom.spare.as_mut()) {
            match read {
                _ if from_client => {}
                Read::Data { bytes, starts_segment: true } => {
                    spare.data(readers, false, bytes, *context, &mut |_| {})
                }
                Read::Data { bytes, .. } => {
                    spare.rest(readers, false, bytes, *context, &mut |_| {})
                }
                Read::Cut(len) | Read::Hole { len, .. } => spare.gap(false, len),
                Read::Urgent(_) => {}
            }
        }
        let found = &mut |finding: Finding| found(finding, false);
        match read {
            Read::Data { bytes, starts_segment: true } => {
                self.conversation.data(readers, from_client, bytes, *context, found)
            }
            Read::Data { bytes, .. } => {
                self.conversation.rest(readers, from_client, bytes, *context, found)
            }
            Read::Urgent(byte) => self.conversation.urgent_byte(readers, byte, *context, found),
            // It loses nothing that any reader would have had.
            Read::Cut(len) | Read::Hole { len, .. } if self.depth(readers, from_client) == 0 => {
                self.conversation.gap(from_client, len);
            }
            Read::Cut(len) => {
                counts.cut_bytes += u64::from(len);
                self.conversation.gap(from_client, len);
            }
            Read::Hole { seq, len } => {
                counts.holes += 1;
                counts.hole_bytes += u64::from(len);
                self.conversation.hole(readers, (from_client, len), *context, found);
                if from_client || self.is_searched(readers) {
                    let start = self.gap(from_client).map_or(seq, |gap| gap.seq);
                    let len = seq.wrapping_add(len).wrapping_sub(start);
                    self.set_gap(from_client, Some(Gap { seq: start, len }));
                }
            }
        }
    }

    /// Searches bytes that the receiver may have taken in the place of those that were read.
    pub fn search_aside(&mut self, from_client: bool, bytes: &[u8], reading: &mut Reading) {
        let (readers, found) = (reading.config.readers(), &mut reading.found);
        let emit = &mut |finding: Finding| found(finding, false);
        self.conversation.search_aside(readers, from_client, bytes, emit);
        let is_told = self.unheard().is_none();
        if let Some(search) = self.reversed() {
            search.aside(readers, !from_client, bytes, &mut |finding| {
                if is_told {
                    found(finding, true)
                }
            });
        }
    }

    /// Says that a direction goes on somewhere else.
    pub fn lose_place(&mut self, from_client: bool) {
        self.set_gap(from_client, None);
        self.conversation.lose_place(from_client);
        self.reversed().into_iter().for_each(|search| search.gap(!from_client));
    }

    pub fn end(&mut self, Reading { config, context, found, .. }: &mut Reading) {
        self.conversation.end(config.readers(), *context, &mut |finding| found(finding, false));
    }

    /// Drops what new readers have no use for, and says whether there was any.
    pub fn drop_unwanted(&mut self, readers: &Readers) -> bool {
        let mut seldom = self.seldom.as_mut();
        seldom.iter_mut().flat_map(|it| &mut it.spare).for_each(|it| _ = it.drop_unwanted(readers));
        let search = seldom.and_then(|it| it.reversed.take_if(|it| !it.is_wanted(readers)));
        self.conversation.drop_unwanted(readers) || search.is_some()
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        let reversed = self.seldom.as_ref().and_then(|seldom| seldom.reversed.as_ref());
        self.conversation.is_done()
            && self.spare().is_none()
            && reversed.is_none_or(|it| it.is_done() && self.unheard().is_none())
    }

    pub fn memory_bytes(&self) -> usize {
        let of_seldom = |seldom: &Seldom| {
            size_of::<Seldom>() + seldom.reversed.as_ref().map_or(0, ReversedSearch::heap_bytes)
        };
        self.conversation.memory_bytes() + self.seldom.as_deref().map_or(0, of_seldom)
    }
}
