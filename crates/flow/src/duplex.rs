//! A flow's two streams, where each of them starts, and their readers.

use seine_model::{Packet, tcp};
use seine_protocols::{Context, Conversation, Finding, Readers};
use serde::{Deserialize, Serialize};

use crate::stream::{Payload, Read, Stream};
use crate::{Config, Counts};

/// How far behind its stream a segment is taken for a copy of an earlier one.
const COPY_WINDOW_BYTES: i64 = 1 << 16;

/// What is known of where a stream starts. A number is that of the byte after its SYN.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    #[default]
    Unknown,
    /// It has had a SYN and no data.
    Announced(#[serde(with = "postcard::fixint::le")] u32),
    /// Its data followed its SYN.
    AtSyn,
    /// It had data before any SYN, or was taken up again at a segment that a probe knew.
    AtData,
    /// Its first data lay wholly before a SYN that no handshake had confirmed.
    BeforeSyn(#[serde(with = "postcard::fixint::le")] u32),
}

/// One direction of a connection.
#[derive(Default, Serialize, Deserialize)]
pub struct Half {
    pub start: Start,
    pub stream: Stream,
}

/// Each array holds the server's direction, then the client's.
#[derive(Default, Serialize, Deserialize)]
pub struct Duplex {
    pub directions: [Half; 2],
    /// Which of them have sent a SYN or a SYN-ACK.
    pub synchronised: [bool; 2],
    pub conversation: Conversation,
    /// Spans the client's gaps that the server has not acknowledged. The bytes beyond them may be
    /// junk, sent to make the real ones look old.
    pub gap: Option<Gap>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Gap {
    pub seq: u32,
    pub len: u32,
}

impl Gap {
    pub fn holds(self, seq: u32) -> bool {
        seq.wrapping_sub(self.seq) < self.len
    }
}

/// What reading a stream needs beside its flow.
pub struct Reading<'a> {
    pub config: &'a Config,
    pub context: Context,
    pub counts: &'a mut Counts,
    pub found: &'a mut dyn FnMut(Finding),
}

/// The sequence number of a segment's first byte of data.
#[inline]
pub fn first_seq(packet: &Packet) -> u32 {
    packet.seq.wrapping_add((packet.flags & tcp::SYN != 0).into())
}

impl Reading<'_> {
    #[inline]
    fn read(
        &mut self,
        (conversation, gap): (&mut Conversation, &mut Option<Gap>),
        from_client: bool,
        read: Read,
    ) {
        let Self { config, context, counts, found } = self;
        let readers = config.readers();
        match read {
            Read::Data { bytes, starts_segment: true } => {
                conversation.data(readers, from_client, bytes, *context, found)
            }
            Read::Data { bytes, .. } => {
                conversation.rest(readers, from_client, bytes, *context, found)
            }
            Read::Urgent(byte) => conversation.urgent_byte(readers, byte, *context, found),
            // It loses nothing that any reader would have had.
            Read::Cut(len) | Read::Hole { len, .. }
                if conversation.depth(readers, from_client) == 0 =>
            {
                conversation.gap(from_client, len);
            }
            Read::Cut(len) => {
                counts.cut_bytes += u64::from(len);
                conversation.gap(from_client, len);
            }
            Read::Hole { seq, len } => {
                counts.holes += 1;
                counts.hole_bytes += u64::from(len);
                conversation.gap(from_client, len);
                if from_client {
                    let start = gap.map_or(seq, |gap| gap.seq);
                    *gap = Some(Gap { seq: start, len: seq.wrapping_add(len).wrapping_sub(start) });
                }
            }
        }
    }
}

impl Duplex {
    /// Notes a SYN or a SYN-ACK, and says whether it starts its stream. One that comes after
    /// another, or after data has been read, cannot move the stream.
    pub fn synchronise(&mut self, from_client: bool, seq: u32) -> bool {
        let first_seq = seq.wrapping_add(1);
        let is_overtaken =
            !std::mem::replace(&mut self.synchronised[usize::from(from_client)], true)
                && !self.conversation.has_started(from_client);
        let direction = &mut self.directions[usize::from(from_client)];
        if direction.start == Start::Unknown {
            direction.start = Start::Announced(first_seq);
        } else if is_overtaken
            && direction.start == Start::AtData
            && !direction.stream.has_hole()
            && (-COPY_WINDOW_BYTES..0).contains(&direction.stream.ahead(first_seq))
        {
            // A faster tap has brought later data, which is still held.
            *direction = Half { start: Start::AtSyn, stream: Stream::starting_at(first_seq) };
        }
        direction.start == Start::Announced(first_seq)
    }

    #[inline]
    pub fn stream(&self, from_client: bool) -> &Stream {
        &self.directions[usize::from(from_client)].stream
    }

    /// The sequence number of the next byte to read, if that is known.
    #[inline]
    pub fn next_seq(&self, from_client: bool) -> Option<u32> {
        let Half { start, stream } = &self.directions[usize::from(from_client)];
        match *start {
            Start::Unknown => None,
            Start::Announced(first_seq) => Some(first_seq),
            _ => Some(stream.next_seq()),
        }
    }

    /// Whether a direction's first bytes are still to come, for the probes to see.
    fn awaits_start(&self, from_client: bool) -> bool {
        self.directions[usize::from(from_client)].start != Start::Unknown
            && self.conversation.awaits_start(from_client)
    }

    /// Whether a direction's next segment is certain to be shipped.
    #[inline]
    pub fn is_followed(&self, readers: &Readers, from_client: bool) -> bool {
        self.conversation.depth(readers, from_client) > 0 || self.awaits_start(from_client)
    }

    /// Whether every tap ships the client's segments. One that junk alone has made a dialogue looks
    /// like a mere transfer to the others.
    pub fn has_all_copies(&self, readers: &Readers) -> bool {
        let Self { conversation, directions: [_, client], .. } = self;
        conversation.is_searched(readers)
            || conversation.is_dialogue(true)
                && (client.start == Start::AtSyn || conversation.is_dialogue(false))
    }

    /// Whether a segment joins its stream. Ingress need not ship any other, unless a probe knows it.
    #[inline]
    fn follows(&self, readers: &Readers, from_client: bool, packet: &Packet) -> bool {
        let next_seq = self.next_seq(from_client).unwrap_or(first_seq(packet));
        let ahead = i64::from(first_seq(packet).wrapping_sub(next_seq) as i32);
        ahead.max(0) < self.conversation.depth(readers, from_client).into()
            || self.awaits_start(from_client)
    }

    /// Whether a segment that it does not follow takes its direction up.
    fn is_woken_by(&self, readers: &Readers, from_client: bool, packet: &Packet) -> bool {
        // A client may follow junk with the real bytes. A server only repeats itself.
        let next_seq = self.next_seq(from_client).filter(|_| !from_client);
        !next_seq.is_some_and(|next_seq| is_copy(packet, next_seq))
            && self.conversation.would_recognise(readers, from_client, packet.payload)
    }

    /// Whether a segment would start its stream anew.
    pub fn is_out_of_reach(&self, readers: &Readers, from_client: bool, packet: &Packet) -> bool {
        !self.follows(readers, from_client, packet)
            && self.is_woken_by(readers, from_client, packet)
    }

    /// Takes a segment with data, and without SYN, by its length alone, if its bytes cannot matter.
    #[inline]
    pub fn pass_over(&mut self, config: &Config, from_client: bool, packet: &Packet) -> bool {
        let Half { start, stream } = &mut self.directions[usize::from(from_client)];
        matches!(start, Start::AtSyn | Start::AtData)
            && packet.payload.len() >= packet.len as usize
            && stream.pass_over(packet.seq, packet.len, || {
                self.conversation.pass_over(config.readers(), from_client, packet.len)
            })
    }

    /// Says whether a segment with data belongs in its stream, which may start with it.
    #[inline]
    pub fn admit(&mut self, from_client: bool, packet: &Packet, reading: &mut Reading) -> bool {
        let (readers, seq) = (reading.config.readers(), first_seq(packet));
        let mut follows = self.follows(readers, from_client, packet);
        if !follows {
            if !self.is_woken_by(readers, from_client, packet) {
                return false;
            }
            // What waits behind a hole would go with the old stream, and may lead up to this segment.
            let Self { directions, conversation, gap, .. } = self;
            let stream = &mut directions[usize::from(from_client)].stream;
            stream
                .read_before(seq, &mut |read| reading.read((conversation, gap), from_client, read));
            follows = self.follows(readers, from_client, packet);
        }
        let Self { directions, synchronised, conversation, gap } = self;
        let Half { start, stream } = &mut directions[usize::from(from_client)];
        let confirmed = *synchronised == [true; 2];
        match *start {
            Start::Unknown => {
                (*start, *stream) = (Start::AtData, Stream::starting_at(seq));
                conversation.miss_start(from_client);
            }
            _ if !follows => {
                (*start, *stream) = (Start::AtData, Stream::starting_at(seq));
                conversation.leave(from_client);
            }
            Start::Announced(first_seq) => {
                *stream = Stream::starting_at(first_seq);
                let ahead = stream.ahead(seq);
                if ahead + i64::from(packet.len) > 0 {
                    *start = Start::AtSyn;
                } else if !confirmed && ahead < -1 {
                    // Anyone can forge a SYN. Trusting it would make the rest of a session that
                    // goes on look like old data. The byte just before it is a keep-alive's.
                    (*start, *stream) = (Start::BeforeSyn(first_seq), Stream::starting_at(seq));
                    conversation.miss_start(from_client);
                    reading.counts.false_starts +=
                        u64::from(conversation.depth(readers, from_client) > 0);
                }
            }
            // The SYN was real after all, and that data a leftover of an earlier connection.
            Start::BeforeSyn(first_seq) if confirmed && stream.ahead(first_seq) > 0 => {
                conversation.gap(from_client, stream.ahead(first_seq) as u32);
                (*start, *stream) = (Start::AtSyn, Stream::starting_at(first_seq));
            }
            // Ingress need not ship what is long past.
            Start::AtSyn | Start::AtData | Start::BeforeSyn(_) => {
                return stream.ahead(seq) + i64::from(packet.len) > -COPY_WINDOW_BYTES
                    || from_client && gap.is_some_and(|gap| gap.holds(seq));
            }
        }
        gap.take_if(|_| from_client);
        true
    }

    /// Reads a segment that it has admitted. Gives a place to [`Self::give_up`] at, if that leaves
    /// bytes waiting.
    #[inline]
    pub fn segment(
        &mut self,
        (from_client, seq): (bool, u32),
        payload: Payload,
        reading: &mut Reading,
    ) -> Option<u32> {
        let Self { directions, conversation, gap, .. } = self;
        let hole_bytes = reading.config.limits.hole_bytes;
        directions[usize::from(from_client)].stream.segment(seq, payload, hole_bytes, &mut |read| {
            reading.read((conversation, gap), from_client, read)
        })
    }

    pub fn give_up(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        let Self { directions, conversation, gap, .. } = self;
        let stream = &mut directions[usize::from(from_client)].stream;
        stream.give_up(seq, &mut |read| reading.read((conversation, gap), from_client, read));
    }

    pub fn skip_to(&mut self, from_client: bool, seq: u32, reading: &mut Reading) {
        let Self { directions, conversation, gap, .. } = self;
        let stream = &mut directions[usize::from(from_client)].stream;
        stream.skip_to(seq, &mut |read| reading.read((conversation, gap), from_client, read));
    }

    /// Takes the client's stream back to `seq`. Its readers lose their place.
    pub fn go_back(&mut self, seq: u32) {
        (self.directions[1].stream, self.gap) = (Stream::starting_at(seq), None);
        self.conversation.lose_place(true);
    }

    #[inline]
    pub fn is_done(&self) -> bool {
        self.conversation.is_done() && !self.awaits_start(false) && !self.awaits_start(true)
    }

    /// The memory of the bytes that wait behind holes.
    #[inline]
    pub fn buffered_bytes(&self) -> usize {
        self.directions.iter().map(|each| each.stream.memory_bytes()).sum()
    }

    pub fn is_sound(&self) -> bool {
        self.directions.iter().all(|direction| direction.stream.is_sound())
    }
}

/// Whether a segment starts shortly before the byte that its stream had got to.
pub fn is_copy(packet: &Packet, next_seq: u32) -> bool {
    (1..=COPY_WINDOW_BYTES).contains(&next_seq.wrapping_sub(first_seq(packet)).into())
}
