//! A second sight of every packet changes no event but `packet`, and a miss that is marked as `repeated`.

use seine_flow::Config;
use seine_model::Checksum;
use seine_model::EventKind::{self, *};

use crate::dialogues;
use crate::harness::*;

const DELAYS_US: [u64; 9] = [0, 100, 1500, 2500, 4500, 7500, 12_500, 50_000, 249_000];

fn scenes() -> Vec<(&'static str, Talk)> {
    let [mut refused, mut half_open] = [22; 2].map(Talk::tcp);
    refused.flags(UP, SYN).at(1).flags(DOWN, RST | ACK);
    half_open.flags(UP, SYN).at(1).flags(DOWN, SYN | ACK).at(2).flags(UP, RST);
    let mut conflicts = Talk::ftp();
    for nth in 1..6 {
        let seq = conflicts.seq[1];
        conflicts.at(3 * nth).say(UP, "NOOP  \r\n").send(UP, ACK, seq, b"USER a\r\n");
        conflicts.at(3 * nth + 2).say(DOWN, "331 go on\r\n");
    }
    let searched = dialogues::talk(9999, [(UP, "evil".into()), (DOWN, "evil".into())]);
    let more = [
        ("refused", refused),
        ("half", half_open),
        ("conflicts", conflicts),
        ("searched", searched),
    ];
    dialogues::all().into_iter().chain(more).collect()
}

pub fn renumber(sent: &mut Sent, shift: u32) {
    let number = if sent.header.src == CLIENT { &mut sent.header.seq } else { sent.tcp_fields().0 };
    *number = number.wrapping_add(shift);
}

/// A firewall between the taps adds `shift` to the client's numbers.
fn seen_twice(talk: &Talk, delay_us: u64, shift: u32) -> Talk {
    let mut both = Talk::tcp(0);
    for mut copy in talk.trace.iter().cloned() {
        both.trace.push(copy.clone());
        copy.header.stamp.time += delay_us * 1000;
        copy.header.stamp.source = 1;
        renumber(&mut copy, shift);
        both.trace.push(copy);
    }
    both.trace.sort_by_key(|sent| sent.header.stamp);
    both
}

fn check(shift: u32) {
    let kinds = Vec::from_iter(EventKind::ALL.iter().copied().filter(|it| *it != Packet));
    let config: Config = searching("evil", 9999, &kinds);
    let counts = |it: &Seen| it.kind != ContactMissed || !it.marks.contains(&"repeated");
    let said = |talk: &Talk| {
        Vec::from_iter(
            talk.run(&config)
                .0
                .into_iter()
                .filter(counts)
                .map(|it| (it.kind, it.text, it.is_spoofable)),
        )
    };
    let mut wrong = Vec::new();
    for (name, talk) in scenes() {
        let once = said(&talk);
        let mut twice = DELAYS_US.iter().map(|&it| (it, said(&seen_twice(&talk, it, shift))));
        let other = twice.find(|(_, twice)| *twice != once);
        wrong.extend(other.map(|(delay, twice)| format!("{name} after {delay} us: {twice:?}")));
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn a_second_tap_changes_no_event() {
    check(0);
}

#[test]
fn nor_does_one_behind_a_firewall() {
    check(123_456_789);
}

/// The slower tap sees one direction, so it has no copy of the whole close.
#[test]
fn a_copy_of_half_a_handshake_hides_no_later_syn() {
    let closes: [&[(bool, u8)]; 3] =
        [&[(UP, RST)], &[(UP, ACK), (DOWN, RST)], &[(UP, FIN | ACK), (DOWN, FIN | ACK)]];
    for (close, side) in closes.into_iter().flat_map(|it| [(it, CLIENT), (it, SERVER)]) {
        for later_ms in [1500, 60_000] {
            let mut talk = Talk::tcp(21);
            talk.flags(UP, SYN).flags(DOWN, SYN | ACK);
            close.iter().for_each(|&(up, flags)| _ = talk.flags(up, flags));
            let mut both = seen_twice(&talk, 100_000, 0);
            both.trace.retain(|it| it.header.stamp.source == 0 || it.header.src == side);
            both.ends = talk.ends;
            both.at(later_ms).send(UP, SYN, 99_000_000, &[]);
            assert_eq!(both.attempts(), [(AttemptAnswered, 0), (AttemptFailed, later_ms + 1000)]);
        }
    }
}

#[test]
fn a_real_connection_in_the_place_of_such_a_copy_is_read_for_as_long_as_it_lasts() {
    let mut talk = Talk::ftp();
    talk.guess("ann").flags(UP, FIN | ACK).flags(DOWN, FIN | ACK).at(100).seq = [5 << 20, 9 << 20];
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).say(DOWN, "220 ready\r\n").guess("bob");
    talk.at(4000).say(UP, "USER eve\r\n").say(DOWN, "331 go on\r\n");
    talk.at(60_000).say(UP, "PASS guess\r\n").say(DOWN, "530 no\r\n");
    assert_eq!(crate::order::logins(talk.trace), ["-ann", "-bob", "-eve"]);
}

/// What becomes of so many segments with data and no handshake, whose copies come in that source.
fn contacts_of_stray_data(segments: usize, delay_us: u64, source: u16) -> Vec<EventKind> {
    let mut talk = Talk::tcp(9000);
    (0..segments).for_each(|_| _ = talk.say(UP, "abcdefgh"));
    let mut both = seen_twice(&talk, delay_us, 0);
    both.trace.iter_mut().for_each(|sent| sent.header.stamp.source *= source);
    Vec::from_iter(both.events(&[ContactMade, ContactMissed]).into_iter().map(|it| it.0))
}

#[test]
fn a_second_taps_copy_of_a_stray_probe_is_not_more_data() {
    for delay_us in DELAYS_US {
        assert_eq!(contacts_of_stray_data(1, delay_us, 1), [ContactMissed], "{delay_us}");
        assert_eq!(contacts_of_stray_data(2, delay_us, 1), [], "{delay_us}");
    }
}

#[test]
fn nor_is_one_in_the_same_source() {
    for delay_us in [0, 300, 4000] {
        assert_eq!(contacts_of_stray_data(1, delay_us, 0), [ContactMissed], "{delay_us}");
        assert_eq!(contacts_of_stray_data(2, delay_us, 0), [], "{delay_us}");
    }
}

#[test]
fn a_copy_of_a_probe_with_data_changes_nothing_whatever_its_flags() {
    for flags in [ACK, FIN, FIN | ACK, 0] {
        let mut talk = Talk::tcp(9000);
        talk.send(UP, flags, 1, b"abcdefgh");
        let mut both = seen_twice(&talk, 300, 0);
        both.trace.iter_mut().for_each(|sent| sent.header.stamp.source = 0);
        let kinds = [ContactMade, ContactMissed];
        assert_eq!(both.events(&kinds), talk.events(&kinds), "{flags}");
    }
}

#[test]
fn a_datagram_in_fragments_is_known_by_its_id() {
    let mut talk = Talk::new(seine_model::proto::UDP, 53);
    talk.say(DOWN, b"ab\x81\x83\0\x01\0\0\0\0\0\0\x01a\x01b\0\0\x01\0\x01").fragment_backwards();
    talk.trace.iter_mut().flat_map(|it| &mut it.header.fragment).for_each(|it| it.id = 77);
    let mut copies = talk.trace.clone();
    copies.iter_mut().for_each(|copy| copy.header.stamp.time += 10 * MS);
    talk.trace.extend(copies);
    assert_eq!(talk.events(&[Nxdomain]), [(Nxdomain, 0)]);
}

/// What its readers and its contact say, in any order.
fn findings(talk: &Talk) -> Vec<String> {
    let kinds = [
        ContactMade,
        ContactMissed,
        ContactLost,
        LoginFailed,
        LoginSucceeded,
        ShortSession,
        LongSession,
        KeyRefused,
        TlsHello,
        Nxdomain,
        StreamMatch,
        StreamAnomaly,
        AttemptFailed,
    ];
    let events = talk.run(&searching("evil", 9999, &kinds)).0.into_iter();
    let mut found =
        Vec::from_iter(events.map(|it| format!("{:?} {}", it.kind, it.text.escape_ascii())));
    found.sort();
    found
}

/// `losses` gives the sets of frames that one tap misses, of so many.
fn check_losses(losses: impl Fn(u32) -> Vec<Vec<u32>>) {
    let mut scenes = scenes();
    scenes.retain(|(name, _)| *name != "conflicts");
    check_losses_in(&scenes, 200_000, losses);
}

fn check_losses_in(scenes: &[(&str, Talk)], most_us: u64, losses: impl Fn(u32) -> Vec<Vec<u32>>) {
    let mut wrong = Vec::new();
    for (name, talk) in scenes {
        let once = findings(talk);
        for missed in losses(talk.trace.len() as u32) {
            for (source, delay_us) in [(0, 100), (0, 3500), (0, most_us), (1, most_us)] {
                let mut both = seen_twice(talk, delay_us, 0);
                both.trace.retain(|Sent { header, .. }| {
                    header.stamp.source != source || !missed.contains(&header.stamp.tie)
                });
                let twice = findings(&both);
                if twice != once {
                    wrong.push(format!(
                        "{name}, {missed:?} at tap {source}, {delay_us} us: {twice:?}, not {once:?}"
                    ));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn either_tap_may_miss_any_frame() {
    check_losses(|frames| Vec::from_iter((0..frames).map(|nth| vec![nth])));
}

#[test]
fn also_if_checksums_are_offloaded_or_broken() {
    for (checksum, senders) in [
        (Checksum::Unknown, &[CLIENT][..]),
        (Checksum::Wrong, &[CLIENT]),
        (Checksum::Wrong, &[SERVER]),
        (Checksum::Wrong, &[CLIENT, SERVER]),
    ] {
        let mut scenes = dialogues::all();
        let all = scenes.iter_mut().flat_map(|(_, talk)| &mut talk.trace);
        let flawed = all.filter(|sent| senders.contains(&sent.header.src));
        flawed.for_each(|sent| *sent.tcp_fields().2 = checksum);
        // After the first turns, such segments are trusted.
        check_losses_in(&scenes, 200_000, |_| Vec::from_iter((0..9).map(|nth| vec![nth])));
    }
}

#[test]
fn or_all_from_some_frame_on() {
    check_losses(|frames| Vec::from_iter((1..frames).map(|nth| (nth..frames).collect())));
}

#[test]
fn or_the_whole_handshake() {
    let mut scenes = scenes();
    scenes.retain(|(name, _)| *name != "conflicts");
    for most_us in [99_000, 200_000, 249_000] {
        check_losses_in(&scenes, most_us, |_| {
            vec![vec![1], vec![0, 1], vec![0, 1, 2], vec![0, 1, 2, 3]]
        });
    }
}

#[test]
fn a_copy_does_not_hasten_a_contact() {
    let config =
        Config::new(&seine_model::Needs { scores: true, ..needs(&[ContactMade, ContactMissed]) })
            .unwrap();
    for (name, talk) in scenes() {
        assert_eq!(seen_twice(&talk, 100_000, 0).run(&config).0, talk.run(&config).0, "{name}");
    }
}

#[test]
fn either_tap_may_cut_frames() {
    let mut wrong = Vec::new();
    let padded = |text: &str| Vec::from("x y ".repeat(25) + text);
    let request = format!(
        "POST / HTTP/1.1\r\nA: {:100}\r\nAuthorization: Basic YTpi\r\nContent-Length: 104\r\n\r\n",
        "a"
    );
    let refusal = format!("HTTP/1.1 401 No\r\nA: {:100}\r\nContent-Length: 0\r\n\r\n", "a");
    let post = [(UP, request.into()), (UP, padded("evil")), (DOWN, refusal.into())];
    let more = [
        ("searched", dialogues::talk(9999, [(UP, padded("evil")), (DOWN, padded("evil"))])),
        (
            "searched noise",
            dialogues::talk(9999, [UP, DOWN].map(|up| (up, [&[1; 100][..], b"evil"].concat()))),
        ),
        ("searched body", dialogues::talk(9999, post.clone())),
        ("http off its ports", dialogues::talk(8123, post)),
    ];
    for (name, talk) in dialogues::all().into_iter().chain(more) {
        let once = findings(&talk);
        for (source, delay_us, kept) in
            [(0, 100, 74), (0, 3500, 74), (0, 200_000, 74), (0, 200_000, 14), (1, 3500, 14)]
        {
            let mut both = seen_twice(&talk, delay_us, 0);
            let cut = both.trace.iter_mut().filter(|sent| sent.header.stamp.source == source);
            cut.for_each(|sent| sent.payload.truncate(kept));
            let twice = findings(&both);
            if twice != once {
                wrong.push(format!(
                    "{name}, {kept} bytes at tap {source}, {delay_us} us: {twice:?}, not {once:?}"
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn a_cut_start_that_passes_for_a_padded_command_hides_no_pattern() {
    let talk =
        dialogues::talk(9999, [(UP, format!("{:100}evil", "x").into()), (DOWN, "no".into())]);
    let mut both = seen_twice(&talk, 3500, 0);
    let cut = both.trace.iter_mut().filter(|sent| sent.header.stamp.source == 0);
    cut.for_each(|sent| sent.payload.truncate(74));
    assert_eq!(findings(&both), findings(&talk));
}

#[test]
fn each_direction_may_have_a_tap_with_its_own_delay() {
    check_skews(scenes());
}

#[test]
fn any_segment_may_acknowledge_0() {
    for (nth, side) in (0..10).flat_map(|nth| [(nth, CLIENT), (nth, SERVER)]) {
        let mut scenes = scenes();
        for (_, Talk { trace, .. }) in &mut scenes {
            let mut own = trace.iter().filter(|sent| sent.header.src == side).cycle();
            let shift = own.nth(nth).map_or(0, |sent| sent.header.seq.wrapping_neg());
            for sent in trace {
                let is_own = sent.header.src == side;
                let number = if is_own { &mut sent.header.seq } else { sent.tcp_fields().0 };
                *number = number.wrapping_add(shift);
            }
        }
        check_skews(scenes);
    }
}

fn check_skews(scenes: Vec<(&str, Talk)>) {
    let mut wrong = Vec::new();
    for (name, talk) in scenes {
        let once = findings(&talk);
        for (late, delay_ms) in [CLIENT, SERVER].into_iter().flat_map(|it| [(it, 5), (it, 200)]) {
            let mut skewed = seen_twice(&talk, 1000 * delay_ms, 0);
            skewed
                .trace
                .retain(|Sent { header, .. }| (header.src == late) == (header.stamp.source == 1));
            let found = findings(&skewed);
            if found != once {
                wrong.push(format!(
                    "{name}, {late} at tap 1, {delay_ms} ms: {found:?}, not {once:?}"
                ));
            }
        }
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
}

/// The earlier tap misses one frame in seven, but none of those that are `spared`.
fn check_random_losses(spared: &[u32]) {
    let mut wrong = Vec::new();
    for seed in 0..1500 {
        let rng = &mut fastrand::Rng::with_seed(seed);
        let mut talk = Talk::tcp(0);
        let (port, ahead) = ([21, 25, 80, 110, 4444][rng.usize(..5)], rng.usize(..2));
        talk.trace = crate::order::pipelined(port, (1, ahead), 1);
        let mut both = seen_twice(&talk, rng.choice(DELAYS_US).unwrap(), 0);
        both.trace.retain(|sent| {
            sent.header.stamp.source == 1
                || rng.u8(..7) > 0
                || spared.contains(&sent.header.stamp.tie)
        });
        let missed = Vec::from_iter((0..22).filter(|&n| {
            !both.trace.iter().any(|it| (it.header.stamp.source, it.header.stamp.tie) == (0, n))
        }));
        let [once, twice] = [talk, both].map(|it| crate::order::logins(it.trace));
        wrong.extend(
            (once != twice).then(|| format!("seed {seed}, port {port}, {missed:?}: {twice:?}")),
        );
    }
    assert!(wrong.is_empty(), "{} differ:\n{}", wrong.len(), wrong.join("\n"));
}

#[test]
fn a_tap_that_misses_frames_at_random_changes_no_login() {
    check_random_losses(&[0, 1]);
    check_random_losses(&[3, 4, 5]);
}

#[test]
fn nor_if_it_misses_the_handshake_too() {
    check_random_losses(&[]);
}

#[test]
fn or_part_of_the_handshake_and_the_first_data() {
    check_losses(|_| vec![vec![0, 3], vec![1, 3]]);
}

fn check_lost_start(port: u16, missed: &[u32]) {
    for delay_us in [3500, 100_000, 240_000] {
        let mut talk = Talk::tcp(0);
        talk.trace = crate::order::pipelined(port, (1, 0), 1);
        talk.trace.iter_mut().for_each(|sent| renumber(sent, 9000));
        let mut both = seen_twice(&talk, delay_us, 0);
        both.trace.retain(|Sent { header, .. }| {
            header.stamp.source == 1 || !missed.contains(&header.stamp.tie)
        });
        let [once, twice] = [talk, both].map(|it| crate::order::logins(it.trace));
        assert_eq!(twice, once, "they differ on port {port} after {delay_us} us");
    }
}

#[test]
fn or_the_handshake_and_the_second_turn() {
    [21, 25, 80, 110, 4444].into_iter().for_each(|port| check_lost_start(port, &[0, 1, 4]));
}

#[test]
fn or_half_the_handshake_and_a_turn() {
    for port in [21, 25, 80, 110, 4444] {
        check_lost_start(port, &[0, 3, 4]);
        check_lost_start(port, &[1, 4, 6]);
    }
}

#[test]
fn or_the_handshake_and_whole_turns() {
    for port in [21, 25, 80, 110, 4444] {
        check_lost_start(port, &[0, 1, 3, 4, 5, 6]);
    }
}

#[test]
fn a_repeated_handshake_doubles_no_login() {
    for (shift, delay_us) in
        [0, 1_000_000_000].into_iter().flat_map(|it| DELAYS_US.map(|us| (it, us)))
    {
        for repeated in [0..2, 1..2] {
            let mut talk = Talk::tcp(0);
            let whole = crate::order::pipelined(21, (1, 0), 1);
            talk.trace = [&whole[..2], &whole[repeated], &whole[2..]].concat();
            for (tie, sent) in (0..).zip(&mut talk.trace) {
                renumber(sent, 9000);
                sent.header.stamp.tie = tie;
                sent.header.stamp.time += u64::from(tie >= 2) * 1010 * MS;
            }
            let twice = crate::order::logins(seen_twice(&talk, delay_us, shift).trace);
            assert_eq!(twice, ["-a", "-b", "-c", "+d"], "by {shift} after {delay_us} us");
        }
    }
}

#[test]
fn the_wait_for_a_longer_copy_ends_alike_in_bursts_of_any_length() {
    let (config, end) = (config(&[LoginFailed, LoginSucceeded]), 1_000_000 * MS);
    for kept in [14, 74] {
        for (name, mut talk) in dialogues::all() {
            for sent in &mut talk.trace {
                sent.payload.truncate(kept);
                sent.header.stamp.time = u64::from(sent.header.stamp.tie) * 100 * MS;
            }
            let one_by_one = whole(&config, &talk.trace, end).0;
            assert_eq!(in_longest_bursts(&config, &talk.trace, end), one_by_one, "{name}, {kept}");
        }
    }
}

#[test]
fn behind_a_tap_of_headers_alone_a_worker_finds_what_the_reference_finds() {
    let config = config(&[LoginFailed, LoginSucceeded, ShortSession, LongSession, TlsHello]);
    for (name, talk) in dialogues::all() {
        for (shift, delay_us) in [0, 9000].into_iter().flat_map(|it| DELAYS_US.map(|us| (it, us))) {
            let mut both = seen_twice(&talk, delay_us, 0).trace;
            for Sent { header, payload } in &mut both {
                let is_up = header.src == CLIENT;
                *(if is_up { &mut header.dst_port } else { &mut header.src_port }) += shift;
                payload.truncate(payload.len() * header.stamp.source as usize);
            }
            let shipped = Vec::from_iter(both.iter().map(|sent| sent.shipped(&config)));
            let [found, expected] = [shipped, both].map(|it| whole(&config, &it, 1_000_000 * MS).0);
            assert_eq!(found, expected, "{name}, {shift} ports up, {delay_us} us");
        }
    }
}

#[test]
fn a_firewalls_copy_hides_no_ssh_login_though_neither_tap_has_the_syn() {
    let (_, mut talk) = dialogues::all().swap_remove(0);
    talk.trace.remove(0);
    let twice = seen_twice(&talk, 100, 1_234_567_890);
    assert_eq!(crate::order::logins(twice.trace), crate::order::logins(talk.trace));
}
