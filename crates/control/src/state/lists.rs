//! The entries of lists. Rules name a list by its hash, and start only if control has it. It then
//! stays for as long as a replay can need those rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use seine_lists::{List, ListHash, ListVersion, MAX_BYTES, MAX_LISTS};
use seine_rules::{RuleSet, is_from_rules};
use serde::{Deserialize, Serialize};

use super::{Control, PAST_RULES_BYTES};
use crate::message::control::Reply;
use crate::message::lists::ListPiece;
use crate::message::wire::WireError;
use crate::timers::UPLOAD_PAUSES_FOR;

/// With no traffic, no checkpoint frees those that a replay starts with, nor those in force.
const MAX_NEEDED_BYTES: usize = 3 * MAX_BYTES;
const MAX_OFFERED_BYTES: usize = 2 * MAX_BYTES;
/// After so many entries of the log, whoever sent a list has given up.
const OFFER_LASTS: u64 = 10_000;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Shelf {
    whole: BTreeMap<ListHash, List>,
    /// Those that no rules name yet.
    offers: BTreeMap<ListHash, Offer>,
}

#[derive(Default, Serialize, Deserialize)]
struct Offer {
    /// Of its last piece.
    index: u64,
    total_bytes: usize,
    /// Until it is whole.
    start: Vec<u8>,
}

impl Shelf {
    pub fn of(rules: &RuleSet) -> Self {
        let lists = rules.lists.values().filter_map(|list| list.entries.clone());
        Self { whole: lists.map(|list| (list.hash().clone(), list)).collect(), ..Self::default() }
    }

    fn drop_oldest_offers(&mut self) {
        while self.offers.len() > 2 * MAX_LISTS
            || self.offers.values().map(|it| it.total_bytes).sum::<usize>() > MAX_OFFERED_BYTES
        {
            let oldest = self.offers.values().map(|offer| offer.index).min();
            self.offers.retain(|_, offer| Some(offer.index) != oldest);
        }
    }
}

/// When the leader last took a piece of each list.
#[derive(Default)]
pub(crate) struct Uploads(BTreeMap<ListHash, (Duration, usize)>);

impl Uploads {
    /// A list waits if it would push out one that is still being sent. That would do the same to the next.
    pub fn admit(&mut self, control: &Control, piece: &ListPiece, now: Duration) -> bool {
        let is_in_force = |hash: &ListHash| control.needed_lists().any(|it| it.hash == *hash);
        self.0.retain(|hash, (at, _)| now - *at < UPLOAD_PAUSES_FOR && !is_in_force(hash));
        let all_bytes =
            self.0.values().map(|it| it.1).fold(piece.total_bytes, usize::saturating_add);
        let fits = all_bytes <= MAX_OFFERED_BYTES && self.0.len() < 2 * MAX_LISTS;
        let is_admitted = fits || self.0.is_empty() || self.0.contains_key(&piece.hash);
        self.0.extend(is_admitted.then(|| (piece.hash.clone(), (now, piece.total_bytes))));
        is_admitted
    }
}

impl Control {
    pub(super) fn take_list_piece(&mut self, piece: &ListPiece) -> Result<Reply, WireError> {
        let Shelf { whole, offers } = &mut self.shelf;
        let mut start = offers.remove(&piece.hash).unwrap_or_default().start;
        if !whole.contains_key(&piece.hash) {
            whole.extend(piece.join(&mut start)?.map(|list| (piece.hash.clone(), list)));
        }
        let whole_bytes = whole.get(&piece.hash).map(|list| list.image().len());
        let (held, total_bytes) =
            (whole_bytes.unwrap_or(start.len()), whole_bytes.unwrap_or(piece.total_bytes));
        offers.insert(piece.hash.clone(), Offer { index: self.index, total_bytes, start });
        self.shelf.drop_oldest_offers();
        self.drop_unused_lists();
        Ok(self.ask_for_list(&piece.hash, held))
    }

    fn ask_for_list(&self, hash: &ListHash, offset: usize) -> Reply {
        Reply::WantsList { hash: hash.clone(), offset, most_bytes: self.list_piece_bytes() }
    }

    fn list_piece_bytes(&self) -> usize {
        self.map.shape.tuning.transfer_piece_bytes as usize
    }

    pub fn list_piece(&self, hash: &ListHash, offset: usize) -> Reply {
        let list = self.shelf.whole.get(hash);
        Reply::ListPiece(list.map(|list| ListPiece::of(list, offset, self.list_piece_bytes())))
    }

    /// Those that workers should load ahead of the rules that will name them.
    pub fn coming_lists(&self) -> impl Iterator<Item = &ListHash> {
        self.shelf.offers.keys().filter(|hash| self.shelf.whole.contains_key(*hash))
    }

    fn needed_lists(&self) -> impl Iterator<Item = &ListVersion> {
        let versions = self.map.rules.values().chain(&self.map.next_rules);
        versions.flat_map(|version| version.rules.lists.values())
    }

    /// With those of these rules.
    pub fn needed_list_bytes(&self, next: Option<&RuleSet>) -> u64 {
        let lists = self.needed_lists().chain(next.into_iter().flat_map(|it| it.lists.values()));
        let sizes = BTreeMap::from_iter(lists.map(|list| (&list.hash, u64::from(list.bytes))));
        sizes.values().sum()
    }

    /// What a list that has yet to be begun would write: itself, and a snapshot of all lists.
    pub fn disk_bytes_for(&self, piece: &ListPiece) -> Option<u64> {
        let Shelf { whole, offers } = &self.shelf;
        let offered: usize = offers.values().map(|offer| offer.total_bytes).sum();
        let others = self.needed_list_bytes(None) + offered as u64;
        (!whole.contains_key(&piece.hash) && !offers.contains_key(&piece.hash))
            .then(|| (piece.total_bytes as u64).saturating_mul(2).saturating_add(others))
    }

    pub(super) fn has_room_for_lists(&self, rules: &RuleSet) -> bool {
        self.needed_list_bytes(Some(rules)) <= MAX_NEEDED_BYTES as u64
    }

    /// Asks for the first of their lists that it lacks.
    pub(super) fn ask_for_lists(&self, rules: &RuleSet) -> Option<Reply> {
        let lacking = rules.lists.values().find(|it| !self.shelf.whole.contains_key(&it.hash))?;
        Some(self.ask_for_list(&lacking.hash, 0))
    }

    pub(super) fn accept_offers(&mut self, rules: &RuleSet) {
        self.shelf.offers.retain(|hash, _| rules.lists.values().all(|list| list.hash != *hash));
    }

    pub(super) fn drop_unused_lists(&mut self) {
        self.shelf.offers.retain(|_, offer| self.index.saturating_sub(offer.index) < OFFER_LASTS);
        let mut kept = BTreeSet::from_iter(self.needed_lists().map(|list| &list.hash));
        kept.extend(self.shelf.offers.keys());
        // A receipt has whole rules, so what was written in them stays as their text does.
        let past = self.past_rules.values().rev().flat_map(|version| &version.rules.lists);
        let mut room = PAST_RULES_BYTES;
        for (_, list) in past.filter(|(name, _)| is_from_rules(name)) {
            if list.bytes as usize <= room && kept.insert(&list.hash) {
                room -= list.bytes as usize;
            }
        }
        let unused = self.shelf.whole.keys().filter(|hash| !kept.contains(hash));
        for hash in Vec::from_iter(unused.cloned()) {
            self.shelf.whole.remove(&hash);
        }
    }
}

#[cfg(test)]
mod tests {
    use seine_lists::Feed;

    use super::*;
    use crate::message::control::Request;
    use crate::message::map::{Charter, Shape};

    fn control() -> Control {
        let (shape, founders, rules) = (Shape::smallest(), Vec::new(), RuleSet::default());
        Control::new(&Charter { id: 1, shape, founders, rules, workers: None })
    }

    fn list(number: u64) -> (List, RuleSet) {
        let list = Feed::read(format!("{number}.example").as_bytes(), None).unwrap().list;
        let lists = [("threats".into(), list.clone().into())].into();
        (list, RuleSet { lists, ..RuleSet::default() }.without_entries())
    }

    fn offer(control: &mut Control, list: &List) {
        control.take_list_piece(&ListPiece::of(list, 0, usize::MAX)).unwrap();
    }

    #[test]
    fn rules_start_only_with_a_whole_list_whatever_the_order_of_its_pieces() {
        let (mut control, (list, rules)) = (control(), list(1));
        for offset in [12, 0, 24, 0, 12, 12, 24] {
            let reply = control.grant(Request::SetRules(rules.clone())).unwrap();
            assert!(matches!(reply, Reply::WantsList { .. }), "{reply:?}");
            control.take_list_piece(&ListPiece::of(&list, offset, 12)).unwrap();
        }
        assert!(matches!(control.grant(Request::SetRules(rules)), Ok(Reply::RulesVersion(2))));

        let mut forged = ListPiece::of(&list, 0, usize::MAX);
        forged.hash = "other".into();
        assert!(control.take_list_piece(&forged).is_err());
    }

    #[test]
    fn a_list_stays_while_a_replay_needs_it_and_an_abandoned_one_goes() {
        let mut control = control();
        offer(&mut control, &list(0).0);
        for number in 1..=20 {
            let (list, rules) = list(number);
            control.horizon = 10 * number;
            offer(&mut control, &list);
            control.grant(Request::SetRules(rules)).unwrap();
        }
        control.index += OFFER_LASTS;
        control.advance(Vec::new(), 185, None);
        let needed = BTreeSet::from([18, 19, 20].map(|number| list(number).0.hash().clone()));
        assert_eq!(BTreeSet::from_iter(control.shelf.whole.into_keys()), needed);
    }

    #[test]
    fn a_third_large_list_waits_until_one_of_two_others_is_no_longer_sent() {
        let (control, mut uploads) = (control(), Uploads::default());
        let admitted = [(1, 0), (2, 0), (3, 0), (1, 4), (3, 4), (3, 5)].map(|(number, s)| {
            let mut piece = ListPiece::of(&list(number).0, 0, 9);
            piece.total_bytes = MAX_BYTES;
            uploads.admit(&control, &piece, Duration::from_secs(s))
        });
        assert_eq!(admitted, [true, true, false, true, false, true]);
    }

    #[test]
    fn loads_share_the_rules_text_and_are_all_listed_whole() {
        let mut control = control();
        let files = vec![("site".to_owned(), " ".repeat(1 << 20))];
        let rules = |number| RuleSet { files: files.clone(), ..list(number).1 };
        for number in 1..=100 {
            control.horizon = 10 * number;
            control.advance(Vec::new(), 10 * number - 5, None);
            offer(&mut control, &list(number).0);
            control.grant(Request::SetRules(rules(number))).unwrap();
        }
        assert!(crate::message::size::packed_bytes(&control) < 4 << 20);
        let Reply::FirstRules(first, _) = control.rule_schedule(10) else {
            panic!("they do not fit")
        };
        assert!(first[0].rules == rules(1));
    }

    #[test]
    fn large_lists_wait_for_checkpoints_to_make_room() {
        let mut control = control();
        let mut apply = |number, trim| {
            let (list, mut rules) = list(number);
            rules.lists.values_mut().for_each(|list| list.bytes = MAX_BYTES as u32);
            control.horizon = 10 * number;
            control.advance(Vec::new(), trim, None);
            offer(&mut control, &list);
            control.put_off(&rules).is_none() && control.grant(Request::SetRules(rules)).is_ok()
        };
        let taken = [(1, 0), (2, 0), (3, 0), (4, 0), (4, 21)].map(|(list, trim)| apply(list, trim));
        assert_eq!(taken, [true, true, true, false, true]);
    }
}
