//! One password has one digest, whatever carries it.

use seine_protocols::{Context, PasswordKey};

use crate::databases::{MYSQL_GREETING, mysql_login};
use crate::harness::*;

/// The digest of each login, with the script cut into segments of this many bytes.
fn digests(port: u16, script: &[Step], key: u64, segment_bytes: usize) -> Vec<u64> {
    let (readers, mut found) = (readers(&[]), Vec::new());
    let context = Context { key: PasswordKey([key, 0]), ..Context::default() };
    let mut conversation = readers.open(port);
    for step in script {
        let Step::Data { from_client, bytes } = step else { continue };
        for segment in bytes.chunks(segment_bytes) {
            conversation.data(&readers, *from_client, segment, context, &mut |finding| {
                found.extend(finding.data.field("password").map(|digest| digest.number()));
            });
            conversation = postcard::from_bytes(&saved(&conversation)).unwrap();
        }
    }
    found
}

fn tries(password: &str) -> Vec<(u16, Vec<Step>)> {
    let (len, quoted) = (password.len(), password.replace('"', "\\\""));
    let plain = base64(format!("\0ann\0{password}"));
    let imap = |command: String| (143, vec![up(command), down("a NO\r\n")]);
    let redis = |command: String| (6379, vec![up(command), down("-WRONGPASS\r\n")]);
    let postgres = vec![
        up(b"\0\0\0\x12\0\x03\0\0user\0ann\0\0"),
        down(b"R\0\0\0\x08\0\0\0\x03"),
        up([&[b'p', 0, 0, 0, len as u8 + 5], password.as_bytes(), &[0]].concat()),
        down(b"E\0\0\0\x0cC28P01\0\0"),
    ];
    vec![
        (21, vec![up(format!("PASS {password}\r\r\n")), down("530\r\n")]),
        (23, vec![down("Password: "), up(format!("{password}\r\0")), down("incorrect")]),
        (25, vec![up(format!("AUTH PLAIN {plain}\r\n")), down("535\r\n")]),
        (
            25,
            vec![up(format!("AUTH LOGIN YQ==\r\n{}\n", base64(password))), down("334\r\n535\r\n")],
        ),
        (110, vec![down("+OK\r\n"), up(format!("PASS {password}\n")), down("-ERR\r\n")]),
        (
            110,
            vec![down("+OK\r\n"), up(format!("AUTH PLAIN\r\n{plain}\r\n")), down("+ \r\n-ERR\r\n")],
        ),
        imap(format!("a LOGIN ann \"{quoted}\"\r\n")),
        imap(format!("a LOGIN {{3+}}\r\nann {{{len}+}}\r\n{password}\r\n")),
        imap(format!("a AUTHENTICATE PLAIN {} {}\r\n", &plain[..7], &plain[7..])),
        redis(format!("*2\r\n$4\r\nAUTH\r\n${len}\r\n{password}\r\n")),
        redis(format!("auth ann \"{quoted}\"\r\n")),
        (5432, postgres),
    ]
}

#[test]
fn a_digest_depends_on_the_password_and_the_key_alone() {
    let mut seen = vec![0];
    for (password, key) in [("hun \"ter2", 1), ("hun \"ter3", 1), ("hun \"ter2", 2), ("", 1)] {
        let mut all = Vec::new();
        for (port, script) in tries(password) {
            for segment_bytes in [1, 5, 1000] {
                let found = digests(port, &script, key, segment_bytes);
                all.extend(&found);
                assert_eq!(found, all[..1], "{password:?} on port {port}: {script:?}");
            }
        }
        assert!(!seen.contains(&all[0]));
        seen.push(all[0]);
    }
}

#[test]
fn an_answer_to_a_challenge_has_no_digest() {
    let script =
        [up(format!("AUTH CRAM-MD5\r\n{}\r\n", base64("cy 0123"))), down("334\r\n535\r\n")];
    assert_eq!(digests(25, &script, 1, 1000), [0]);
}

#[test]
fn mysql_shows_only_that_no_password_was_sent() {
    let empty = digests(21, &[up("PASS \r\n"), down("530\r\n")], 1, 40);
    for segment_bytes in [7, 20, 100] {
        let refused = |scramble: &[u8], number| {
            let refusal = [&[9, 0, 0, number][..], b"\xff\xa2\x06#28000"].concat();
            let script = [down(MYSQL_GREETING), mysql_login("ann"), up(scramble), down(refusal)];
            digests(3306, &script, 1, segment_bytes)
        };
        assert_eq!(refused(b"\0db\0", 2), empty);
        assert_eq!([refused(b"\x02\0\0", 2), refused(b"\0", 4)], [[0], [0]]);
    }
}
