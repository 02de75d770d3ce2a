//! Keepers that are not what their names or charters say.

use std::fs;

use seine_drill::Process;
use seine_local::free_address;

use crate::fixture::{Lab, finish, until};
use crate::http::get;
use crate::offline::Dir;
use crate::restore::shell;

fn keeper(lab: &Lab, folder: &str, data: &str, address: &str) -> Process {
    lab.spawn(&format!("node --dir {folder} --data data-{data} --address {address}"))
}

/// The keeper `a` alone, and a worker node.
fn found(lab: &Lab, address: &str, flags: &str) -> [Process; 2] {
    lab.seine(&format!("init --keeper a={address} --shards 8 {flags}")).exits(0);
    let worker = lab.spawn("node --dir cluster/access/worker --workers 1");
    let nodes = [keeper(lab, "cluster/access/a", "a", address), worker];
    lab.seine("keepers found").exits(0);
    lab.status_when("the worker", |status| status["workers"] == 1 && status["settled"] == true);
    nodes
}

/// As in docs/security.md. It leaves the new authority's own folder in place.
const CHANGE_AUTHORITY: &str = r#"
    $SEINE init --dir new --keeper unused=localhost:1
    sed -n '/BEGIN CERT/,$p' cluster/authority.pem > old.crt
    sed -n '/BEGIN CERT/,$p' new/authority.pem > new.crt
    for folder in cluster cluster/access/*; do cat new.crt >> $folder/credential.pem; done
    cp new/authority.pem cluster/
    renew() {
        $SEINE grant --dir cluster $1 $2 --out $3
        cat $4 >> $3/credential.pem
    }
    for more in old.crt /dev/null; do
        renew keeper a cluster/access/a $more
        renew worker worker cluster/access/worker $more
        renew operator operator cluster $more
    done"#;

#[test]
fn after_a_change_of_authority_a_keeper_with_another_charter_takes_the_clusters_own() {
    const RULES: &str = "--set address_scan.threshold=3";
    const SOURCE: &str = "-r gen:rate=1k,seconds=3";
    let (lab, [a, b]) = (Lab::new(Dir::new()), [(); 2].map(|()| free_address()));
    let [first, worker] = found(&lab, &a, RULES);
    shell(&lab, CHANGE_AUTHORITY);
    drop((first, worker));
    let first = keeper(&lab, "cluster/access/a", "a", &a);
    lab.seine("status --dir cluster/access/reader").exits(1);

    lab.seine("grant --dir new keeper b --out b").exits(0);
    let _second = keeper(&lab, &format!("b --seed {a}"), "b", &b);
    lab.status_when("b", |status| status["keepers"].as_array().unwrap().len() == 2);
    lab.seine("keepers remove a").exits(0);
    drop(first);
    shell(&lab, &format!("sed -i s/{a}/{b}/ cluster/cluster.json cluster/access/*/cluster.json"));
    let _worker = lab.spawn("node --dir cluster/access/worker --workers 1");
    assert!(lab.seine("rules show").exits(0).stdout.contains("address_scan.threshold=3"));
    lab.seine(&format!("ingest {SOURCE} --wait")).exits(0);
    assert!(lab.equals_reference(&format!("{SOURCE} {RULES}")) > 0);
}

#[test]
fn a_second_keeper_of_one_name_and_one_with_another_clusters_data_are_turned_away() {
    let (lab, [a, b]) = (Lab::new(Dir::new()), [(); 2].map(|()| free_address()));
    let _nodes = found(&lab, &a, "--workers 1");
    lab.seine("grant keeper b --out b").exits(0);
    let _second = keeper(&lab, "b", "b", &b);
    let address_of_b = |status: &serde_json::Value| status["keepers"][1]["address"] == *b;
    lab.status_when("b", address_of_b);
    // Otherwise control could move to it later, and a new leader has not seen the twin.
    lab.seine("keepers remove a").exits(0);

    finish(keeper(&lab, "b", "twin", &free_address())).exits(1).says("already running");
    let status = lab.status();
    assert!(address_of_b(&status) && status.to_string().contains("keeper_doubled"), "{status}");

    let (other, [c, d]) = (Lab::new(Dir::new()), [(); 2].map(|()| free_address()));
    let nodes = found(&other, &c, "--workers 1");
    other.seine("grant keeper d --out d").exits(0);
    let http = free_address();
    let stranger = keeper(&other, &format!("d --http {http}"), "d", &d);
    until("its map", || get(&format!("http://{http}/readyz"), &[]).code == 200);
    drop((nodes, stranger));
    lab.seine("grant keeper d --out d").exits(0);
    fs::copy(lab.path("d/credential.pem"), other.path("d/credential.pem")).unwrap();
    finish(keeper(&other, &format!("d --seed {a}"), "d", &d)).exits(1).says("another cluster's");
    assert_eq!(lab.status()["keepers"].as_array().unwrap().len(), 2);
}
