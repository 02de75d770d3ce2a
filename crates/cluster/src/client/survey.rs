//! Asks each keeper and each of its replicas directly, which works while control has no quorum.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use seine_model::Role;
use seine_replica::Membership;
use serde::Serialize;

use crate::actor::{Input, Now, Outbox, Peer};
use crate::message::history::Moment;
use crate::message::map::{Address, GroupId, KeeperId, KeeperInfo, Map, keeper_id};
use crate::message::survey::{Founding, Inspection};
use crate::message::timers::FRESH_FOR;
use crate::message::tuning::ms;
use crate::message::wire::{self, CallId, Kind, Message, Port, Response, Verb};

const INSPECT_EVERY: Duration = ms(250);

/// The keepers as they describe themselves. It is empty if none answers.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Survey {
    pub keepers: Vec<SurveyedKeeper>,
    /// Groups of which at most half of the voters are up.
    pub groups_without_majority: Vec<String>,
    /// Whether some keeper hears control.
    pub is_running: bool,
    /// Where the longest log of control ends.
    #[serde(skip)]
    pub control_index: u64,
}

#[derive(Clone, Debug, Serialize)]
pub struct SurveyedKeeper {
    pub name: String,
    pub address: Address,
    pub up: bool,
    /// It answers with the data of another founding or restore, and so is not up.
    pub foreign: bool,
    /// It is up, and has no cluster's data.
    pub empty: bool,
    /// Others have, or may have, later data than it has, and it cannot tell whether that counts.
    pub in_doubt: bool,
    /// The keepers whose silence keeps it in doubt, or its replicas from rejoining.
    pub waiting_for: BTreeSet<String>,
    /// Its replicas that are silent, have no leader, have yet to catch up, or have no room to write.
    pub groups_not_ready: Vec<String>,
    /// The keepers that share a group with it, and do not reach it.
    pub unheard: Vec<String>,
    /// It has heard the rest since the survey began, so no earlier cut has gone unnoticed.
    #[serde(skip)]
    has_fresh_links: bool,
}

impl SurveyedKeeper {
    fn is_ready(&self) -> bool {
        self.groups_not_ready.is_empty()
            && self.unheard.is_empty()
            && self.has_fresh_links
            && !self.in_doubt
    }
}

impl Survey {
    /// Whether any one keeper could stop now, and every group would go on.
    pub fn is_whole(&self) -> bool {
        !self.keepers.is_empty() && self.keepers.iter().all(SurveyedKeeper::is_ready)
    }

    /// Whether that keeper is silent, and all the others are ready without it.
    pub fn runs_without(&self, name: &str) -> bool {
        let is_as_needed =
            |it: &SurveyedKeeper| if it.name == name { !it.up } else { it.is_ready() };
        self.is_running && self.keepers.iter().all(is_as_needed)
    }

    /// Whether any keeper that answers has a cluster's data, or has heard one that has.
    pub fn has_data(&self) -> bool {
        self.keepers.iter().any(|it| it.up && !it.empty || it.in_doubt || it.foreign)
    }

    pub fn is_ready_for_founding(&self) -> bool {
        !self.keepers.is_empty() && !self.has_data() && self.keepers.iter().all(|it| it.up)
    }

    /// Until then, the loss of one disk could leave a founding without its order.
    pub fn is_founded(&self) -> bool {
        self.is_running && self.keepers.iter().all(|it| !it.empty)
    }

    pub fn awaited(&self) -> BTreeSet<&str> {
        self.keepers.iter().flat_map(|keeper| &keeper.waiting_for).map(String::as_str).collect()
    }
}

pub(crate) struct Surveyor {
    seeds: Vec<Address>,
    /// Tells answers to this survey from late ones to an earlier.
    number: u64,
    lost: Vec<KeeperId>,
    pub founding: Option<Founding>,
    /// Of the empty first keepers, each with where it says that it is.
    runs: BTreeMap<KeeperId, (u64, Address)>,
    /// The newest that any keeper of its history has.
    map: Option<Map>,
    /// Those whose last answer was that they hear control.
    running: BTreeSet<KeeperId>,
    full: BTreeSet<KeeperId>,
    /// When each last answered, and the version of its map.
    keepers: BTreeMap<KeeperId, (Duration, Moment)>,
    /// Whose word each keeper in doubt waits for.
    doubts: BTreeMap<KeeperId, Vec<KeeperInfo>>,
    unheard: BTreeMap<KeeperId, Vec<KeeperId>>,
    /// When each first answered, and whether it has heard its fellows since.
    links: BTreeMap<KeeperId, (Duration, bool)>,
    replicas: BTreeMap<(KeeperId, GroupId), (Duration, seine_replica::Status)>,
    /// What each group had committed when its leader was first heard.
    committed: BTreeMap<GroupId, u64>,
    refusal: Option<String>,
    due: Duration,
}

impl Surveyor {
    /// Replicas that wait for keepers among `lost` are told to stop waiting.
    pub fn new(seeds: Vec<Address>, number: u64, lost: &[String]) -> Self {
        Self {
            seeds,
            number,
            lost: lost.iter().map(|name| keeper_id(name)).collect(),
            founding: None,
            runs: BTreeMap::new(),
            map: None,
            running: BTreeSet::new(),
            full: BTreeSet::new(),
            keepers: BTreeMap::new(),
            doubts: BTreeMap::new(),
            unheard: BTreeMap::new(),
            links: BTreeMap::new(),
            replicas: BTreeMap::new(),
            committed: BTreeMap::new(),
            refusal: None,
            due: Duration::ZERO,
        }
    }

    pub fn handle(&mut self, now: Now, input: &Input) {
        let Input::Message { role: Role::Keeper, message, .. } = input else { return };
        let Message { kind: Kind::Response(call, response), body, .. } = message else { return };
        match response {
            _ if call.number != self.number => {}
            Response::Denied(why) => self.refusal = Some(why.clone()),
            Response::Done => self.hear(now, body),
            _ => {}
        }
    }

    fn hear(&mut self, now: Now, body: &Bytes) {
        match wire::unpack(body) {
            Ok((
                Inspection::Keeper {
                    id,
                    run,
                    map,
                    hears_control,
                    is_disk_full,
                    awaited,
                    unheard,
                    longest_silence,
                },
                _,
            )) => {
                let (since, are_fresh) = self.links.entry(id).or_insert((now.uptime, false));
                *are_fresh |= longest_silence <= now.uptime - *since;
                self.hear_empty(id, run, &map);
                self.unheard.insert(id, unheard);
                self.doubts.insert(id, awaited);
                self.keepers.insert(id, (now.uptime, map.moment()));
                let leads_to = |old: &Map, new: &Map| {
                    old.version <= new.version && new.history.holds(old.moment())
                };
                self.full.remove(&id);
                self.full.extend(is_disk_full.then_some(id));
                self.running.remove(&id);
                self.running.extend(hears_control.then_some(id));
                // Before a founding only the first keepers' charter counts. Others may have any.
                let founds = map.version == 0 && map.keepers.contains_key(&id);
                match &self.map {
                    Some(known) if founds && known.version == 0 && known.shape != map.shape => {}
                    Some(known) if leads_to(&map, known) => return,
                    Some(known) if leads_to(known, &map) => {}
                    Some(known) if self.backing(known, now) >= self.backing(&map, now) => return,
                    _ => self.committed.clear(),
                }
                (self.map, self.due) = (Some(*map), Duration::ZERO);
            }
            Ok((Inspection::Replica(keeper, group, status), _)) => {
                let mut its = self.map.iter().zip(self.keepers.get(&keeper));
                if status.leader == Some(keeper) && its.any(|(map, its)| map.history.holds(its.1)) {
                    self.committed.entry(group).or_insert(status.commit_index);
                }
                self.replicas.insert((keeper, group), (now.uptime, *status));
            }
            Err(error) => self.refusal = Some(format!("unreadable answer: {error}")),
        }
    }

    /// A first keeper may have been started at another address than its charter's. The others know it.
    fn hear_empty(&mut self, id: KeeperId, run: u64, map: &Map) {
        let Some(address) = map.address(id).filter(|_| map.version == 0) else { return };
        for keeper in map.keepers.values() {
            if !self.seeds.contains(&keeper.address) {
                self.seeds.push(keeper.address.clone());
            }
        }
        let earlier = self.runs.insert(id, (run, address.clone()));
        if earlier.is_none_or(|(earlier, _)| earlier != run) && self.founding.is_some() {
            self.due = Duration::ZERO;
        }
    }

    /// Of two histories, one that runs counts first, and then the one that more keepers have.
    fn backing(&self, map: &Map, now: Now) -> (bool, usize) {
        let kin = self.keepers.iter().filter(|(_, (at, moment))| {
            now.uptime.saturating_sub(*at) < FRESH_FOR && map.history.holds(*moment)
        });
        (kin.clone().any(|(id, _)| self.running.contains(id)), kin.count())
    }

    pub fn drive(&mut self, now: Now, out: &mut dyn Outbox) -> Duration {
        if now.uptime < self.due {
            return self.due;
        }
        self.order_founding(now, out);
        let call = CallId::single(Port::Node, self.number);
        let mut inspect = |address: &Address, port| {
            let frame =
                wire::frame(port, Kind::Request(Verb::Inspect, call), [wire::pack(&self.lost)]);
            out.send(Peer::Keeper(address.clone()), frame);
        };
        let listed = self.map.iter().flat_map(|map| map.keepers.values()).map(|k| &k.address);
        for address in listed.chain(&self.seeds).collect::<BTreeSet<_>>() {
            inspect(address, Port::Node);
        }
        if let Some(map) = &self.map {
            for &group in map.groups.keys() {
                map.holders(group).for_each(|address| inspect(address, Port::Group(group)));
            }
        }
        self.due = now.uptime + INSPECT_EVERY;
        self.due
    }

    fn order_founding(&self, now: Now, out: &mut dyn Outbox) {
        if let Some(order) = self.founding
            && self.survey(now).is_ok_and(|it| it.is_ready_for_founding())
        {
            for (run, address) in self.runs.values().cloned() {
                let frame = wire::frame(Port::Node, Kind::Found { run, order }, []);
                out.send(Peer::Keeper(address), frame);
            }
        }
    }

    pub fn survey(&self, now: Now) -> Result<Survey, String> {
        if let Some(refusal) = &self.refusal {
            return Err(refusal.clone());
        }
        let Some(map) = &self.map else { return Ok(Survey::default()) };
        let is_fresh = |at: &Duration| now.uptime.saturating_sub(*at) < FRESH_FOR;
        let is_kin = |id: &KeeperId| {
            let answer = self.keepers.get(id).filter(|(at, _)| is_fresh(at));
            answer.map(|(_, version)| map.history.holds(*version))
        };
        let is_up = |id: &KeeperId| is_kin(id) == Some(true);
        let replica =
            |id, group| self.replicas.get(&(id, group)).filter(|_| is_kin(&id) != Some(false));
        let doubts =
            |id: &KeeperId| self.doubts.get(id).filter(|_| is_up(id)).into_iter().flatten();
        let awaited = BTreeMap::from_iter(self.doubts.keys().flat_map(doubts).map(|k| (k.id(), k)));
        let mut known = awaited.clone();
        known.extend(map.keepers.iter().map(|(&id, keeper)| (id, keeper)));
        let keepers = known.into_iter().filter_map(|(id, keeper)| {
            let unheard = self.unheard.get(&id).into_iter().flatten().filter(|other| {
                is_up(other)
                    && map.groups.values().any(|group| {
                        [id, **other].iter().all(|it| group.holders().any(|k| k == *it))
                    })
            });
            let mut surveyed = SurveyedKeeper {
                name: keeper.name.clone(),
                address: keeper.address.clone(),
                up: is_up(&id),
                foreign: is_kin(&id) == Some(false),
                in_doubt: doubts(&id).next().is_some(),
                waiting_for: doubts(&id)
                    .filter(|k| !is_up(&k.id()))
                    .map(|k| k.name.clone())
                    .collect(),
                groups_not_ready: Vec::new(),
                empty: is_up(&id) && self.keepers[&id].1.index == 0,
                has_fresh_links: self.links.get(&id).is_none_or(|(_, are_fresh)| *are_fresh),
                unheard: unheard.filter_map(|id| Some(map.keepers.get(id)?.name.clone())).collect(),
            };
            let held = map.groups.iter().filter(|(_, placed)| placed.holders().any(|k| k == id));
            for (&group, _) in held {
                let heard = replica(id, group).filter(|(at, _)| is_fresh(at));
                let status = heard.map(|(_, status)| status);
                // Only the leader knows whether a follower lags, and it goes by what it has sent.
                let has_caught_up = |status: &seine_replica::Status| {
                    let leader = status.leader.and_then(|leader| replica(leader, group));
                    leader.is_some_and(|(at, its)| is_fresh(at) && its.caught_up.contains(&id))
                        && self.committed.get(&group).is_some_and(|it| status.last_index >= *it)
                };
                if self.full.contains(&id)
                    || status.is_none_or(|it| it.rejoining || it.is_behind || !has_caught_up(it))
                {
                    surveyed.groups_not_ready.push(group.to_string());
                }
                let awaited = status.iter().flat_map(|status| &status.waiting_for);
                let awaited = awaited.filter_map(|id| map.keepers.get(id));
                surveyed.waiting_for.extend(awaited.map(|keeper| keeper.name.clone()));
            }
            // One that is down and holds nothing has been removed.
            let is_needed = !surveyed.groups_not_ready.is_empty() || awaited.contains_key(&id);
            (surveyed.up || is_needed).then_some(surveyed)
        });
        let mut keepers: Vec<_> = keepers.collect();
        keepers.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        // A keeper that the group is only moving to has no say yet.
        let short = map.groups.iter().filter(|(group, placed)| {
            let told = placed.holders().filter_map(|id| replica(id, **group));
            let states = told.map(|(_, status)| &status.group_state).chain(&placed.reached);
            let newest = states.map(|state| &state.members).max_by_key(|members| members.index);
            let founding = Membership::founding(&placed.founders);
            let is_there = |id| is_up(&id) && placed.holders().any(|holder| holder == id);
            !newest.unwrap_or(&founding).has_majority(is_there)
        });
        let groups_without_majority = short.map(|(group, _)| group.to_string()).collect();
        let controls = map.keepers.keys().filter_map(|id| replica(*id, GroupId::Control));
        let control_index = controls.map(|(_, status)| status.last_index).max().unwrap_or(0);
        let is_running = self.running.iter().any(is_up);
        Ok(Survey { keepers, groups_without_majority, is_running, control_index })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::map::{Charter, Shape};

    #[test]
    fn keepers_that_a_group_is_only_moving_to_make_no_majority() {
        let info = |name: &str| KeeperInfo { name: name.into(), address: name.into() };
        let (shape, founders) =
            (Shape { replicas: 3, ..Shape::smallest() }, ["a", "b", "c"].map(info));
        let rules = Default::default();
        let mut map = Map::founding(&Charter {
            id: 1,
            shape,
            founders: founders.into(),
            rules,
            workers: None,
        });
        for placed in map.groups.values_mut() {
            placed.wanted = ["a", "d", "e"].map(keeper_id).into();
            placed.outgoing = ["b", "c"].map(keeper_id).into();
        }
        let has_majority = |up: &[&str]| {
            let mut surveyor = Surveyor::new(Vec::new(), 1, &[]);
            surveyor.map = Some(map.clone());
            surveyor.keepers.extend(up.iter().map(|name| (keeper_id(name), (ms(0), map.moment()))));
            let survey = surveyor.survey(Now { uptime: ms(0), wall: 0 }).unwrap();
            survey.groups_without_majority.is_empty()
        };
        assert!(!has_majority(&["a", "d", "e"]));
        assert!(has_majority(&["a", "b"]));
    }

    /// After an answer of a lone keeper whose replicas have caught up.
    fn is_whole(surveyor: &mut Surveyor, at_ms: u64, silence_ms: u64, is_disk_full: bool) -> bool {
        let (now, id) = (Now { uptime: ms(at_ms), wall: 0 }, keeper_id("a"));
        let founders = vec![KeeperInfo { name: "a".into(), address: "a".into() }];
        let (shape, rules) = (Shape::smallest(), Default::default());
        let map = Map::founding(&Charter { id: 1, shape, founders, rules, workers: None });
        let groups = Vec::from_iter(map.groups.keys().copied());
        let (map, awaited, unheard, longest_silence) =
            (map.into(), Vec::new(), Vec::new(), ms(silence_ms));
        let seen = Inspection::Keeper {
            id,
            run: 1,
            map,
            hears_control: true,
            is_disk_full,
            awaited,
            unheard,
            longest_silence,
        };
        surveyor.hear(now, &wire::pack(&seen));
        for group in groups {
            let status = seine_replica::Status {
                leader: Some(id),
                caught_up: vec![id],
                ..Default::default()
            };
            surveyor.hear(now, &wire::pack(&Inspection::Replica(id, group, status.into())));
        }
        surveyor.survey(now).unwrap().is_whole()
    }

    #[test]
    fn a_keeper_with_a_full_disk_is_not_ready_though_its_replicas_have_caught_up() {
        let is_whole = |is_full| is_whole(&mut Surveyor::new(Vec::new(), 1, &[]), 0, 0, is_full);
        assert_eq!([false, true].map(is_whole), [true, false]);
    }

    #[test]
    fn a_keeper_is_not_ready_until_it_has_heard_its_fellows_since_the_survey_began() {
        let surveyor = &mut Surveyor::new(Vec::new(), 1, &[]);
        let answers = [(0, 300), (1_000, 1_300), (1_250, 200)];
        let are_whole = answers.map(|(at, silence)| is_whole(surveyor, at, silence, false));
        assert_eq!(are_whole, [false, false, true]);
    }

    #[test]
    fn before_a_founding_it_goes_by_the_charter_of_a_first_keeper() {
        let answer = |name, journals| {
            let founders = vec![KeeperInfo { name: "first".into(), address: "first".into() }];
            let (shape, rules) = (Shape { journals, ..Shape::smallest() }, Default::default());
            let map =
                Map::founding(&Charter { id: 1, shape, founders, rules, workers: None }).into();
            let (id, awaited, unheard) = (keeper_id(name), Vec::new(), Vec::new());
            wire::pack(&Inspection::Keeper {
                id,
                run: 1,
                map,
                hears_control: false,
                is_disk_full: false,
                awaited,
                unheard,
                longest_silence: ms(0),
            })
        };
        let (first, spare) = (answer("first", 1), answer("spare", 2));
        for answers in [[&first, &spare], [&spare, &first]] {
            let mut surveyor = Surveyor::new(Vec::new(), 1, &[]);
            answers.into_iter().for_each(|it| surveyor.hear(Now { uptime: ms(0), wall: 0 }, it));
            assert_eq!(surveyor.map.unwrap().shape.journals, 1);
        }
    }

    #[test]
    fn a_keeper_of_a_lost_history_is_not_counted_though_its_map_is_later() {
        let now = Now { uptime: ms(0), wall: 0 };
        let info = |name: &str| KeeperInfo { name: name.into(), address: name.into() };
        let answer = |name, era, hears_control| {
            let mut map = Box::new(Map { version: era, ..Map::guessed() });
            map.history.begin(era, 1);
            map.keepers.extend(["a", "b"].map(|name| (keeper_id(name), info(name))));
            map.groups.values_mut().for_each(|placed| placed.wanted = vec![keeper_id("b")]);
            let (id, awaited) = (keeper_id(name), Vec::new());
            wire::pack(&Inspection::Keeper {
                id,
                run: 1,
                map,
                hears_control,
                is_disk_full: false,
                awaited,
                unheard: Vec::new(),
                longest_silence: ms(0),
            })
        };
        let (restored, lost) = (answer("a", 5, true), answer("b", 9, false));
        for answers in [[&restored, &lost], [&lost, &restored]] {
            let mut surveyor = Surveyor::new(Vec::new(), 1, &[]);
            answers.into_iter().for_each(|answer| surveyor.hear(now, answer));
            let keepers = surveyor.survey(now).unwrap().keepers.into_iter();
            assert!(keepers.map(|it| (it.up, it.foreign)).eq([(true, false), (false, true)]));
        }
    }
}
