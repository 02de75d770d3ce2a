//! Input that follows no protocol, and state that is damaged or old.

use fastrand::Rng;
use seine_model::Direction;
use seine_protocols::Conversation;

use crate::harness::*;
use crate::patterns::pattern;

/// Pieces of each protocol, separated by `|`, so that random input gets deep into its reader.
const VOCABULARIES: &[(u16, &str)] = &[
    (21, "USER |PASS x\r\n|530 \r\n|530-|230 \r\n|220 |150 "),
    (23, "login: |Password: |incorrect|$ |>|\x7f"),
    (25, "AUTH PLAIN AGEAYg\r\n|AUTH LOGIN|YQ==|*|DATA|.|BDAT 3|535 \r\n|235 |354 |334 "),
    (53, "\0|\x01|\0\x14\0\0\x01\0\0\x01\0\0\0\0\0\0\x01a\0"),
    (
        80,
        "GET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n|POST /\r\n|HTTP/1.1 401 \r\n|\
        Content-Length: 0\r\n\r\n|content-length:|Transfer-Encoding: chunked\r\n\r\n|1f|0|;|\
        Authorization: |Basic |CONNECT |HT",
    ),
    (110, "USER |PASS x\r\n|APOP |AUTH PLAIN|AGEAYg|LIST|.|+OK \r\n|-ERR \r\n|+ "),
    (143, "a LOGIN |a AUTHENTICATE PLAIN|AGEAYg|\"|\\|{|3|+|}|{2}\r\n|a NO\r\n|a OK "),
    (443, "\x16\x03\x01\x01\0\x01\0\x01\0|\0|\0\0\0\0\0\0\0\0|\x01"),
    (22, "SSH-2.0-\r\n\0\0\0\x02\0\x15|\0\0|1234567890123456"),
    (993, "|1234567890123456"),
    (
        5060,
        "\nACK sip:\nCSeq: 1 REGISTER\nAuthorization: username=a\n|\nSIP/2.0 403 refused\nCSeq: 1 REGISTER\n|l: 3|\n\n",
    ),
];

fn babble(rng: &mut Rng, vocabulary: &str) -> Vec<Step> {
    let words: Vec<_> = vocabulary.split('|').chain(["\r\n", "\r\n", "\n", "\r", " "]).collect();
    let step = |_| {
        let (from_client, mut bytes) = (rng.bool(), Vec::new());
        for _ in 0..rng.u8(1..12) {
            match rng.u8(..40) {
                0 => bytes.extend(vec![b'a'; rng.usize(..1200)]),
                1..4 => bytes.push(rng.u8(..)),
                _ => bytes.extend(words[rng.usize(..words.len())].as_bytes()),
            }
        }
        match rng.u8(..40) {
            0 => Step::Gap { from_client, len: rng.u32(..) >> rng.u32(..32) },
            1 => Step::Close,
            _ => Step::Data { from_client, bytes },
        }
    };
    (0..30).map(step).collect()
}

#[test]
fn any_input_reads_the_same_however_it_is_split_and_saved() {
    let readers = readers(&[]);
    for &(port, vocabulary) in VOCABULARIES {
        let mut found = 0;
        for seed in 0..600 {
            let script = babble(&mut Rng::with_seed(seed), vocabulary);
            let plain = Player::plain().play(&readers, port, &script);
            let mut player = Player { thins: false, ..Player::varied(seed) };
            // SSH goes by where segments end.
            player.max_segment.take_if(|_| port == 22);
            assert_eq!(player.play(&readers, port, &script), plain, "port {port}, seed {seed}");
            found += plain.len();
        }
        assert!(found > 0 || [22, 443, 993].contains(&port), "port {port}");
    }
}

#[test]
fn thinning_changes_nothing_that_is_found_in_any_input() {
    let readers = readers(&[]);
    for &(port, vocabulary) in VOCABULARIES {
        for seed in 0..3000 {
            let script = babble(&mut Rng::with_seed(seed), vocabulary);
            let [whole, thinned] = [false, true].map(|thins| {
                Player { thins, reloads: false, ..Player::varied(seed) }
                    .play(&readers, port, &script)
            });
            assert_eq!(whole, thinned, "port {port}, seed {seed}");
        }
    }
}

#[test]
fn damaged_state_never_panics() {
    let readers = readers(&[pattern("never.{3}found", Direction::Either)]);
    let mut loaded = 0;
    for seed in 0..20_000 {
        let rng = &mut Rng::with_seed(seed);
        let (port, vocabulary) = VOCABULARIES[rng.usize(..VOCABULARIES.len())];
        let script = match port {
            22 => crate::ssh::connection("SSH-2.0-x", ">52 <52 >68 <68 >148 <68 >84 <68 >84 <36"),
            _ => babble(rng, vocabulary),
        };
        let (before, after) = script.split_at(rng.usize(..script.len()));
        let mut conversation = readers.open(port);
        Player::plain().resume(&readers, &mut conversation, port, before);
        let mut state = saved(&conversation);
        let at = rng.usize(..state.len());
        state[at] = rng.u8(..) >> rng.u8(..8);
        if let Ok(mut conversation) = postcard::from_bytes::<Conversation>(&state) {
            Player::plain().resume(&readers, &mut conversation, port, after);
            loaded += 1;
        }
    }
    assert!(loaded > 5000);
}

/// Recorded connections get deep into the binary protocols, which no vocabulary does.
#[test]
fn a_damaged_recording_reads_the_same_when_thinned_and_saved() {
    let (readers, mut rng, mut found) = (readers(&[]), Rng::with_seed(1), 0);
    for scene in crate::recorded::scenes().filter(|scene| !scene.is_udp) {
        for seed in 0..60 {
            let mut script = scene.connections[rng.usize(..scene.connections.len())].clone();
            for _ in 0..rng.u8(1..6) {
                let (index, other) = (rng.usize(..script.len()), rng.usize(..script.len()));
                match (rng.u8(..8), &mut script[index]) {
                    (0, _) => script.swap(index, other),
                    (1, &mut Step::Data { from_client, ref bytes }) => {
                        script[index] = Step::Gap { from_client, len: bytes.len() as u32 };
                    }
                    (_, Step::Data { bytes, .. }) => {
                        let at = rng.usize(..bytes.len()) >> rng.u8(..4);
                        bytes[at] = [0, 0xff, rng.u8(..)][rng.usize(..3)];
                    }
                    _ => {}
                }
            }
            let [whole, thinned] = [false, true].map(|is_changed| {
                let max_segment = [None, Some(40)][seed as usize % 2];
                let mut player = Player {
                    thins: is_changed,
                    reloads: is_changed,
                    max_segment,
                    ..Player::varied(seed)
                };
                player.play(&readers, scene.port, &script)
            });
            assert_eq!(whole, thinned, "{}, seed {seed}", scene.name);
            found += whole.len();
        }
    }
    assert!(found > 3000, "{found}");
}

#[test]
fn a_flood_of_commands_is_bounded_and_an_idle_flow_is_small() {
    let readers = readers(&[]);
    let user = "u".repeat(300);
    let floods = [
        (21, format!("USER {user}\r\nPASS x\r\n")),
        (25, format!("AUTH LOGIN {}\r\n", base64(&user))),
        (80, format!("GET / HTTP/1.1\r\nAuthorization: Basic {}\r\n\r\n", base64(&user))),
        (110, format!("APOP {user} x\r\n")),
        (143, format!("{user} LOGIN {user} x\r\n")),
    ];
    for (port, command) in floods {
        let mut conversation = readers.open(port);
        assert!(conversation.memory_bytes() <= 232, "port {port}: {}", conversation.memory_bytes());
        conversation.data(
            &readers,
            true,
            command.repeat(20_000).as_bytes(),
            Default::default(),
            &mut |_| {},
        );
        assert!((200_000..1_300_000).contains(&conversation.memory_bytes()), "port {port}");
        conversation.gap(false, 1);
        assert!(conversation.memory_bytes() < 500, "port {port}: {}", conversation.memory_bytes());
    }
}

/// Each sample was saved by 0.1.0 after the first list of steps.
#[test]
fn saved_samples_still_open() {
    let readers = readers(&[pattern("evil", Direction::FromClient)]);
    let ssh = crate::ssh::connection("SSH-2.0-x", ">52 <52 >68 <68 >148 <68 >148 <36");
    let samples = [
        (21, vec![up("USER a\r\nPASS b\r\n"), down("331 \r\n53")], vec![down("0 \r\n")], "-a"),
        (22, ssh[..14].to_vec(), ssh[14..].to_vec(), "-+"),
        (23, vec![down("login:"), up("a\nb\n"), down("Password: Wel")], vec![down("come")], "+a"),
        (
            25,
            vec![up("AUTH LOGIN YQ==\r\nx"), down("334 \r\n")],
            vec![up("\n"), down("535\n")],
            "-a",
        ),
        (53, vec![up(b"\0\x0f\0\0\0\0\0\x01\0\0\0\0\0\0\x01")], vec![up(b"a\0")], "ask a [] 0"),
        (
            80,
            vec![up("GET /\nAuthorization: Basic YTpi\n\nev")],
            vec![up("il"), down("HTTP/1.1 401\n\n")],
            "0 up-a",
        ),
        (110, vec![up("APOP a b\r\n"), down("+OK\r\n-E")], vec![down("RR\r\n")], "-a"),
        (143, vec![up("t LOGIN {2}\r\na")], vec![up("b c\r\n"), down("t OK\r\n")], "+ab"),
        (
            443,
            vec![up(b"\x16\x03\x01\x01\0\x01\0\x01\0"), up([0; 44])],
            vec![up(b"\0\0\0\0\x01a")],
            "hello a",
        ),
    ];
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/protocols/conversations.bin");
    let conversations: [seine_protocols::earlier::v1::Conversation; 9] =
        postcard::from_bytes(&std::fs::read(path).unwrap()).unwrap();
    for (conversation, (port, _, after, expected)) in conversations.into_iter().zip(samples) {
        let found = Player::plain().resume(&readers, &mut conversation.into(), port, &after);
        assert_eq!(names(&found).concat(), expected, "port {port}");
    }
}
