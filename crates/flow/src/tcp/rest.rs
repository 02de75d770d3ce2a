//! Tells readers when the server has no more replies to give, which proves the successes that they hold.

use seine_protocols::Finding;

use super::connection::{Connection, Reading, Wait};
use super::half::Close;
use super::segment::{Header, distance};
use crate::timers::Purpose;

impl Connection {
    /// The timer that its readers need, unless one is set.
    pub(super) fn await_rest(&mut self) -> Option<Wait> {
        let delay = self.audience.conversation.patience().filter(|_| !self.awaits_rest)?;
        let purpose = Purpose::Rest(self.next_seq(false)?);
        self.awaits_rest = true;
        Some(Wait { purpose, delay })
    }

    pub(super) fn rest(&mut self, seq: u32, reading: &mut Reading) -> Option<Wait> {
        self.awaits_rest = false;
        if self.next_seq(false) != Some(seq) {
            return self.await_rest();
        }
        // Bytes that wait have a timer of their own, which sets this one again.
        if self.shown_to(false) == Some(seq) {
            self.settle(reading);
        }
        None
    }

    pub(super) fn rest_at_close(&mut self, reading: &mut Reading) {
        if self.has_ended_replies() && self.shown_to(false) == self.next_seq(false) {
            self.settle(reading);
        }
    }

    /// A server still answers a client that has only finished.
    fn has_ended_replies(&self) -> bool {
        self.half(false).close > Close::Ignored || self.half(true).close == Close::Reset
    }

    fn has_read_all(&self) -> bool {
        (self.has_shown_all || !self.has_ended_replies())
            && self.held.is_empty()
            && !self.has_hole(false)
            && !self.answered_to().is_some_and(|ack| self.is_unread(true, ack))
    }

    #[inline]
    pub(super) fn note_unread(&mut self, header: &Header) {
        if self.acknowledges_unread(header) {
            self.audience.conversation.acknowledge_unread(header.from_client);
        }
    }

    /// A reply must be the first to do so.
    #[inline]
    pub(super) fn acknowledges_unread(&self, header: &Header) -> bool {
        header.ack.is_some_and(|ack| self.is_unread(!header.from_client, ack))
            && (header.from_client || header.ack != self.answered_to())
    }

    /// Whether more than a FIN lies between what was read of a direction and `ack`.
    #[inline]
    fn is_unread(&self, from_client: bool, ack: u32) -> bool {
        self.next_seq(from_client).is_some_and(|read| distance(read, ack) > 1)
    }

    fn settle(&mut self, Reading { config, context, found, .. }: &mut Reading) {
        let is_whole = self.has_read_all();
        let conversation = &mut self.audience.conversation;
        conversation.settle(config.readers(), is_whole, &mut |finding| found(finding, false));
        if !is_whole && context.omits_segments && conversation.has_try() {
            conversation.drop_commands();
            found(Finding::hidden_login(), false);
        }
    }
}
