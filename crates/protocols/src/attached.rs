//! One reader in one flow: how far it reads, and what becomes of the bytes that thinning has omitted.
//!
//! No omitted byte is guessed at. Either the reader is in content, which does not steer it, or it has *needed*
//! that byte, and its direction is *blind* from then on. A login that is at stake at that moment, or that meets a
//! blind reader later, is an anomaly. Thinning keeps every sign of a login in the bytes that it searches, so such
//! a login always shows. It does not search bulk, so there any needed byte of the client's may be a login.

use serde::{Deserialize, Serialize};

use crate::Context;
use crate::protocol::{Emit, Need, Outcome, Reads};
use crate::registry::Reader;
use crate::thinning::{Omitted, omitted_parts};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Attached {
    pub reader: Reader,
    /// How many more bytes it gets of the server and of the client. `u32::MAX` never runs out.
    pub left: [u32; 2],
}

impl Attached {
    /// For the whole of both directions.
    pub fn throughout(reader: Reader) -> Self {
        let service = reader.service();
        let left = |from_client| {
            if let Reads::Nothing = service.reads(from_client) { 0 } else { u32::MAX }
        };
        Self { reader, left: [false, true].map(left) }
    }

    pub fn is_over(&self) -> bool {
        let reader = self.reader.get();
        self.left == [0; 2] && !reader.holds_back() && reader.patience().is_none()
            || reader.is_done()
    }

    /// How many of the next `len` bytes it gets.
    #[inline]
    pub fn take(&mut self, from_client: bool, len: u32) -> u32 {
        let left = &mut self.left[usize::from(from_client)];
        let taken = len.min(*left);
        *left -= if *left == u32::MAX { 0 } else { taken };
        taken
    }

    /// Tells the reader if its depth has run out, since a later segment may start it again.
    pub fn leave_if_deep(&mut self, from_client: bool) {
        if self.left[usize::from(from_client)] == 0 {
            self.reader.get_mut().leave(from_client);
        }
    }

    pub fn rest(&mut self, is_whole: bool, emit: Emit) {
        let service = self.reader.service();
        if let Some(pairing) = self.reader.get_mut().pairing() {
            pairing.rest(is_whole, service, emit);
        }
    }

    pub fn data(&mut self, from_client: bool, bytes: &[u8], context: Context, emit: Emit) {
        if let taken @ 1.. = self.take(from_client, bytes.len() as u32) {
            let (service, reader) = (self.reader.service(), self.reader.get_mut());
            if let Some(pairing) = reader.pairing() {
                pairing.hear(from_client, context.now, service, emit);
                pairing.note_sent(if from_client { bytes.len() } else { 0 });
            }
            reader.data(from_client, &bytes[..taken as usize], context, emit);
            if !from_client && self.left[0] == 0 {
                reader.last_reply(emit);
                self.rest(false, emit);
            }
            self.leave_if_deep(from_client);
        }
    }

    /// Takes bytes that thinning may have omitted parts of.
    pub fn thinned(
        &mut self,
        from_client: bool,
        bytes: &[u8],
        context: Context,
        emit: Emit,
    ) -> Outcome {
        let (mut outcome, mut from) = (Outcome::Read, 0);
        let least = self.reader.service().least_omitted_bytes();
        for part in omitted_parts(bytes, least).map(Some).chain([None]) {
            let kept = &bytes[from..part.as_ref().map_or(bytes.len(), |it| it.range.start)];
            if context.is_blind || outcome == Outcome::Blind {
                outcome = outcome.max(self.blindly(from_client, kept, context, emit));
            } else {
                self.data(from_client, kept, context, emit);
            }
            if let Some(part) = part {
                from = part.range.end;
                outcome = outcome.max(self.omitted(from_client, part, context, emit));
            }
        }
        outcome
    }

    /// The worst that its omissions can mean. The protocols of lines share words, so one that knows only one
    /// direction may be mistaken. It surely is, if the flow `is_claimed` by one that knows both.
    #[inline]
    pub fn most_doubt(&self, is_claimed: bool) -> Outcome {
        match self.left.contains(&0) && self.reader.service().answers_lines() {
            false => Outcome::Suspect,
            true if is_claimed => Outcome::Read,
            true => Outcome::Blind,
        }
    }

    fn may_lose_success(&mut self) -> bool {
        self.reader.get_mut().pairing().is_some_and(|pairing| pairing.may_lose_success())
    }

    fn omitted(
        &mut self,
        from_client: bool,
        part: Omitted,
        context: Context,
        emit: Emit,
    ) -> Outcome {
        let had_stake = self.reader.get().has_stake(from_client) || self.may_lose_success();
        let len @ 1.. = self.take(from_client, part.range.len() as u32) else {
            return Outcome::Read;
        };
        let reader = self.reader.get_mut();
        let need = reader.need(from_client, len);
        // A gap would drop that try, though its verdict comes before the replies to these lines.
        let is_needed = if need == Need::Lines && part.may_hide_lines && !had_stake {
            reader.gap(from_client, len);
            true
        } else {
            reader.omitted(from_client, len, context, emit) | (need != Need::Nothing)
        };
        self.leave_if_deep(from_client);
        match (is_needed, had_stake) {
            (false, _) => Outcome::Read,
            (true, false) => Outcome::Blind,
            (true, true) => Outcome::Suspect,
        }
    }

    /// Takes kept bytes after it has needed omitted ones.
    #[cold]
    fn blindly(
        &mut self,
        from_client: bool,
        bytes: &[u8],
        context: Context,
        emit: Emit,
    ) -> Outcome {
        let service = self.reader.service();
        let read = &bytes[..bytes.len().min(self.left[usize::from(from_client)] as usize)];
        let (waited, had_stake) =
            (self.reader.get().unanswered(), self.reader.get().has_stake(true));
        self.data(from_client, bytes, context, emit);
        let is_doubtful = match service.answers_lines() {
            // Only their count pairs its commands with their replies.
            true => had_stake || self.reader.get().has_stake(true),
            false => {
                // A verdict that nothing waits for is of a request that the tap has lost, if none can have been omitted.
                !from_client
                    && (waited > 0 || context.is_blind_to_client || self.left[1] == 0)
                    && service.shows_verdict(read)
                    && self.reader.get().unanswered() >= waited
            }
        };
        if is_doubtful { Outcome::Suspect } else { Outcome::Read }
    }

    /// Takes a hole that may be bulk.
    pub fn unsearched(
        &mut self,
        from_client: bool,
        len: u32,
        context: Context,
        emit: Emit,
    ) -> Outcome {
        let (len, may_lose_success) = (self.take(from_client, len), self.may_lose_success());
        // These verdicts count without their requests, which may lie beyond the reader's depth.
        let may_lose_unasked = self.left[1] == 0
            && !self.reader.service().answers_lines()
            && self.reader.get_mut().pairing().is_some();
        let outcome = self.reader.get_mut().unsearched(from_client, len, context, emit);
        self.leave_if_deep(from_client);
        let is_at_stake = may_lose_success || may_lose_unasked;
        if outcome == Outcome::Blind && is_at_stake { Outcome::Suspect } else { outcome }
    }
}
