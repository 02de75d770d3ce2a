//! Keepers that share a name or an address, or change theirs.

use std::time::Duration;

use seine_cluster::{AlertReader, Request, Search};

use crate::check::check;
use crate::faults::is_whole;
use crate::run::Run;
use crate::scenario::{FaultLevel, Feed, Scenario, WARM_UP, keeper};
use crate::site::{Job, Site};
use crate::world::{LinkFault, ProcessId, Program, Side};

const FOR_GOOD: Duration = Duration::from_secs(1_000_000);

/// Three replicas under traffic. The keepers are the first processes.
fn running(founders: usize) -> Run {
    let (mut scenario, rng) = Scenario::long_and_calm(|scenario| {
        let charter = &scenario.charter;
        (charter.founders.len(), charter.shape.replicas) == (founders, 3)
            && scenario.sources[0].feed == Feed::Paced
    });
    (scenario.fault_level, scenario.spare_keepers) = (FaultLevel::Storm, 0);
    scenario.charter.shape.tuning.replace_keeper_after_ms = 60_000;
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(2 * WARM_UP, |_| None).unwrap();
    run
}

impl Run {
    fn wait(&mut self, seconds: u64) {
        self.wait_until(self.site.world.now + Duration::from_secs(seconds), |_| None).unwrap();
    }

    fn cut_off(&mut self, id: ProcessId, seconds: u64) {
        let (side, until) =
            (Side::from_iter([id]), self.site.world.now + Duration::from_secs(seconds));
        self.site.world.links.add_fault(side, side.others(), LinkFault::Cut, until);
        self.site.world.links.add_fault(side.others(), side, LinkFault::Cut, until);
    }

    fn keeps_every_promise(mut self) {
        self.converge().unwrap();
        self.audit().unwrap();
        check(&self.site.scenario, &self.site.record.lock()).unwrap();
    }
}

#[test]
fn a_keeper_at_a_new_address_ends_an_outage() {
    for moved in [2..3, 1..3] {
        let mut run = running(3);
        (0..3).for_each(|id| run.site.world.cut_power(id));
        moved.for_each(|id| _ = run.site.vacate(id));
        run.keeps_every_promise();
    }
}

#[test]
fn the_only_keeper_of_control_is_found_at_a_new_address() {
    let (mut scenario, rng) = Scenario::long_and_calm(|it| it.sources[0].feed == Feed::Paced);
    (scenario.fault_level, scenario.spare_keepers) = (FaultLevel::Storm, 0);
    scenario.charter.founders = (0..2).map(keeper).collect();
    scenario.charter.shape.replicas = 1;
    let mut run = Run::new(Site::new(scenario, rng));
    run.wait_until(2 * WARM_UP, |_| None).unwrap();
    let moved = run.leader_of("control");
    run.site.world.kill(moved);
    run.site.vacate(moved);
    run.keeps_every_promise();
}

#[test]
fn a_new_keeper_takes_a_dead_ones_place_at_its_address() {
    for dead in 0..3 {
        let mut run = running(3);
        run.site.world.kill(dead);
        run.site.down_until[dead] = FOR_GOOD;
        let heir = run.site.add(Job::Keeper(3), "keeper3", Duration::ZERO);
        run.site.world.processes[heir].address = run.site.vacate(dead);
        run.wait(2);
        let retire = Request::Retire { keeper: format!("keeper{dead}"), retired: true };
        run.site.record.lock().requests.push_back(retire);
        run.wait(10);
        let status = run.status();
        assert!(is_whole(&status) && status.keepers[dead].replicas == 0, "{:?}", status.groups);
    }
}

/// The old machine has missed entries that only its replacement and one other keeper hold.
#[test]
fn a_machine_that_was_given_up_does_not_vote_when_it_wakes() {
    for shares_address in [true, false] {
        let mut run = running(3);
        run.site.world.processes[2].paused_until = run.site.world.now + Duration::from_secs(8);
        let new = run.site.add(Job::Keeper(2), "replacement", Duration::ZERO);
        if shares_address {
            run.site.world.processes[new].address = run.site.vacate(2);
        }
        run.wait(6);
        assert!(is_whole(&run.status()));
        run.cut_off(1, 2);
        run.wait(2);

        run.site.world.kill(new);
        run.site.down_until[new] = FOR_GOOD;
        run.site.vacate(new);
        run.site.world.processes[2].address = "keeper2".into();
        run.cut_off(0, 7);
        run.keeps_every_promise();
    }
}

#[test]
fn a_second_keeper_of_one_name_stays_named_through_an_election() {
    let mut run = running(3);
    let is_named =
        |run: &Run| run.status().problems.iter().any(|it| it.contains("a second keeper"));
    let leader = run.leader_of("control");
    let double = run.site.add(Job::Keeper((leader + 1) % 3), "double", FOR_GOOD);
    run.site.start(double);
    let deadline = run.site.world.now + Duration::from_secs(5);
    assert!(run.wait_until(deadline, |run| is_named(run).then_some(())).unwrap());
    run.wait(3);
    run.site.world.kill(leader);
    run.wait(5);
    assert!(is_named(&run));
    run.wait(10);
    assert!(!is_named(&run));
}

impl Program for AlertReader {
    fn has_exited(&self) -> bool {
        !self.keepers().is_empty()
    }
}

#[test]
fn a_seed_without_control_leads_past_any_dead_keeper() {
    for dead in 0..3 {
        let mut run = running(4);
        run.converge().unwrap();
        let groups = run.status().groups;
        let members = &groups.iter().find(|group| group.name == "control").unwrap().members;
        let seed = run.status().keepers.into_iter().find(|it| !members.contains(&it.name)).unwrap();
        let (dead, client) =
            (run.site.world.find(&members[dead]).unwrap(), run.site.the(Job::Auditor));
        run.site.world.kill(dead);
        run.site.down_until[dead] = FOR_GOOD;
        run.wait(3);
        let reader = AlertReader::new(vec![seed.address], 1, Search::all_from(0), true);
        run.site.world.start(client, Box::new(reader));
        run.wait(2);
        assert!(!run.site.world.is_up(client));
    }
}
