//! Which FINs and RSTs end a connection.

use seine_model::{Checksum, Packet, tcp};
use seine_protocols::Readers;
use serde::{Deserialize, Serialize};

use super::anomaly::Anomaly;
use super::connection::{Connection, Reading, Wait};
use super::doubt::Credit;
use super::half::Close;
use super::segment::{NEAR_BYTES, distance, first_seq};

/// Bytes of which only the numbers of a close have told. A slower tap may have them.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Unseen {
    /// Where each direction's end.
    ends: [Option<u32>; 2],
    /// The number of the timer that gives them up.
    timer: u32,
}

impl Unseen {
    pub fn end(self, from_client: bool) -> Option<u32> {
        self.ends[usize::from(from_client)]
    }
}

/// Where a close says that each direction ends.
fn ends_of(from_client: bool, close: &Packet) -> [Option<u32>; 2] {
    let mut ends = [close.ack(); 2];
    ends[usize::from(from_client)] = Some(first_seq(close).wrapping_add(close.len));
    ends
}

impl Connection {
    /// Takes a FIN or a RST, after its data, and says whether its receiver may, and what to wait for. Its sender is then not
    /// waited for. A hole still is, since a slower tap may fill it, unless half a handshake may have
    /// forged it.
    pub(super) fn close(
        &mut self,
        from_client: bool,
        packet: &Packet,
        reading: &mut Reading,
    ) -> (bool, Option<Wait>) {
        if self.has_padding() {
            self.read_padding_shown_by(from_client, packet, reading);
        }
        let is_taken = self.may_be_taken(reading.config.readers(), from_client, packet);
        let close = Close::of(is_taken, packet.flags);
        let half = self.half_mut(from_client);
        half.close = half.close.max(close);
        if close == Close::Reset
            && !packet.is_header_only
            && self.is_open
            && self.shown_to(from_client) == Some(packet.seq)
        {
            self.oddities().reset_at[usize::from(from_client)] = Some(packet.seq);
        }
        if close == Close::Finished && !from_client {
            let end = first_seq(packet).wrapping_add(packet.len);
            self.has_shown_all = self.shown_to(false) == Some(end);
        }
        let mut wait = None;
        if close > Close::Ignored {
            wait = self.note_unseen(from_client, packet, reading);
            if self.unseen().is_none() {
                self.pass_last_bulk(ends_of(from_client, packet), reading);
            }
            self.end(from_client, reading);
            let is_read =
                self.next_seq(from_client) == Some(first_seq(packet).wrapping_add(packet.len));
            let ends_peer = close == Close::Reset || self.is_over();
            for (side, is_at_end) in [(from_client, is_read), (!from_client, ends_peer)] {
                if is_at_end && self.next_seq(side) == self.shown_to(side) {
                    let readers = reading.config.readers();
                    self.audience
                        .conversation
                        .close(readers, side, &mut |it| (reading.found)(it, false));
                }
            }
        }
        (close > Close::Ignored, wait)
    }

    fn note_unseen(
        &mut self,
        from_client: bool,
        close: &Packet,
        reading: &Reading,
    ) -> Option<Wait> {
        let ack = close.ack();
        (!close.is_header_only
            && (self.is_established() || ack.is_some())
            && self.audience.conversation.has_dialogue())
        .then_some(())?;
        let ends = ends_of(from_client, close);
        self.falls_short_of(ends, reading.config.readers()).then_some(())?;
        let timer = self.unseen().map(|earlier| earlier.timer);
        self.oddities().unseen = Some(Unseen { ends, timer: timer.unwrap_or(close.seq) });
        timer.is_none().then(|| Wait::brief(close.seq, &reading.config.limits))
    }

    #[inline]
    pub(super) fn unseen(&self) -> Option<Unseen> {
        self.oddities.as_ref()?.unseen
    }

    pub(super) fn awaits_unseen(&self, readers: &Readers) -> bool {
        self.unseen().is_some_and(|unseen| self.falls_short_of(unseen.ends, readers))
    }

    /// A FIN takes one number.
    fn falls_short_of(&self, ends: [Option<u32>; 2], readers: &Readers) -> bool {
        [false, true].into_iter().zip(ends).any(|(side, end)| {
            let missing =
                self.shown_to(side).zip(end).map_or(0, |(shown, end)| distance(shown, end));
            let is_unheard = self.next_seq(side).is_none()
                && self.half(!side).has_syn
                && !self.half(side).is_silent;
            (2..=NEAR_BYTES).contains(&missing) && self.is_awaited(readers, side)
                || is_unheard && end.is_some()
        })
    }

    /// Says whether the timer was for that.
    pub(super) fn give_up_on_unseen(
        &mut self,
        from_client: bool,
        seq: u32,
        reading: &mut Reading,
    ) -> bool {
        let due = self.oddities.as_mut().and_then(|odd| odd.unseen.take_if(|it| it.timer == seq));
        let Some(Unseen { ends, .. }) = due else { return false };
        self.pass_last_bulk(ends, reading);
        self.end(from_client, reading);
        true
    }

    fn pass_last_bulk(&mut self, ends: [Option<u32>; 2], reading: &mut Reading) {
        if let [Some(server), Some(client)] = ends
            && self.may_lack_bulk(reading)
        {
            // What lies beyond the close is junk, or else the close is.
            self.flush_before([Some(server), Some(client)], reading);
            [true, false]
                .into_iter()
                .for_each(|side| self.pass_bulk([server, client], side, reading));
        }
    }

    /// Tells its readers that an end has said its last. They can read on, so a forged close hides nothing.
    pub(super) fn end(&mut self, from_client: bool, reading: &mut Reading) {
        let [server, client] = self.halves.each_ref().map(|half| half.has_syn);
        let lacks_bytes = self.has_hole(false)
            || self.has_hole(true)
            || self.awaits_unseen(reading.config.readers());
        if server != client && !self.may_get_its_handshake(reading.context.now) && !self.is_mutual
            || !lacks_bytes
        {
            self.stop_waiting(!from_client, |_| true, reading);
            self.half_mut(from_client).is_silent = true;
        }
        self.is_ending = true;
        self.catch_up(reading);
    }

    /// Whether nothing shows that a close is damaged or outside the window.
    fn may_be_taken(&self, readers: &Readers, from_client: bool, packet: &Packet) -> bool {
        if packet.is_header_only || !self.is_established() {
            return true;
        }
        let is_damaged = packet.checksum() == Checksum::Wrong
            && Credit::of_reply(Checksum::Wrong).falls_short_of(self.trusted)
            && self.is_mutual
            && !self.was_flawed;
        let (seq, peer) = (first_seq(packet).wrapping_add(packet.len), self.half(!from_client));
        // A RST takes its number from the acknowledgement that it answers, which may be an old one.
        let behind = if packet.flags & tcp::RST != 0 { NEAR_BYTES } else { 0 };
        let is_within = |from| (-behind..=peer.window_bytes()).contains(&distance(from, seq));
        let place = self.next_seq(from_client).filter(|_| self.is_followed(readers, from_client));
        !is_damaged && (place.is_none_or(is_within) || peer.ack().is_some_and(is_within))
    }

    /// Takes the peer's acknowledgement of a direction.
    pub(super) fn judge_reset(&mut self, from_client: bool, ack: u32, reading: &mut Reading) {
        let shown = self.shown_to(from_client).unwrap_or(ack);
        let is_passed = |at: &mut u32| {
            (1..=NEAR_BYTES).contains(&distance(*at, ack)) && distance(*at, shown) > 0
        };
        if self.oddities().reset_at[usize::from(from_client)].take_if(is_passed).is_some() {
            self.half_mut(from_client).close = Close::Ignored;
            if self.is_synchronised() && self.is_mutual {
                reading.accuse(from_client, Anomaly::IgnoredReset);
            }
        }
    }

    /// Whether both ends are known to go by its numbers.
    pub(super) fn is_established(&self) -> bool {
        self.is_answered || self.is_mutual
    }

    /// Whether both ends have closed it.
    pub fn is_over(&self) -> bool {
        self.halves.iter().all(|half| half.close > Close::Ignored)
    }

    /// Whether a forged close could hide anything, so that it is worth keeping. A scan ends before any data.
    pub(super) fn may_go_on(&self, readers: &Readers) -> bool {
        self.is_established()
            && !self.is_over()
            && (self.halves.iter().all(|half| half.close <= Close::Ignored)
                || self.audience.is_searched(readers)
                || self.audience.conversation.has_dialogue())
    }
}
