//! What a healthy cluster must take without delaying an alert.

use std::time::Duration;

use seine_cluster::{Claim, GroupCount, PoolSize, Request, Tier};

use super::{Action, Nemesis, is_keeper};
use crate::rules;
use crate::scenario::pick;
use crate::site::{Job, Site};
use crate::users::UnauthorizedClient;

pub const OPERATIONS: &[Action] = &[
    Nemesis::scale,
    Nemesis::drain,
    Nemesis::change_rules,
    Nemesis::add_keeper,
    Nemesis::retire_keeper,
    Nemesis::interrupt_ingest,
    Nemesis::restart_tap,
    Nemesis::read_all,
    Nemesis::ask_without_the_right,
    Nemesis::jump_clock,
];

impl Nemesis {
    fn scale(&mut self, site: &mut Site) -> Option<String> {
        let workers = site.world.rng.u32(1..=site.scenario.worker_nodes.iter().sum());
        let size = PoolSize { min: workers, max: workers + pick(&mut site.world.rng, &[0, 0, 3]) };
        site.record.lock().requests.push_back(Request::Scale(size));
        Some(format!("scale to {workers}..{}", size.max))
    }

    pub fn scale_twice(&mut self, site: &mut Site) -> Option<String> {
        // A run's only fault may take the workers that would be left.
        (site.scenario.fault_level != crate::FaultLevel::OneFault).then_some(())?;
        Some(self.scale(site)? + ", and then " + &self.scale(site)?)
    }

    pub fn tune(&mut self, site: &mut Site) -> Option<String> {
        site.is_storm().then_some(())?;
        let choices: [(&str, [u64; 2]); 7] = [
            ("batch_ms", [70, 450]),
            ("batch_bytes", [4_096, 5_000]),
            ("pull_bytes", [300, 50_000]),
            ("checkpoint_after_ms", [500, 4_000]),
            ("live_credit_bytes", [5_000, 1 << 30]),
            ("log_file_bytes", [4_096, 30_000]),
            ("snapshot_after_bytes", [2_000, 40_000]),
        ];
        let (name, values) = pick(&mut site.world.rng, &choices);
        let value = pick(&mut site.world.rng, &values);
        let settings = vec![(name.into(), Some(value))];
        site.record.lock().requests.push_back(Request::Tune { settings, retain_alerts: None });
        Some(format!("{name} is tuned to {value}"))
    }

    pub fn reshape(&mut self, site: &mut Site) -> Option<String> {
        let rng = &mut site.world.rng;
        let tiers = pick(rng, &[&Tier::ALL[..1], &Tier::ALL[1..], &Tier::ALL]);
        let counts = tiers
            .iter()
            .map(|&tier| (tier, GroupCount(Some(pick(rng, &[1, 2, 3, 4, 7])))))
            .collect();
        let news = format!("reshape to {counts:?}");
        site.record.lock().requests.push_back(Request::Reshape(counts));
        Some(news)
    }

    /// The first worker node stays, so that there is always one to hand over to.
    fn drain(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any(|job| matches!(job, Job::Worker(1..)))?;
        site.down_until[id] = self.soon(site);
        site.world.stop(id);
        Some(format!("{} gets SIGTERM", site.name(id)))
    }

    fn change_rules(&mut self, site: &mut Site) -> Option<String> {
        self.rules = rules::change(&self.rules, &mut site.world.rng);
        site.record.lock().requests.push_back(Request::SetRules(self.rules.clone()));
        Some("the rules change".into())
    }

    pub fn replace_lists(&mut self, site: &mut Site) -> Option<String> {
        crate::lists::replace(&mut self.rules, &mut site.world.rng);
        let mut record = site.record.lock();
        record.lists.extend(self.rules.lists.values().cloned());
        record.requests.push_back(Request::SetRules(self.rules.clone()));
        Some("lists are replaced".into())
    }

    pub(super) fn add_keeper(&mut self, site: &mut Site) -> Option<String> {
        let id =
            site.all(is_keeper).into_iter().find(|&id| site.down_until[id] == Duration::MAX)?;
        site.down_until[id] = site.world.now;
        if site.world.rng.bool() {
            return Some(format!("{} is added", site.name(id)));
        }
        let (mut other, rng) = (site.scenario.charter.clone(), &mut site.world.rng);
        (other.id, other.rules, other.shape.secret) = (2, rules::draw(rng), rng.u64(..));
        (other.shape.shards, other.shape.journals) = (pick(rng, &[8, 13]), rng.u16(1..=2));
        site.other_charters.insert(id, other);
        Some(format!("{} is added with another cluster's charter", site.name(id)))
    }

    /// Control turns this down unless there are keepers enough.
    fn retire_keeper(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any(is_keeper)?;
        let keeper = site.name(id).to_owned();
        let mut record = site.record.lock();
        record.requests.push_back(Request::Retire { keeper, retired: true });
        Some(format!("{} is retired", site.name(id)))
    }

    fn interrupt_ingest(&mut self, site: &mut Site) -> Option<String> {
        let id = site.any(|job| matches!(job, Job::Feeder(_)))?;
        site.world.stop(id);
        Some(format!("{} gets SIGTERM", site.name(id)))
    }

    fn read_all(&mut self, site: &mut Site) -> Option<String> {
        let id = Some(site.the(Job::Auditor)).filter(|&id| !site.world.is_up(id))?;
        site.start(id);
        Some("the whole log is read".into())
    }

    fn ask_without_the_right(&mut self, site: &mut Site) -> Option<String> {
        let id = Some(site.the(Job::UnauthorizedClient)).filter(|&id| !site.world.is_up(id))?;
        let name = site.scenario.sources[0].name.clone();
        let request = match site.world.rng.u8(..5) {
            0 => Request::Scale(PoolSize { min: 1, max: 1 }),
            1 => Request::SetRules(rules::draw(&mut site.world.rng)),
            2 => Request::Seal { source: name, session: None },
            3 => Request::Retire { keeper: "keeper0".into(), retired: false },
            _ => {
                let claim = Claim { name, live: false, after_session: None };
                Request::Register { sources: vec![claim], writer: 2 }
            }
        };
        let client = UnauthorizedClient::new(site.env(id), request);
        site.world.start(id, Box::new(client));
        site.world.strangers_until = self.soon(site);
        Some(format!(
            "forbidden and malformed frames come until {:.3?}",
            site.world.strangers_until
        ))
    }
}
