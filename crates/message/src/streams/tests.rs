//! Every order of what three streams can do to one ledger, with every message lost, late or repeated.
//!
//! The wire has a frame in each slot of time, and each stream has captured some of the slots.

use std::collections::{BTreeSet, HashSet};

use bytes::Bytes;

use super::*;
use crate::ledger::{Batch, Ledger, Standing, Verdict};
use crate::tap::TapBatch;
use crate::wire::pack;

const SESSION: u64 = 1;
const SLOTS: Time = 3;
const STREAMS: [CaptureId; 3] = [0, 1, 2];

/// A bit for each slot, for each stream.
type Captures = [u8; 3];

/// A batch that takes the mark from `from` to `until`, with the frame of its last slot.
#[derive(Clone, Copy)]
struct Offer {
    turn: Turn,
    number: u64,
    from: Time,
    until: Time,
}

#[derive(Clone)]
struct World {
    captures: Captures,
    ledger: Ledger,
    /// The mark before each batch, and after the last. A stream may act on any that it once saw.
    marks: Vec<Time>,
    /// The same for the count of closed streams, as of each stream's last wish to join.
    asked_to_join: [Option<u64>; 3],
    /// Those that have closed, and not asked to join since.
    gone: BTreeSet<CaptureId>,
    has_given_up: bool,
}

impl World {
    fn new(captures: Captures) -> Self {
        let mut ledger = Ledger::default();
        ledger.open(SESSION, 0, SESSION);
        let (asked_to_join, gone, has_given_up) = Default::default();
        Self { captures, ledger, marks: vec![0], asked_to_join, gone, has_given_up }
    }

    fn streams(&self) -> &Streams {
        &self.ledger.progress.streams
    }

    fn mark(&self) -> Time {
        self.ledger.progress.observed()
    }

    fn held(&self, id: CaptureId, from: Time) -> impl Iterator<Item = Time> {
        (from..SLOTS).filter(move |slot| self.captures[id as usize] >> slot & 1 == 1)
    }

    fn lack(&self, id: CaptureId, mark: Time) -> Word {
        Word::Lack { until: self.held(id, mark).next().unwrap_or(SLOTS) }
    }

    fn leave(&self, id: CaptureId) -> Word {
        Word::Leave { holds_until: self.held(id, 0).last().map_or(0, |slot| slot + 1) }
    }

    /// All that a stream sends, with no wait for answers, after a look at so many batches.
    fn turn(&self, stream: CaptureId, batches: usize) -> Vec<Offer> {
        let (first_batch, mut mark) = (batches as u64, self.marks[batches]);
        let turn = Turn { stream, number: first_batch, first_batch };
        let offer = |(number, slot)| Offer {
            turn,
            number,
            from: std::mem::replace(&mut mark, slot + 1),
            until: slot + 1,
        };
        (first_batch..).zip(self.held(stream, self.marks[batches])).map(offer).collect()
    }

    fn say(&mut self, id: CaptureId, word: Word) {
        let was_open = self.streams().open.contains_key(&id);
        self.ledger.hear(SESSION, id, word);
        let (is_open, open) = (self.streams().open.contains_key(&id), &self.streams().open);
        assert!(!(is_open && self.gone.contains(&id)), "a late word revives a stream");
        if was_open && !is_open {
            let is_done = match word {
                Word::LeaveTo(heir) => open.get(&heir).is_some_and(|it| it.ends_at.is_none()),
                _ => self.held(id, self.mark()).next().is_none(),
            };
            assert!(is_done, "a stream closes with frames, and no heir");
        }
    }

    fn offer(&mut self, Offer { turn, number, from, until }: Offer) {
        let (before, mark) = (self.streams().clone(), self.mark());
        let tap = TapBatch { mark: TapMark { until, ..TapMark::default() }, ..TapBatch::default() };
        let batch =
            Batch { session: SESSION, number, promised: until, tap: Some(tap), ..Batch::default() };
        let terms = Terms { turn, gap: (from + 1 < until).then_some(Gap::until(until - 1)) };
        match self.ledger.screen_offer(terms, &batch, &Bytes::new()).unwrap() {
            Some(Verdict::Accepted) => {
                assert_eq!(before.turn, Some(turn), "a loser is told that it won");
                assert_eq!(self.marks[number as usize..][..2], [from, until]);
            }
            Some(_) => {}
            None => {
                assert_eq!(from, mark, "a frame is doubled, or lost unlisted");
                let passes = |id: &CaptureId| self.held(*id, from).any(|slot| slot < until - 1);
                assert!(!before.open.keys().any(passes), "an open stream's frame is passed");
                self.ledger.record(batch, 0);
                self.ledger.note_turn(terms);
                self.marks.push(until);
                let closed = before.open.keys().filter(|id| !self.streams().open.contains_key(id));
                assert_eq!(closed.flat_map(|id| self.held(*id, until)).count(), 0);
            }
        }
    }

    fn after(&self, step: impl FnOnce(&mut Self)) -> Self {
        let mut next = self.clone();
        step(&mut next);
        let closed = self.streams().open.keys().filter(|id| !next.streams().open.contains_key(id));
        next.gone.extend(Vec::from_iter(closed));
        let has_ended = next.ledger.progress.standing == Standing::Ended;
        assert_eq!(has_ended, next.streams().open.is_empty() && next.streams().closed > 0);
        next
    }

    fn successors(&self) -> Vec<Self> {
        let mut next = Vec::new();
        for id in STREAMS {
            let join = |closed| Word::Join { seat: Seat::default(), lacks_until: 0, closed };
            let lacks = self.marks.iter().map(|mark| self.lack(id, *mark));
            let words = (lacks.chain(STREAMS.map(Word::LeaveTo)).chain([self.leave(id)]))
                .chain(self.asked_to_join[id as usize].map(join));
            next.extend(words.map(|word| self.after(|it| it.say(id, word))));
            let offers = (0..self.marks.len()).flat_map(|batches| self.turn(id, batches));
            next.extend(offers.map(|offer| self.after(|it| it.offer(offer))));
            let ask = |it: &mut Self| {
                it.asked_to_join[id as usize] = Some(it.streams().closed);
                it.gone.remove(&id);
            };
            match self.streams().open.get(&id) {
                None if !self.gone.contains(&id) => next.push(self.after(ask)),
                // One stream is given up, and may return.
                Some(&Stream { serial, .. }) if !self.has_given_up => {
                    let mut without = self.after(|it| it.ledger.give_up(SESSION, serial));
                    without.has_given_up = true;
                    next.extend([without.after(ask), without]);
                }
                _ => {}
            }
        }
        next
    }

    /// With every open stream heard from here on, the journal gets each of their frames.
    fn assert_drains(mut self) {
        let open = Vec::from_iter(self.streams().open.keys().copied());
        let held = BTreeSet::from_iter(open.iter().flat_map(|id| self.held(*id, self.mark())));
        for &id in open.iter().cycle().take(2 * SLOTS as usize * open.len()) {
            self.say(id, self.lack(id, self.mark()));
            self.turn(id, self.marks.len() - 1).into_iter().for_each(|offer| self.offer(offer));
        }
        assert!(held.iter().all(|slot| self.marks.contains(&(slot + 1))), "all streams wait");
    }

    /// Leaves out what no decision reads.
    fn key(&self) -> Bytes {
        let Streams { open, turn, closed, .. } = self.streams();
        let open = open.iter().map(|(id, it)| (id, it.holds_from(self.mark()), it.ends_at));
        let may_join = self.asked_to_join.map(|asked| asked == Some(*closed));
        let open = Vec::from_iter(open);
        pack(&(open, turn, *closed > 0, &self.marks, may_join, &self.gone, self.has_given_up))
    }
}

#[test]
fn three_streams_never_double_a_frame_pass_one_that_is_held_or_wait_for_each_other() {
    let mut states = 0;
    let all = || 0..1u8 << SLOTS;
    let triples = all().flat_map(|a| all().flat_map(move |b| all().map(move |c| [a, b, c])));
    for captures in triples.filter(|captures| captures.is_sorted()) {
        let (mut seen, mut unvisited) = (HashSet::new(), vec![World::new(captures)]);
        while let Some(world) = unvisited.pop() {
            unvisited.extend(world.successors().into_iter().filter(|next| seen.insert(next.key())));
            world.assert_drains();
        }
        states += seen.len();
    }
    println!("{states} states");
    assert!(states > 100_000, "only {states} states were reached");
}

fn join(ledger: &mut Ledger, id: CaptureId, port: u64) {
    let seat = Seat { port: Some(port), ..Seat::default() };
    let closed = ledger.progress.streams.closed;
    ledger.hear(ledger.progress.session, id, Word::Join { seat, lacks_until: 0, closed });
}

#[test]
fn a_link_that_was_down_needs_no_word_from_another_capture_of_it() {
    let mut ledger = World::new([0; 3]).ledger;
    let gaps = [Gap::until(9), Gap { until: 9, dead_port: Some(7) }];
    let may_pass = [(1, 7), (2, 8)].map(|(id, port)| {
        join(&mut ledger, id, port);
        gaps.map(|gap| ledger.progress.streams.may_pass(0, gap, 1))
    });
    assert_eq!(may_pass, [[false, true], [false, false]]);
}

#[test]
fn an_earlier_releases_writer_is_a_stream_once_unless_it_ended_the_source() {
    for (close, first) in [(None, 2), (Some(crate::ledger::Close::End), 1)] {
        let mut ledger = World::new([0; 3]).ledger;
        let mark = TapMark { capture: 5, until: 1, ..TapMark::default() };
        let tap = Some(TapBatch { mark, ..TapBatch::default() });
        ledger.record(Batch { tap, close, ..Batch::default() }, 0);
        ledger.open(SESSION + 1, 0, SESSION);
        join(&mut ledger, 0, 0);
        assert_eq!(ledger.progress.streams.open.len(), first);
        ledger.hear(SESSION + 1, 5, Word::Leave { holds_until: 0 });
        join(&mut ledger, 1, 0);
        assert!(ledger.progress.streams.open.keys().eq(&[0, 1]));
    }
}
