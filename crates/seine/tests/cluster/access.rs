//! A cluster made with `init` and `node`, and who may do what in it.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use seine_drill::{Process, Signal};
use seine_local::free_address;

use crate::fixture::{Lab, finish};
use crate::offline::Dir;

const SOURCE: &str = "-r gen:rate=10k,seconds=6";

fn init(lab: &Lab, dir: &str, addresses: &[String; 3]) {
    let [a, b, c] = addresses;
    lab.seine(&format!("init --dir {dir} --keeper a={a} --keeper b={b} --keeper c={c}")).exits(0);
}

fn worker(lab: &Lab, name: &str) -> Process {
    lab.spawn(&format!("node --dir cluster/access/worker --name {name} --workers 2"))
}

#[test]
fn nodes_join_by_themselves_and_each_credential_does_only_its_job() {
    let (lab, addresses) = (Lab::new(Dir::new()), [(); 3].map(|()| free_address()));
    init(&lab, "cluster", &addresses);
    let [mut first, _second] = ["first", "second"].map(|name| worker(&lab, name));
    let _keepers = ["a", "b", "c"]
        .map(|name| lab.spawn(&format!("node --dir cluster/access/{name} --data data-{name}")));
    lab.seine("keepers found").exits(0);
    lab.status_when("both nodes", |status| status["workers"] == 4 && status["settled"] == true);

    let (reader, ingress) = ("--dir cluster/access/reader", "--dir cluster/access/ingress");
    lab.seine(&format!("ingest {SOURCE} {reader}")).exits(1).says("may not");
    for access in [reader, ingress] {
        for change in ["scale 1", "seal tap0", "keepers remove a"] {
            lab.seine(&format!("{change} {access}")).exits(1).says("may not");
        }
        lab.seine(&format!("grant operator me --out mine {access}")).exits(1);
        lab.seine(&format!("node {access}")).exits(2);
    }
    let status = lab.status();
    assert_eq!([&status["workers"], &status["packets"]["offered"]], [4, 0]);

    lab.seine(&format!("ingest {SOURCE} --wait {ingress}")).exits(0);
    first.signal(Signal::TERM).unwrap();
    finish(first).exits(0);
    lab.status_when("one node", |status| status["workers"] == 2 && status["settled"] == true);
    let alerts = lab.equals_reference(SOURCE);
    assert_eq!(lab.seine(&format!("alerts {reader}")).exits(0).alerts().len(), alerts);
    let long_search = format!("alerts --subject {} {reader}", "x".repeat(70_000));
    lab.seine(&long_search).exits(1).says("is over the limit");
    lab.seine(&format!("status {reader}")).exits(0);
    lab.seine("scale 1").exits(0);
    lab.seine("scale 9").exits(1).says("can run only 2");
}

#[test]
fn another_clusters_credential_and_a_stranger_are_turned_away() {
    let lab = Lab::up(Dir::new(), "--workers 2");
    let addresses: Vec<_> = lab.nodes("keeper").into_iter().map(|node| node.address).collect();
    init(&lab, "other", &addresses.clone().try_into().unwrap());
    let _worker = lab.spawn("node --dir other/access/worker --name foreign");
    let _ingest = lab.spawn(&format!("ingest {SOURCE} --dir other"));
    for address in &addresses {
        TcpStream::connect(address).unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    }
    let turned_away = lab.seine("status --dir other").exits(1).stdout;
    assert!(turned_away.contains("UnknownIssuer"), "{turned_away}");
    let status = lab.status();
    assert_eq!([&status["workers"], &status["packets"]["offered"]], [2, 0]);
    assert!(!status.to_string().contains("foreign"));

    fs::remove_file(lab.path("other/credential.pem")).unwrap();
    lab.seine("alerts --dir other").exits(1).says("credential.pem");
    lab.seine(&format!("ingest {SOURCE} --wait")).exits(0);
    lab.equals_reference(SOURCE);
}
