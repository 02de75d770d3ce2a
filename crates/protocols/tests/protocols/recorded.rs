//! What real clients and servers sent each other.

use base64::prelude::{BASE64_STANDARD, Engine};

use crate::harness::*;
use crate::sip::over_udp_with;

pub struct Scene {
    pub name: &'static str,
    pub is_udp: bool,
    pub port: u16,
    pub expected: &'static str,
    pub connections: Vec<Vec<Step>>,
}

fn step(word: &str) -> Step {
    if word == "F" {
        return Step::Close;
    }
    let (start, len) = word[1..].split_once('*').unwrap_or((&word[1..], "0"));
    let mut bytes = BASE64_STANDARD.decode(start).unwrap();
    bytes.resize(bytes.len().max(len.parse().unwrap()), 0xa5);
    Step::Data { from_client: word.starts_with('>'), bytes }
}

pub fn scenes() -> impl Iterator<Item = Scene> {
    include_str!("recorded.txt").lines().filter(|line| !line.starts_with('#')).map(|line| {
        let [name, transport, port, expected, words] = Vec::from_iter(line.splitn(5, ' '))[..]
        else {
            panic!("{line}")
        };
        let connections =
            words.split('|').map(|words| words.split_whitespace().map(step).collect());
        Scene {
            name,
            is_udp: transport == "udp",
            port: port.parse().unwrap(),
            expected: expected.trim_start_matches('.'),
            connections: connections.collect(),
        }
    })
}

impl Scene {
    fn read(&self, port: u16, seed: Option<u64>) -> String {
        let readers = if self.expected.starts_with('?') { user_readers() } else { readers(&[]) };
        let read = |script: &Vec<Step>| match self.is_udp {
            true => over_udp_with(&readers, port, script),
            false => {
                let mut player = seed.map_or_else(Player::plain, Player::varied);
                Vec::from_iter(player.play(&readers, port, script).into_iter().map(|found| found.1))
            }
        };
        let found = self.connections.iter().flat_map(read);
        found.filter(|name| !name.starts_with("hello") && name != "port_announced").collect()
    }
}

fn check_all(read: impl Fn(&Scene) -> Option<String>) {
    let is_wrong = |scene: Scene| {
        let found = read(&scene).filter(|found| found != scene.expected)?;
        Some(format!("{}: {found:?}, not {:?}", scene.name, scene.expected))
    };
    let wrong = Vec::from_iter(scenes().filter_map(is_wrong));
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn each_login_is_judged_as_its_password_deserves() {
    check_all(|scene| Some(scene.read(scene.port, None)));
}

#[test]
fn segments_thinning_and_saving_change_nothing() {
    (0..10).for_each(|seed| check_all(|scene| Some(scene.read(scene.port, Some(seed)))));
}

#[test]
fn each_protocol_is_known_on_any_port() {
    // Nothing but its port says what a stream of TLS carries.
    let shows_itself = |scene: &Scene| ![465, 993, 995, 5433].contains(&scene.port);
    for seed in [None, Some(1), Some(2)] {
        check_all(|scene| shows_itself(scene).then(|| scene.read(4242, seed)));
    }
}

#[test]
fn no_state_holds_a_password() {
    for scene in scenes().filter(|scene| !scene.is_udp) {
        for script in &scene.connections {
            ["wrong-", "right-"]
                .iter()
                .for_each(|secret| check_forgets(scene.port, script, secret));
        }
    }
}
