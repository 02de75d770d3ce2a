//! `seine backup` and `seine restore`.

use std::fs;

use crate::fixture::{Lab, finish, until};
use crate::incidents::{list, shift};
use crate::offline::{Dir, Run};
use crate::restore::{flood, flooding};

fn restore(old: &Lab, new: &Lab) -> Run {
    new.seine(&format!("restore --workers 1 --from {}", old.path("backup").display()))
}

fn alerts(lab: &Lab) -> String {
    lab.seine("alerts").exits(0).stdout
}

#[test]
fn a_restored_cluster_has_the_alerts_rules_and_decisions_and_goes_on() {
    let old = shift();
    let heaviest = list(&old, "incidents")[0]["id"].clone();
    old.seine(&format!("incidents handle {}", heaviest.as_str().unwrap())).exits(0);
    old.seine("silence add --client 203.0.113.7 --for 1h --why pentest").exits(0);
    old.seine("rules apply --set address_scan.threshold=1").exits(0);
    fs::write(old.path("feed"), "192.0.2.7\nevil.example\n").unwrap();
    old.seine("lists load threats feed").exits(0);
    old.seine("reshape --tune batch_ms=70").exits(0);
    let forward =
        |lab: &Lab, file| lab.seine(&format!("forward --once --to {}", old.path(file).display()));
    forward(&old, "behind.json").exits(0);
    old.seine("backup --to backup").exits(0);
    old.seine("backup --to backup").exits(1).says("holds a backup already");
    let all_of = |lab: &Lab| {
        ["alerts", "incidents --json", "silence list", "blocklist", "rules show", "lists show"]
            .map(|command| lab.seine(command).exits(0).stdout)
    };
    let saved = all_of(&old);
    let count = saved[0].lines().count();
    flood(&old, 1, 1);
    forward(&old, "ahead.json").exits(0);
    restore(&old, &old).exits(1).says("already holds a cluster");
    old.seine("down").exits(0);

    let new = Lab::new(Dir::new());
    restore(&old, &new).exits(0);
    assert_eq!(all_of(&new), saved);
    let status = new.status();
    assert!(status["alerts"] == count && status["tuning"]["batch_ms"] == 70);
    for command in ["down", "up"] {
        new.seine(command).exits(0);
    }
    assert_eq!(all_of(&new), saved);

    flood(&new, 2, 2);
    let longer = alerts(&new);
    assert!(longer.len() > saved[0].len() && longer.starts_with(&saved[0]));
    restore(&old, &new).exits(0);
    forward(&new, "behind.json").exits(0);
    assert_eq!(fs::read_to_string(old.path("behind.json")).unwrap(), longer);
    forward(&new, "ahead.json").exits(1).says(&format!("--from {count}"));
}

#[test]
fn a_damaged_or_partial_backup_is_refused_by_name_and_makes_nothing() {
    let old = Lab::up(
        Dir::new(),
        "--keepers 1 --workers 1 --retain-alerts 50 --set address_scan.threshold=1",
    );
    (1..=3).for_each(|nth| flood(&old, nth, 1));
    old.seine("backup --to backup").exits(0);
    let new = Lab::new(Dir::new());
    for name in ["SHA256SUMS", "backup.json", "alerts-000000.json", "incidents-000001"] {
        let path = old.path("backup").join(name);
        let whole = fs::read(&path).unwrap();
        fs::write(&path, &whole[..whole.len() / 2]).unwrap();
        restore(&old, &new).exits(1).says(name);
        fs::remove_file(&path).unwrap();
        restore(&old, &new).exits(1).says(name);
        assert!(!new.cluster.dir.exists());
        fs::write(&path, whole).unwrap();
    }
    restore(&old, &new).exits(0);
    // Not even those that retention has dropped are saved again.
    (1..=3).for_each(|nth| new.seine(&flooding(nth, 1)).exits(3).says("late").stdout.clear());
    assert_eq!(alerts(&new), alerts(&old));
    assert!(!alerts(&new).contains(r#""log_offset":["0"]"#));
}

#[test]
fn a_restore_across_machines_shows_nothing_until_it_has_been_finished() {
    let old = Lab::up(Dir::new(), "--keepers 1 --workers 1 --set address_scan.threshold=1");
    flood(&old, 1, 1);
    old.seine("backup --to backup").exits(0);
    let (new, from) = (Lab::new(Dir::new()), old.path("backup"));
    let command =
        format!("restore --from {} --keeper a={}", from.display(), seine_local::free_address());
    let interrupted = new.spawn(&command);
    until("the folders", || interrupted.stderr().contains("seine node --dir worker"));
    drop(interrupted);
    let _keeper = new.spawn("node --dir cluster/access/a --data data");
    new.seine("keepers found").exits(0);
    new.seine("alerts").exits(1).says("restore has not finished");
    new.status_when("the problem", |status| status.to_string().contains("restore_unfinished"));
    new.seine(&format!("{command} --retain-alerts 7")).exits(2).says("--retain-alerts");
    finish(new.spawn(&command)).exits(0);
    assert_eq!(alerts(&new), alerts(&old));
}

#[test]
fn a_folder_whose_making_was_interrupted_is_made_again() {
    let old = Lab::up(Dir::new(), "--keepers 1 --workers 1");
    old.seine("backup --to backup").exits(0);
    let charter = seine_node::Access::open(&old.cluster.dir).unwrap().charter().unwrap();
    let new = Lab::new(Dir::new());
    let interrupt = |access: seine_node::Access| {
        access.grant(seine_net::Role::Keeper, "keeper-1", &access.dir.join("access/keeper-1"))?;
        Err::<(), _>(seine_node::Error::Other("killed".into()))
    };
    seine_node::found(&new.cluster.dir, &charter, interrupt).unwrap_err();
    new.seine("status").exits(1).says("holds no cluster");
    restore(&old, &new).exits(0);
}

#[test]
fn a_restore_ignores_no_flag_and_its_cluster_can_later_be_founded_anew() {
    let old = Lab::up(Dir::new(), "--keepers 1 --workers 1 --set address_scan.threshold=1");
    old.seine("backup --to backup").exits(0);
    let new = Lab::new(Dir::new());
    let restore = |flags: &str| {
        new.seine(&format!("restore --workers 1 --from {} {flags}", old.path("backup").display()))
    };
    restore("--set port_scan.treshold=77").exits(2);
    assert!(!new.cluster.dir.exists());
    restore("--set port_scan.threshold=77 --retain-alerts 9000").exits(0);
    assert!(new.seine("rules show").exits(0).stdout.contains("77"));
    restore("--retain-alerts 9001").exits(2).says("--retain-alerts");
    restore("--keeper a=localhost:1").exits(2).says("--keeper");
    assert_eq!(new.status()["retain_alerts"], 9_000);

    new.seine("down").exits(0);
    fs::remove_dir_all(new.cluster.dir.join("data/keeper-1")).unwrap();
    fs::create_dir(new.cluster.dir.join("data/keeper-1")).unwrap();
    new.seine("up").exits(0);
    assert_eq!(alerts(&new), "");
    flood(&new, 1, 1);
    assert_ne!(alerts(&new), "");
}

#[test]
fn an_earlier_restore_does_not_stand_for_a_later_one() {
    let old = Lab::up(Dir::new(), "--keepers 1 --workers 1 --set address_scan.threshold=1");
    flood(&old, 1, 1);
    old.seine("backup --to backup").exits(0);
    let restore = format!("restore --workers 1 --from {}", old.path("backup").display());
    let [first, second] = [(); 2].map(|()| Lab::new(Dir::new()));
    first.seine(&restore).exits(0);
    first.seine("down").exits(0);
    fs::remove_dir_all(first.cluster.dir.join("data/keeper-1")).unwrap();
    fs::create_dir(first.cluster.dir.join("data/keeper-1")).unwrap();
    first.seine(&restore).exits(0);
    assert_eq!(alerts(&first), alerts(&old));

    let interrupted = second.spawn(&format!("{restore} --keeper a=localhost:1"));
    until("the folders", || interrupted.stderr().contains("seine node --dir worker"));
    let [from, to] = [&first, &second].map(|lab| lab.cluster.dir.join("founded"));
    fs::copy(from, to).unwrap();
    assert!(!seine_node::Access::open(&second.cluster.dir).unwrap().may_have_been_founded());
}

#[test]
fn a_backup_that_retention_overtakes_is_still_whole() {
    let flags = "--keepers 1 --workers 1 --retain-alerts 250 --set address_scan.threshold=1";
    let lab = Lab::up(Dir::new(), flags);
    (1..=4).for_each(|nth| flood(&lab, nth, 1));
    // More alerts come before each of its first connections.
    let floods = std::cell::RefCell::new(5..=9);
    let patience = || {
        floods.borrow_mut().next().into_iter().for_each(|nth| flood(&lab, nth, 1));
        seine_node::Patience::new(None, |_| {})
    };
    let access = seine_node::Access::open(&lab.cluster.dir).unwrap();
    let saved = seine_backup::save(&access, &lab.path("backup"), patience).unwrap().alerts;
    assert!(saved.start > 0 && saved.end - saved.start >= 250, "{saved:?}");
}

#[test]
fn a_restore_onto_the_same_keepers_marks_its_credentials_as_another_clusters() {
    let lab = Lab::new(Dir::new());
    lab.seine("init --keeper a=localhost:1").exits(0);
    let mut charter = seine_node::Access::open(&lab.cluster.dir).unwrap().charter().unwrap();
    charter.shape.backup = Some(7);
    seine_node::found(&lab.path("restored"), &charter, Ok).unwrap();
    let marks = ["cluster", "restored"].map(|dir| {
        let credential = fs::read_to_string(lab.path(dir).join("credential.pem")).unwrap();
        credential.lines().nth(1).unwrap().to_owned()
    });
    assert!(marks[0] != marks[1] && marks[0].to_lowercase().contains("cluster"), "{marks:?}");
}
