//! Control's replicated state, and what changes it.

mod expected;
mod lists;
mod room;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use seine_detect::ScheduledRules;
use seine_model::Time;
use seine_replica::GroupState;
use seine_rules::{Program, RuleSet};
use serde::{Deserialize, Serialize};

pub(super) use self::lists::Uploads;
use super::pool::Pool;
use crate::group::state_machine::Rejection;
use crate::message::control::{Claim, ClockVerdict, Reply, Request, Warnings};
use crate::message::ledger::{Progress, Standing};
use crate::message::map::{
    Address, Charter, GroupId, KeeperId, Map, PoolSize, RulesVersion, Session, SourceId,
    SourceInfo, in_force, keeper_id,
};
use crate::message::once::{Outcomes, Ticket};
use crate::message::scout::Wait;
use crate::message::size::{first_bytes, packed_bytes};
use crate::message::store::Skipped;
use crate::message::streams::MAX_STREAMS;
use crate::message::tap::LONGEST_STALL;
use crate::message::tap::Lead;
use crate::message::wire::WireError;
use crate::status::activity::Activities;
use crate::stored;
use crate::time::drain::Switches;

const MAX_NAME_BYTES: usize = 255;
/// Replaced rule sets are still listed for receipts: so many, or as many as fit in so many bytes.
const PAST_RULES: usize = 64;
const PAST_RULES_BYTES: usize = 32 << 20;
/// The same for the text that they share, which a receipt repeats.
const SHARED_TEXT_BYTES: usize = 256 << 20;
/// Of the rule sets that have come since the oldest one that a replay needs. The map holds them all,
/// and must fit in a frame.
const MAX_NEW_RULES_BYTES: usize = 128 << 20;

#[derive(Serialize, Deserialize)]
pub struct Control {
    pub(super) index: u64,
    pub(super) map: Arc<Map>,
    pub(super) horizon: Time,
    pub(super) trim: Time,
    pub(super) progress: BTreeMap<SourceId, Progress>,
    pub(super) pool: Pool,
    pub(super) retired: BTreeSet<KeeperId>,
    past_rules: BTreeMap<Time, RulesVersion>,
    #[serde(default)]
    pub(super) lead: Lead,
    #[serde(default)]
    pub(super) acknowledged: Skipped,
    #[serde(default)]
    pub(super) activities: Activities,
    #[serde(default)]
    pub(super) warnings: Warnings,
    /// The serials of the streams that an operator last gave up, for each tap.
    #[serde(default)]
    pub(super) given_up: BTreeSet<(SourceId, u64)>,
    #[serde(default)]
    pub(super) wait: Wait,
    #[serde(default)]
    shelf: lists::Shelf,
    /// The past rules that a list's load or a setting replaced. They leave so many bytes of text to the next version.
    #[serde(default)]
    shared_texts: BTreeMap<Time, usize>,
    /// Where a second keeper of each name has lately been turned away.
    #[serde(default)]
    pub(super) doubled: BTreeMap<KeeperId, Address>,
    #[serde(default)]
    pub(super) outcomes: Outcomes<Outcome>,
    #[serde(default)]
    pub(super) clocks: ClockVerdict,
    #[serde(default)]
    expected: BTreeMap<SourceId, expected::Expectation>,
    #[serde(default)]
    pub(super) switches: Switches,
    /// Time has moved since format 7, whose stores reported their tallies in every round.
    #[serde(default)]
    pub(super) may_hold_tallies: bool,
    /// An operator has turned the flow history off, so no archiver may turn it on.
    #[serde(default)]
    is_history_ended: bool,
}

/// The last word on a request.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Outcome {
    Done(u64),
    Sessions(Vec<Session>),
    RulesVersion(u32),
    Refused(String),
}

impl Control {
    pub fn new(charter: &Charter) -> Self {
        Self {
            index: 0,
            map: Arc::new(Map::founding(charter)),
            horizon: 0,
            trim: 0,
            progress: BTreeMap::new(),
            pool: Pool::new(charter),
            retired: BTreeSet::new(),
            past_rules: BTreeMap::new(),
            lead: Lead::default(),
            acknowledged: Skipped::default(),
            activities: Activities::default(),
            warnings: Warnings::new(),
            given_up: BTreeSet::new(),
            wait: Wait::default(),
            shelf: lists::Shelf::of(&charter.rules),
            shared_texts: BTreeMap::new(),
            doubled: BTreeMap::new(),
            outcomes: Outcomes::default(),
            clocks: ClockVerdict::default(),
            expected: BTreeMap::new(),
            switches: Switches::default(),
            may_hold_tallies: false,
            is_history_ended: false,
        }
    }

    /// The log's first era replaces all that the charter gives, but no snapshot of another shape
    /// than the keeper's map has would be taken.
    pub fn for_map(charter: &Charter, map: &Map) -> Self {
        let is_settled = !map.history.is_empty() || map.version == 0;
        let shape = if is_settled { &map.shape } else { &charter.shape }.clone();
        Self::new(&Charter { shape, ..charter.clone() })
    }

    /// Whether a snapshot has all that the code takes for granted.
    pub(super) fn may_follow(&self, earlier: &Self) -> bool {
        self.map.may_follow(&earlier.map)
            && self.pool.owners.len() == usize::from(self.map.shape.shards)
            && self.pool.size.is_none_or(PoolSize::is_sound)
            && self.progress.keys().eq(self.map.sources.keys())
    }

    /// A snapshot from before another entry would undo that. The leader then tries again.
    pub(super) fn begin_era(
        &mut self,
        name: u64,
        snapshot: Option<Vec<u8>>,
        last_index: u64,
    ) -> Result<(), WireError> {
        if self.map.history.is_empty() {
            let (agreed, _): (Self, _) = stored::load(&snapshot.unwrap_or_default().into())?;
            if agreed.index != last_index || !agreed.may_follow(&agreed) {
                return Err(WireError::Malformed);
            }
            *self = Self { index: self.index, ..agreed };
            self.edit_map().upgraded_at = self.horizon;
            self.edit_map().founding = name;
            self.horizon = self.horizon.max(self.map.shape.starts_at);
        }
        let index = self.index;
        self.edit_map().history.begin(name, index);
        Ok(())
    }

    pub(super) fn edit_map(&mut self) -> &mut Map {
        let map = Arc::make_mut(&mut self.map);
        map.version = self.index;
        map
    }

    /// A later copy of the request gets the first one's answer, and changes nothing.
    pub(super) fn grant_once(
        &mut self,
        ticket: Ticket,
        request: Request,
    ) -> Result<Reply, Rejection> {
        match self.outcomes.of(ticket)?.cloned() {
            Some(Outcome::Done(index)) => return Ok(Reply::Done { index }),
            Some(Outcome::Sessions(sessions)) => return Ok(Reply::Sessions(sessions)),
            Some(Outcome::RulesVersion(number)) => return Ok(Reply::RulesVersion(number)),
            Some(Outcome::Refused(why)) => return Err(Rejection(why)),
            None => {}
        }
        let reply = self.grant(request);
        let outcome = match &reply {
            Ok(Reply::Done { index }) => Outcome::Done(*index),
            Ok(Reply::Sessions(sessions)) => Outcome::Sessions(sessions.clone()),
            Ok(Reply::RulesVersion(number)) => Outcome::RulesVersion(*number),
            Err(Rejection(why)) => Outcome::Refused(why.clone()),
            // It comes again once control has its lists.
            Ok(_) => return reply,
        };
        self.outcomes.note(ticket, outcome);
        reply
    }

    pub(super) fn grant(&mut self, request: Request) -> Result<Reply, Rejection> {
        match request {
            Request::Register { sources, writer } => return self.register(sources, writer),
            Request::Expect { claim, writer, accepted } => {
                return self.expect(claim, writer, accepted);
            }
            Request::SetRules(rules) => return self.set_rules(rules),
            Request::AmendRules { version, rules } => {
                let newest = self.map.newest_rules();
                if newest.number != version && *newest.rules != rules {
                    let why = "someone else has just changed the rules; run the command again";
                    return Err(Rejection(why.into()));
                }
                return self.set_rules(rules);
            }
            Request::History(is_on) => self.turn_history(is_on)?,
            Request::EndHistory => {
                // That needs nothing new of any source, unless other rules wait with it.
                let is_alone = self.map.next_rules.is_none();
                self.turn_history(false)?;
                if is_alone {
                    self.start_next_rules();
                }
            }
            Request::OfferHistory if self.has_had_history() => {}
            Request::OfferHistory => self.turn_history(true)?,
            Request::OfferList(piece) => return Ok(self.take_list_piece(&piece)?),
            Request::Seal { source, session } => {
                let (id, info) = self.known_source(&source)?;
                if session.is_none_or(|session| session == info.session) {
                    self.edit_map().sources.entry(id).and_modify(|info| info.abandoned = true);
                    self.give_up_on(&source);
                    self.stop_missing(&source);
                }
            }
            Request::GiveUp { source, streams } => {
                let (id, _) = self.known_source(&source)?;
                self.given_up.retain(|(other, _)| *other != id);
                self.given_up.extend(streams.into_iter().take(MAX_STREAMS).map(|it| (id, it)));
            }
            Request::Scale(size) if size.is_sound() => self.pool.resize(size),
            Request::Scale(_) => return Err(Rejection(PoolSize::ADVICE.into())),
            Request::Retire { keeper, retired } => self.retire(&keeper, retired)?,
            Request::Tune { settings, retain_alerts } => {
                let mut shape = self.map.shape.clone();
                for (name, value) in settings {
                    shape
                        .tuning
                        .set(&name, value)
                        .map_err(|why| Rejection(format!("{name}: {why}")))?;
                }
                shape.retain_alerts = retain_alerts.map_or(shape.retain_alerts, |it| it.0);
                self.edit_map().shape = shape;
            }
            Request::Drain(until) => self.set_drain(until),
            Request::KeepDrain(until) => self.keep_drain(until),
            Request::Reshape(counts) => self.ask_for(counts)?,
            Request::Acknowledge(skipped) => {
                self.acknowledged = self.acknowledged.latest(skipped);
                self.pool.dead.clear();
                self.switches.undrained = None;
                self.activities.lost_alerts.iter_mut().for_each(|(_, is_seen)| *is_seen = true);
            }
        }
        Ok(Reply::Done { index: self.index })
    }

    /// Format 8 did not note an end, but its versions of the rules show one.
    fn has_had_history(&self) -> bool {
        let mut versions = self.past_rules.values().chain(self.map.rules.values());
        self.is_history_ended || versions.any(|it| it.rules.history)
    }

    fn turn_history(&mut self, history: bool) -> Result<(), Rejection> {
        self.set_rules(RuleSet { history, ..RuleSet::clone(&self.map.newest_rules().rules) })?;
        self.is_history_ended = !history;
        Ok(())
    }

    fn known_source(&self, name: &str) -> Result<(SourceId, &SourceInfo), Rejection> {
        self.map.source_named(name).ok_or_else(|| {
            Rejection(format!(
                "the cluster has no source named {name:?}; `seine status` lists them"
            ))
        })
    }

    fn register(&mut self, claims: Vec<Claim>, writer: u64) -> Result<Reply, Rejection> {
        for Claim { name, after_session, .. } in &claims {
            let present = self.map.source_named(name).map(|(_, info)| info);
            if name.len() > MAX_NAME_BYTES {
                return Err(Rejection(format!(
                    "a source's name has at most {MAX_NAME_BYTES} bytes"
                )));
            } else if let (Some(info), Some(after)) = (present, after_session)
                && info.writer != writer
                && info.session != *after
            {
                return Err(Rejection(format!(
                    "another ingress has taken over the source {name:?}"
                )));
            }
        }
        self.make_room_for(&claims)?;
        let known = self.map.sources.len();
        let sessions = claims.into_iter().map(|claim| self.open_session(claim, writer)).collect();
        if self.map.sources.len() > known {
            self.rank_sources();
        }
        Ok(Reply::Sessions(sessions))
    }

    fn rank_sources(&mut self) {
        let mut by_name = Vec::from_iter(self.map.sources.iter().map(|(&id, it)| (&*it.name, id)));
        by_name.sort();
        let (from, ranking) = (self.horizon, by_name.into_iter().map(|(_, id)| id).collect());
        self.edit_map().rankings.insert(from, ranking);
    }

    /// A file would end the tap, and all its frames would be late.
    pub(super) fn check_spares_taps(&self, claim: &Claim) -> Result<(), Rejection> {
        let Claim { name, live, .. } = claim;
        match self.map.source_named(name) {
            Some((id, info)) if info.live && !live && !self.progress[&id].standing.is_sealed() => {
                Err(Rejection(format!(
                    "the source {name:?} is a live tap; give the file another name, or stop the \
                     tap or `seine seal` it first"
                )))
            }
            _ => Ok(()),
        }
    }

    fn open_session(&mut self, Claim { name, live, .. }: Claim, writer: u64) -> Session {
        let (start, number) = (self.horizon, self.index);
        let source = match self.map.source_named(&name) {
            Some((source, info)) if info.writer == writer => {
                return Session { source, number: info.session };
            }
            Some((source, _)) => source,
            None => self.free_number(),
        };
        self.end_absence(&name);
        self.note_return(&name, live.then_some(start));
        self.take_back_file_end(&name);
        if !live {
            self.given_up.retain(|(other, _)| *other != source);
        }
        let map = self.edit_map();
        let journal = map.journals().serving.journal_of(source);
        let known = map.sources.get(&source).map(|known| (known.joined, known.first_session));
        let (joined, first_session) = known.unwrap_or((start, number));
        let info = SourceInfo {
            name,
            journal,
            live,
            session: number,
            writer,
            start,
            abandoned: false,
            joined,
            first_session,
        };
        map.sources.insert(source, info);
        self.progress.entry(source).or_default().open(number, start);
        Session { source, number }
    }

    fn set_rules(&mut self, rules: RuleSet) -> Result<Reply, Rejection> {
        let (newest, rules) = (self.map.newest_rules().clone(), rules.without_entries());
        if let Some(question) = self.ask_for_lists(&rules) {
            return Ok(question);
        } else if *newest.rules != rules {
            // The operator's command has built the patterns, which would stall every replica here.
            Program::shared(&rules)?;
            self.accept_offers(&rules);
            let next = RulesVersion { number: newest.number + 1, rules: Arc::new(rules) };
            self.edit_map().next_rules = Some(next);
            self.schedule_rules();
            self.drop_unused_lists();
        }
        Ok(Reply::RulesVersion(self.map.newest_rules().number))
    }

    /// Starts the next rules after the last frame that was shipped without what they need.
    fn schedule_rules(&mut self) {
        let Some(next) = self.map.next_rules.clone() else { return };
        let ships =
            |source: &Progress| source.standing != Standing::Open || source.rules >= next.number;
        if self.progress.values().all(ships) {
            self.start_next_rules();
        }
    }

    fn start_next_rules(&mut self) {
        let Some(next) = self.map.next_rules.clone() else { return };
        let shipped = self.progress.values().filter_map(|source| source.last);
        let scheduled = self.map.rules.keys().copied();
        let from = shipped
            .map(|last| last.saturating_add(1))
            .chain(scheduled)
            .fold(self.horizon, Time::max);
        let map = self.edit_map();
        map.rules.insert(from, next);
        map.next_rules = None;
    }

    pub(super) fn check_size_of(&self, rules: &RuleSet) -> Result<(), Rejection> {
        if packed_bytes(rules) > MAX_NEW_RULES_BYTES && *self.map.newest_rules().rules != *rules {
            let most = MAX_NEW_RULES_BYTES >> 20;
            return Err(Rejection(format!("a set of rules has at most {most} MiB")));
        }
        rules.check_list_sizes().map_err(Rejection)
    }

    /// What must happen before these rules can be taken.
    pub(super) fn put_off(&self, rules: &RuleSet) -> Option<Reply> {
        let recent: usize = self.map.rules.values().skip(1).map(packed_bytes).sum();
        let has_room = *self.map.newest_rules().rules == *rules
            || recent + packed_bytes(rules) <= MAX_NEW_RULES_BYTES
                && self.has_room_for_lists(rules);
        if has_room { self.ask_for_lists(rules) } else { Some(Reply::NoRoom) }
    }

    pub(super) fn rule_schedule(&self, from: Time) -> Reply {
        let mut versions = self.past_rules.range(from..).chain(self.map.rules.range(from..));
        let scheduled = |(&from_ns, version): (&Time, &RulesVersion)| {
            let mut later = self.past_rules.range(from_ns..).chain(self.map.rules.range(from_ns..));
            let with_text = later.find(|(from, _)| !self.shared_texts.contains_key(from));
            let files = with_text.map_or(version, |(_, it)| it).rules.files.clone();
            ScheduledRules { from_ns, rules: RuleSet { files, ..RuleSet::clone(&version.rules) } }
        };
        let most = self.map.shape.tuning.message_bytes();
        let first = Vec::from_iter(first_bytes(versions.clone().map(scheduled), most));
        match versions.nth(first.len()) {
            Some((&next, _)) => Reply::FirstRules(first, next),
            None => Reply::Rules(first),
        }
    }

    pub(super) fn is_news(&self, source: SourceId, heard: &Progress) -> bool {
        self.progress.get(&source).is_some_and(|known| {
            known.session == heard.session && known != heard && known.rank() <= heard.rank()
        })
    }

    pub(super) fn advance(
        &mut self,
        heard: Vec<(SourceId, Progress)>,
        trim: Time,
        limit: Option<Time>,
    ) {
        // A command of an earlier format keeps the effect that it had.
        let restart = limit.map_or(self.map.shape.tuning.patience(), |_| LONGEST_STALL);
        for (source, progress) in heard {
            if self.is_news(source, &progress) {
                self.begin_absence(source, &progress, restart);
                self.progress.insert(source, progress);
            }
        }
        self.renew_expectations();
        let merged = self.past_ends(merged_time(self.progress.values()));
        if !self.is_draining() {
            self.horizon = self.horizon.max(merged.min(limit.unwrap_or(Time::MAX)));
        }
        self.schedule_rules();
        if trim > self.trim {
            self.trim = trim;
            self.forget_before(trim - 1);
            self.forget_returns();
            self.drop_unused_lists();
        }
    }

    /// Drops the rankings and rules that no checkpoint or replay can need.
    fn forget_before(&mut self, time: Time) {
        let ranked = in_force(&self.map.rankings, time).map_or(0, |(from, _)| from);
        let ruled = in_force(&self.map.rules, time).map_or(0, |(from, _)| from);
        if self.map.rankings.range(..ranked).count() + self.map.rules.range(..ruled).count() > 0 {
            let map = self.edit_map();
            map.rankings = map.rankings.split_off(&ranked);
            let kept = map.rules.split_off(&ruled);
            let past = std::mem::replace(&mut map.rules, kept);
            self.add_past_rules(past);
        }
    }

    fn add_past_rules(&mut self, past: BTreeMap<Time, RulesVersion>) {
        let successors = past.values().chain(self.map.rules.values()).skip(1);
        for ((&from, version), next) in past.iter().zip(successors) {
            let mut version = version.clone();
            if version.rules.files == next.rules.files {
                let text = std::mem::take(&mut Arc::make_mut(&mut version.rules).files);
                self.shared_texts.insert(from, packed_bytes(&text));
            }
            self.past_rules.insert(from, version);
        }
        while self.past_rules.len() > PAST_RULES
            && (packed_bytes(&self.past_rules) > PAST_RULES_BYTES
                || self.shared_texts.values().sum::<usize>() > SHARED_TEXT_BYTES)
            && let Some((from, _)) = self.past_rules.pop_first()
        {
            self.shared_texts.remove(&from);
        }
    }

    fn retire(&mut self, name: &str, retired: bool) -> Result<(), Rejection> {
        let id = keeper_id(name);
        let others = self.map.keepers.keys().filter(|&&k| k != id && !self.retired.contains(&k));
        let replicas = self.map.shape.replicas;
        if !self.map.keepers.contains_key(&id) {
            return Err(Rejection(format!(
                "the cluster has no keeper named {name:?}; `seine status` lists them"
            )));
        } else if !retired {
            self.retired.remove(&id);
        } else if others.count() < replicas.into() {
            return Err(Rejection(format!(
                "{replicas} replicas need {replicas} keepers; start another first"
            )));
        } else {
            self.retired.insert(id);
        }
        Ok(())
    }

    pub(super) fn place(&mut self, group: GroupId, wanted: Vec<KeeperId>) {
        let since = self.index;
        if let Some(placement) = self.edit_map().groups.get_mut(&group) {
            placement.outgoing = placement.holders().filter(|k| !wanted.contains(k)).collect();
            (placement.wanted, placement.since) = (wanted, since);
        }
    }

    pub(super) fn record_reached(&mut self, group: GroupId, state: GroupState) {
        if let Some(placement) = self.edit_map().groups.get_mut(&group) {
            placement.reached.get_or_insert_with(|| state.clone()).learn(state);
        }
    }

    pub(super) fn finish_placing(&mut self, group: GroupId, since: u64) {
        if let Some(placement) = self.edit_map().groups.get_mut(&group).filter(|p| p.since == since)
        {
            placement.outgoing.clear();
        }
    }
}

/// The time that every source has passed.
pub(super) fn merged_time<'a>(sources: impl Iterator<Item = &'a Progress> + Clone) -> Time {
    let open = sources.clone().filter(|source| !source.standing.is_sealed());
    open.map(|source| source.promised).min().or(sources.map(Progress::end).max()).unwrap_or(0)
}

#[test]
fn a_seal_that_is_sent_again_spares_the_successor() {
    let (shape, founders, rules) =
        (crate::message::map::Shape::smallest(), Vec::new(), Default::default());
    let mut control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
    let are_sealed = [1, 2].map(|session| {
        control.index = session;
        let claim = Claim { name: "east".into(), live: true, after_session: None };
        control.register(vec![claim], session).unwrap();
        control.grant(Request::Seal { source: "east".into(), session: Some(1) }).unwrap();
        control.map.sources[&0].abandoned
    });
    assert_eq!(are_sealed, [true, false]);
}

#[test]
fn replaced_rules_are_listed_while_they_fit() {
    for (bytes, listed) in [(40 << 10, 200), (1 << 20, PAST_RULES + 1)] {
        let (shape, founders, rules) =
            (crate::message::map::Shape::smallest(), Vec::new(), Default::default());
        let mut control = Control::new(&Charter { id: 1, shape, founders, rules, workers: None });
        let version = |number: u32| {
            let files = vec![(number.to_string(), " ".repeat(bytes))];
            let rules = Arc::new(RuleSet { files, ..RuleSet::default() });
            (number.into(), RulesVersion { number, rules })
        };
        control.edit_map().rules = (0..200).map(version).collect();
        control.forget_before(200);
        assert_eq!(control.past_rules.len() + control.map.rules.len(), listed);
    }
}
