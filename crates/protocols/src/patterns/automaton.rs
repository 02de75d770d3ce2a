//! One regular expression as a table whose states are plain numbers, fit to be saved.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::thread;

use regex_automata::dfa::{Automaton as _, StartKind, dense};
use regex_automata::nfa::thompson;
use regex_automata::util::{primitives::StateID, start, syntax};
use seine_model::Packet;

use super::Error;
use super::openings::Coverage;

/// The memory that building one automaton may use.
const MAX_BUILD_BYTES: usize = 8 << 20;

/// Those that are in use, by their expressions.
static BUILT: Mutex<BTreeMap<String, Weak<Automaton>>> = Mutex::new(BTreeMap::new());

pub(super) type State = u32;

// These states mean the same in every automaton, and nothing leads back to the first two.
pub(super) const AT_START: State = 0;
/// After a gap, or where a new rule joins a stream.
pub(super) const MIDWAY: State = 1;
pub(super) const MATCHED: State = 2;

#[derive(Debug)]
pub(super) struct Automaton {
    /// Bytes that the expression cannot tell apart share a class.
    classes: [u8; 256],
    class_count: usize,
    /// A row of next states for each state.
    table: Vec<State>,
    /// Where it is between matches, once it has read something.
    between: Option<State>,
    /// A checksum of all the above. A saved state is valid wherever this is equal.
    pub identity: u64,
    /// By state, whether the end of the text would complete a match.
    matches_at_end: Vec<bool>,
}

impl Automaton {
    /// One takes milliseconds to build. So a change of rules builds only the new ones, on all cores, and
    /// holds no lock meanwhile: its threads may have a low priority.
    pub fn all_of(regexes: &[&str]) -> Result<Vec<Arc<Self>>, Error> {
        let built = || BUILT.lock().unwrap_or_else(PoisonError::into_inner);
        built().retain(|_, automaton| automaton.strong_count() > 0);
        let known = |regex: &str| built().get(regex).and_then(Weak::upgrade);
        let one = |&regex: &&str| match known(regex) {
            Some(automaton) => Ok(automaton),
            None => Self::new(regex).map(Arc::new).map_err(|error| {
                let cause = std::iter::successors(Some(&*error), |error| error.source()).last();
                Error::Pattern { regex: regex.into(), reason: cause.unwrap_or(&*error).to_string() }
            }),
        };
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let shares = regexes.chunks(regexes.len().div_ceil(cores).max(1));
        let automata: Vec<_> = thread::scope(|scope| {
            let build = |share| scope.spawn(move || Vec::from_iter(<[_]>::iter(share).map(one)));
            let threads = Vec::from_iter(shares.map(build));
            let all =
                threads.into_iter().flat_map(|it| it.join().expect("building does not panic"));
            all.collect::<Result<_, _>>()
        })?;
        let names = regexes.iter().map(ToString::to_string);
        built().extend(names.zip(automata.iter().map(Arc::downgrade)));
        Ok(automata)
    }

    fn new(regex: &str) -> Result<Self, Box<dyn std::error::Error>> {
        let limits = dense::Config::new()
            .start_kind(StartKind::Unanchored)
            .accelerate(false)
            .dfa_size_limit(Some(MAX_BUILD_BYTES))
            .determinize_size_limit(Some(MAX_BUILD_BYTES));
        let dfa = dense::Builder::new()
            .configure(limits)
            .syntax(syntax::Config::new().unicode(false).utf8(false))
            .thompson(thompson::Config::new().utf8(false).nfa_size_limit(Some(MAX_BUILD_BYTES)))
            .build(regex)?;
        let classes: [u8; 256] = std::array::from_fn(|byte| dfa.byte_classes().get(byte as u8));
        let mut samples: Vec<u8> = (0..=255).collect();
        samples.dedup_by_key(|byte| classes[usize::from(*byte)]);

        // The library reports a match one byte late. A stream cannot wait for that byte, so a
        // state from which every byte reports one is a match already.
        let is_match = |id| {
            dfa.is_match_state(id)
                || samples.iter().all(|&byte| dfa.is_match_state(dfa.next_state(id, byte)))
        };
        let at_start = dfa.start_state(&start::Config::new())?;
        let midway = dfa.start_state(&start::Config::new().look_behind(Some(0)))?;
        let mut rows = vec![at_start, midway, StateID::ZERO];
        let (mut numbers, mut table) = (Vec::<Option<State>>::new(), Vec::new());
        let nth = |id: StateID| id.as_usize() >> dfa.stride2();
        while let Some(&row) = rows.get(table.len() / samples.len()) {
            for &byte in &samples {
                let next = dfa.next_state(row, byte);
                numbers.resize(numbers.len().max(nth(next) + 1), None);
                table.push(*numbers[nth(next)].get_or_insert_with(|| {
                    if is_match(next) {
                        return MATCHED;
                    }
                    rows.push(next);
                    rows.len() as State - 1
                }));
            }
        }
        let words = classes.iter().map(|&class| class.into()).chain(table.iter().copied());
        let identity = checksum(words.map(u64::from));
        let matches_at_end = |&row| dfa.is_match_state(dfa.next_eoi_state(row));
        Ok(Self {
            classes,
            class_count: samples.len(),
            table,
            between: numbers.get(nth(midway)).copied().flatten(),
            identity,
            matches_at_end: rows.iter().map(matches_at_end).collect(),
        })
    }

    /// Whether it matches in a datagram. Where a snap length has cut that, its end is not known.
    pub fn finds(&self, packet: &Packet, coverage: Coverage) -> bool {
        let state = self.skim(AT_START, packet.payload, coverage);
        state == MATCHED
            || packet.payload.len() == packet.len as usize && self.matches_at_end[state as usize]
    }

    /// Whether a stream's end completes a match, as the end of a word or a line does.
    pub fn matches_at_close(&self, state: State) -> bool {
        self.matches_at_end.get(state as usize) == Some(&true) && self.run(state, b"\n") == MATCHED
    }

    /// Like [`Self::run`], but once no match is under way it reads only `coverage` of the rest.
    #[inline]
    pub fn skim(&self, mut state: State, mut bytes: &[u8], coverage: Coverage) -> State {
        while coverage != Coverage::All && state > MATCHED && Some(state) != self.between {
            let Some(byte) = bytes.split_off(..1) else { break };
            state = self.run(state, byte);
        }
        self.run(state, coverage.of(bytes))
    }

    /// The state after `bytes`. A state that is not this automaton's never matches.
    pub fn run(&self, mut state: State, bytes: &[u8]) -> State {
        for &byte in bytes {
            let class = usize::from(self.classes[usize::from(byte)]);
            match self.table.get(state as usize * self.class_count + class) {
                Some(&next) if state != MATCHED => state = next,
                _ => break,
            }
        }
        state
    }
}

/// Saved states hold these, so it must never change.
pub(super) fn checksum(words: impl Iterator<Item = u64>) -> u64 {
    words.fold(1, |sum, word| (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29))
}

#[test]
fn an_automaton_that_is_in_use_is_not_built_again() {
    let earlier = Automaton::all_of(&["kept", "dropped"]).unwrap();
    let later = Automaton::all_of(&["added", "kept"]).unwrap();
    assert!(Arc::ptr_eq(&earlier[0], &later[1]) && !Arc::ptr_eq(&earlier[1], &later[0]));
}
