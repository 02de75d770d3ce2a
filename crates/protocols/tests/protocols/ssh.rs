use fastrand::Rng;

use crate::harness::*;

const OPENSSH: &str = "SSH-2.0-OpenSSH_9.2p1";

fn record(message: u8, len: u32) -> Vec<u8> {
    [&len.to_be_bytes()[..], &[4, message], &vec![7; len as usize - 2]].concat()
}

/// A handshake, then ciphertext of the given sizes (`>` from the client), then the end.
pub fn connection(client: &str, sizes: &str) -> Vec<Step> {
    let mut rng = Rng::with_seed(1);
    let mut script = vec![
        up(format!("{client}\r\n")),
        down(format!("{OPENSSH}\r\n")),
        up(record(20, 1500)),
        down(record(20, 1076)),
        up(record(30, 44)),
        down([record(31, 188), record(21, 12), vec![7; 316]].concat()),
        up(record(21, 12)),
    ];
    for size in sizes.split(' ') {
        let bytes: Vec<u8> = (0..size[1..].parse().unwrap()).map(|_| rng.u8(..)).collect();
        script.push(if size.starts_with('>') { up(bytes) } else { down(bytes) });
    }
    script.push(Step::Close);
    script
}

fn verdicts(mut player: Player, port: u16, script: &[Step]) -> String {
    names(&player.play(&readers(&[]), port, script)).concat()
}

fn read(client: &str, sizes: &str) -> String {
    verdicts(Player::plain(), 22, &connection(client, sizes))
}

#[test]
fn real_openssh_logins_are_counted_under_each_cipher() {
    let mut wrong = Vec::new();
    for line in include_str!("openssh-sizes.txt").lines().filter(|line| !line.starts_with('#')) {
        let fields: Vec<_> = line.splitn(5, ' ').collect();
        // A documented limit: under 3DES, asking for a prompt is as long as sending a password.
        if fields[0].starts_with("3des") && fields[1].contains("prompt") {
            continue;
        }
        let count = |field: &str| field.parse().unwrap();
        let expected = "-".repeat(count(fields[2])) + &"+".repeat(count(fields[3]));
        for max_segment in [None, Some(1), Some(13)] {
            let player = Player { max_segment, thins: true, reloads: true, ..Player::plain() };
            let found = verdicts(player, 22, &connection(OPENSSH, fields[4]));
            if found != expected {
                wrong.push(format!("{found} in segments of {max_segment:?}: {line}"));
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

#[test]
fn a_try_counts_at_its_reply_on_any_port() {
    let script = connection("SSH-2.0-libssh", ">52 <52 >68 <68 >84 <68 >100 <68 >84 <36");
    for port in [22, 2222, 80, 21] {
        let found = Player::plain().play(&readers(&[]), port, &script);
        assert_eq!(found, [(12, "-".into()), (14, "-".into()), (16, "+".into())]);
    }
}

#[test]
fn a_disconnection_refuses_the_last_try() {
    assert_eq!(read("SSH-2.0-libssh", ">52 <52 >68 <68 >84 <68 >84 <132 >52"), "--");
    assert_eq!(read("SSH-2.0-libssh", ">52 <52 >68 <68 >52"), "");
}

#[test]
fn other_habits_of_clients_and_servers() {
    // No opening request, and the service asked for again.
    assert_eq!(read("SSH-2.0-paramiko_3", ">64 <64 >96 <80 >64 <64 >96 <48"), "-+");
    // EXT_INFO from both, the server's joined to its first FAILURE.
    assert_eq!(read(OPENSSH, ">68 >44 <44 >68 <316 >84 <52 >84 <52"), "--");
    // A banner in a segment of its own.
    assert_eq!(read(OPENSSH, ">44 <44 >68 <100 <52 >84 <52 >84 <28"), "-+");
    // The client's tap runs ahead of the server's.
    assert_eq!(read(OPENSSH, ">44 >68 >84 >84 <44 <52 <52 <28"), "-+");
    // A tool that only claims to be OpenSSH.
    assert_eq!(read(OPENSSH, ">52 <52 >68 <68 >100 <68 >100 <68 >100 <68"), "---");
}

#[test]
fn a_session_whose_start_was_missed_is_no_guessing() {
    let session = " >36 <36 >36 <36 >36 <52".repeat(20);
    assert_eq!(read(OPENSSH, &format!(">44 <44 >68 <52 >84 <656 >112 <44{session}")), "");
}

#[test]
fn a_close_does_not_end_the_reading() {
    let mut script = connection(OPENSSH, ">44 <44 >68 <52 >84 <52 >84 <52");
    script.insert(11, Step::Close);
    assert_eq!(verdicts(Player::plain(), 22, &script), "--");
}

#[test]
fn thinning_changes_nothing_however_segments_fall() {
    let script = connection(OPENSSH, ">44 <44 >68 <52 >84 <52 >84 <28");
    // Only the handshake: one cut in ciphertext can look like two messages.
    check_every_cut(22, &script, 7, &["-", "+"]);
    for seed in 0..500 {
        let player = Player { thins: true, ..Player::varied(seed) };
        assert_eq!(verdicts(player, 22, &script), "-+", "seed {seed}");
    }
}
