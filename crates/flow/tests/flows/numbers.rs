//! Segments that their receiver ignores hide nothing, and honest ones that look like them raise no anomaly.

use seine_flow::Flows;
use seine_model::EventKind::*;
use seine_model::{Checksum, Event, SECOND};

use crate::harness::*;

const FAR: [u32; 4] = [100_000, 900_000_000, 100_000u32.wrapping_neg(), 3_000_000_000];
const NEAR: [u32; 2] = [3, 3u32.wrapping_neg()];
const NONE: [&str; 0] = [];

impl Talk {
    fn connect(&mut self) -> &mut Self {
        self.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK)
    }

    fn greet(&mut self) -> &mut Self {
        self.say(DOWN, "220 ready\r\n")
    }

    /// Goes on with the server's and the client's numbers higher by so much.
    fn shift(&mut self, by: [u32; 2]) -> &mut Self {
        self.seq = [0, 1].map(|at| self.seq[at].wrapping_add(by[at]));
        self
    }

    /// The same for some segments only.
    fn aside(&mut self, by: [u32; 2], send: impl FnOnce(&mut Self) -> &mut Self) -> &mut Self {
        let seq = self.seq;
        send(self.shift(by)).seq = seq;
        self
    }

    fn seen_one_way(&mut self, up: bool) -> &mut Self {
        self.trace.retain(|sent| (sent.header.src == CLIENT) == up);
        self
    }

    /// The users that are refused and the kinds of anomalies, as they come.
    fn found(&self) -> Vec<String> {
        let events = self.run(&config(&[LoginFailed, StreamAnomaly])).0;
        Vec::from_iter(events.iter().map(|seen| seen.text.escape_ascii().to_string()))
    }

    /// Whether it raises an anomaly. Thinning may put that off to a later piece of the same request.
    fn is_named(&self) -> bool {
        let config = config(&[LoginFailed, StreamAnomaly]);
        !self.run_thinned(&config).0.is_empty()
    }

    /// When `uid=0` is found, with the right end for the client.
    fn matches(&self) -> Vec<u64> {
        let events = self.run(&searching("uid=0", self.ends.server_port, &[StreamMatch])).0;
        assert!(events.iter().all(|seen| seen.ends == self.ends));
        Vec::from_iter(events.iter().map(|seen| seen.moment.time / MS))
    }
}

fn cases<const N: usize>(errors: [u32; N]) -> impl Iterator<Item = (Talk, u32)> {
    [21, 2121].into_iter().flat_map(move |port| errors.map(|error| (Talk::tcp(port), error)))
}

#[test]
fn the_answer_chooses_among_syns() {
    for (junk, data) in [(1, ""), (9, ""), (1, "USER eve\r\n")] {
        for (mut talk, error) in cases(FAR).chain(cases(NEAR)) {
            for nth in 1..=junk {
                talk.send(
                    UP,
                    SYN,
                    talk.seq[1].wrapping_add(error.wrapping_mul(nth)),
                    data.as_bytes(),
                );
            }
            assert_eq!(
                talk.connect().greet().guess("ann").guesses(),
                ["ann@0"],
                "{junk} {data} {error}"
            );
        }
    }
}

#[test]
fn data_in_a_syn_that_the_answer_leaves_out_hides_nothing() {
    for (mut talk, _) in cases([0]) {
        talk.send(UP, SYN, talk.seq[1] - 1, b"USER eve\r\nNOOP, and much more\r\n");
        assert_eq!(talk.flags(DOWN, SYN | ACK).greet().guess("ann").guesses(), ["ann@0"]);
    }
}

#[test]
fn the_data_chooses_among_answers_and_among_syns_whose_answer_is_not_seen() {
    for (_, error) in cases(FAR).chain(cases(NEAR)) {
        for (by, is_first) in
            [[error, 0], [0, error], [error; 2]].map(|by| [(by, true), (by, false)]).concat()
        {
            let mut talk = Talk::tcp(4444);
            for (ms, is_junk) in [(0, is_first), (1000, !is_first)] {
                talk.at(ms).aside(if is_junk { by } else { [0; 2] }, |it| {
                    it.flags(UP, SYN).flags(DOWN, SYN | ACK)
                });
            }
            talk.flags(UP, ACK).at(9000).say(UP, "uid=0").say(DOWN, "uid=0");
            assert_eq!(talk.matches(), [9000; 2], "{by:?} {is_first}");
            assert_eq!(talk.seen_one_way(DOWN).matches(), [9000], "{by:?} {is_first}");
        }
        let mut talk = Talk::tcp(4444);
        talk.aside([0, error], |it| it.flags(UP, SYN)).connect().say(UP, "uid=0");
        assert_eq!(talk.seen_one_way(UP).matches(), [0], "{error}");
    }
}

#[test]
fn no_forged_close_splits_a_login_or_a_match() {
    for error in FAR.into_iter().chain(NEAR).chain([0]) {
        for flags in [&[RST][..], &[RST, SYN], &[FIN | ACK, RST, SYN], &[RST, SYN | ACK]] {
            for pause in [0, 1500, 5500, 200_000] {
                let forge = |talk: &mut Talk, up| {
                    flags
                        .iter()
                        .for_each(|&flags| _ = talk.aside([error; 2], |it| it.flags(up, flags)));
                    talk.at(2000 + pause);
                };
                for (mut talk, _) in cases([0]) {
                    talk.connect()
                        .greet()
                        .at(2000)
                        .say(UP, "USER ann\r\n")
                        .say(DOWN, "331 go on\r\n");
                    forge(talk.say(UP, "PA"), UP);
                    talk.say(UP, "SS x\r\n").say(DOWN, "530 no\r\n");
                    assert_eq!(
                        talk.guesses(),
                        [format!("ann@{}", 2000 + pause)],
                        "{error} {flags:?}"
                    );
                }
                for up in [UP, DOWN] {
                    let mut talk = Talk::tcp(50_050);
                    forge(talk.connect().at(2000).say(up, "ui"), up);
                    assert_eq!(
                        talk.say(up, "d=0").matches(),
                        [2000 + pause],
                        "{error} {flags:?} {up}"
                    );
                }
            }
        }
    }
}

#[test]
fn only_a_reset_in_the_window_closes_a_flow_that_is_read() {
    for (error, checksum, starts) in
        [(0, Checksum::Right, 2), (0, Checksum::Wrong, 1), (FAR[1], Checksum::Right, 1)]
    {
        let mut talk = Talk::ftp();
        *talk.guess("ann").aside([0, error], |it| it.flags(UP, RST)).last().tcp_fields().2 =
            checksum;
        assert_eq!(
            talk.at(6000).guess("bob").events(&[FlowStarted, LoginFailed]).len(),
            starts + 2
        );
        let anomalies = talk.found().iter().filter(|it| *it == "ignored_reset").count();
        assert_eq!(anomalies, starts - 1);
    }
}

#[test]
fn a_scanner_is_judged_by_its_closes_wherever_they_lie() {
    let contacts = |flags, error| {
        let mut talk = Talk::tcp(21);
        talk.flags(UP, SYN).flags(DOWN, SYN | ACK).aside([0, error], |it| it.flags(UP, flags));
        talk.flags(UP, ACK).at(6000).flags(UP, SYN).run(&config(&[ContactMissed, AttemptFailed])).0
    };
    for flags in [RST, RST | ACK, FIN | ACK] {
        assert!(FAR.iter().all(|&error| contacts(flags, error) == contacts(flags, 0)));
    }
}

#[test]
fn a_new_handshake_on_old_ports_is_a_new_connection() {
    for closes in
        [&[][..], &[(DOWN, FIN | ACK)], &[(UP, RST)], &[(UP, FIN | ACK), (DOWN, FIN | ACK)]]
    {
        for handshake in [&[SYN, SYN | ACK][..], &[SYN], &[SYN | ACK], &[]] {
            for (mut talk, error) in cases(FAR) {
                talk.connect().greet().guess("ann");
                closes.iter().for_each(|&(up, flags)| _ = talk.flags(up, flags));
                talk.at(100_000).shift([error; 2]);
                handshake.iter().for_each(|&flags| _ = talk.flags(flags == SYN, flags));
                talk.greet().guess("bob").guess("cy");
                assert_eq!(
                    talk.found(),
                    ["ann", "bob", "cy"],
                    "{closes:?} {handshake:?} {error} {:?}",
                    talk.ends
                );
            }
        }
    }
}

#[test]
fn so_it_is_after_a_connection_that_nothing_read() {
    let mut talk = Talk::tcp(8081);
    talk.connect().say(UP, [0xee; 99]).say(DOWN, [0xee; 99]).at(9000).shift([FAR[3]; 2]).connect();
    let request = b"GET / HTTP/1.1\r\nAuthorization: Basic YW5uOng=\r\n\r\n";
    request.iter().for_each(|&byte| _ = talk.say(UP, [byte]));
    assert_eq!(talk.say(DOWN, "HTTP/1.1 401 No\r\n\r\n").found(), ["ann"]);
}

#[test]
fn a_second_tap_doubles_no_login_though_it_is_late_and_a_firewall_renumbers() {
    for (by, lag_ms) in
        [[0; 2], [0, FAR[1]], [FAR[3]; 2]].map(|by| [0, 1, 3, 7].map(|ms| (by, ms))).concat()
    {
        let mut talk = Talk::ftp();
        talk.guess("ann").guess("bob").flags(UP, FIN | ACK).flags(DOWN, FIN | ACK);
        (0..).zip(&mut talk.trace).for_each(|(ms, sent)| sent.header.stamp.time = ms * MS);
        for mut copy in talk.trace.clone() {
            let up = copy.header.src == CLIENT;
            copy.header.seq = copy.header.seq.wrapping_add(by[usize::from(up)]);
            *copy.tcp_fields().0 = copy.tcp_fields().0.wrapping_add(by[usize::from(!up)]);
            copy.header.stamp.time += lag_ms * MS + 1;
            talk.trace.push(copy);
        }
        talk.trace.sort_by_key(|sent| sent.header.stamp);
        assert_eq!(talk.found(), ["ann", "bob"], "{by:?} {lag_ms}");
    }
}

#[test]
fn junk_outside_the_window_splits_no_login_and_matches_nothing() {
    for (mut talk, error) in cases(FAR) {
        talk.connect().greet().say(UP, "USER ann\r\n").say(DOWN, "331 go on\r\n").say(UP, "PA");
        talk.aside([0, error], |it| it.say(UP, "uid=0")).flags(DOWN, ACK);
        talk.at(7000).say(UP, "SS uid=0\r\n").say(DOWN, "530 no\r\n");
        assert_eq!(
            (talk.guesses(), talk.matches()),
            (vec!["ann@7000".into()], vec![7000]),
            "{error}"
        );
    }
}

#[test]
fn a_stream_goes_on_beyond_the_window_where_its_receiver_has() {
    let mut talk = Talk::tcp(4444);
    talk.connect().say(UP, "a").shift([0, FAR[0]]).say(UP, "ui").say(UP, "d=0");
    assert_eq!(talk.matches(), [1000]);
    assert_eq!(talk.at(20).flags(DOWN, ACK).matches(), [20]);
    let mut talk = Talk::ftp();
    assert_eq!(talk.guess("ann").shift([0, FAR[0]]).guess("bob").guesses(), ["ann@0", "bob@0"]);
}

#[test]
fn a_pattern_is_found_in_bytes_that_junk_has_made_look_old() {
    for (up, error, is_one_way) in
        [UP, DOWN].map(|up| [(up, 900, false), (up, FAR[1], true)]).concat()
    {
        let mut talk = Talk::tcp(4444);
        let by = if up { [0, error] } else { [error, 0] };
        talk.connect().say(up, "u").aside(by, |it| it.say(up, "x")).flags(!up, ACK).at(7000);
        "id=0".bytes().for_each(|byte| _ = talk.say(up, [byte]).flags(!up, ACK));
        if is_one_way {
            talk.seen_one_way(up);
        }
        assert_eq!(talk.matches(), [7000], "{up} {error}");
    }
}

#[test]
fn a_pattern_is_found_under_any_junk() {
    for (up, checksum) in
        [UP, DOWN].map(|up| [(up, Checksum::Right), (up, Checksum::Wrong)]).concat()
    {
        let mut talk = Talk::tcp(4444);
        talk.connect();
        for byte in "uid=0".bytes() {
            *talk.aside([0; 2], |it| it.say(up, "x")).last().tcp_fields().2 = checksum;
            talk.flags(!up, ACK).say(up, [byte]).flags(!up, ACK);
        }
        assert_eq!(talk.matches(), [0], "{up} {checksum:?}");
    }
}

#[test]
fn a_flow_that_is_met_in_mid_stream_is_searched_both_ways() {
    for port in [4444, 50_050] {
        let mut talk = Talk::tcp(port);
        talk.connect().at(310_000).say(DOWN, "ui").say(UP, "uid=0").say(DOWN, "d=0");
        assert_eq!(talk.say(UP, "uid=0").say(DOWN, "uid=0").matches(), [310_250; 2]);
    }
}

#[test]
fn nor_does_a_first_segment_that_is_junk_hide_its_patterns() {
    for (up, flags, data) in [(UP, ACK, "x"), (DOWN, SYN, ""), (UP, SYN | ACK, "")] {
        for error in [3000, 2_000_000, FAR[1]] {
            let mut talk = Talk::tcp(4444);
            talk.send(up, flags, talk.seq[usize::from(up)].wrapping_add(error), data.as_bytes());
            talk.flags(!up, ACK).at(7000).say(UP, "uid=0").say(DOWN, "uid=0").flags(UP, ACK);
            assert_eq!(talk.matches().len(), 2, "{flags} {error}");
        }
    }
}

#[test]
fn both_ends_may_open_a_connection_at_once() {
    let mut talk = Talk::tcp(4444);
    talk.flags(UP, SYN).flags(DOWN, SYN).flags(UP, SYN | ACK).flags(DOWN, SYN | ACK);
    assert_eq!(talk.say(UP, "uid=0").matches(), [0]);
}

#[test]
fn a_reset_in_the_servers_name_splits_no_login() {
    for (mut talk, error) in cases([0, 1000, FAR[1]]) {
        talk.connect().greet().say(UP, "USER ann\r\n").say(DOWN, "331 go on\r\n").say(UP, "PA");
        talk.aside([error, 0], |it| it.flags(DOWN, RST)).at(6000).say(UP, "SS x\r\n");
        assert_eq!(talk.say(DOWN, "530 no\r\n").guesses(), ["ann@6000"]);
    }
}

#[test]
fn credentials_that_come_after_their_hole_became_a_gap_are_an_anomaly() {
    for (late, expected) in [("PASS x", &["late_login"][..]), ("NOOP  ", &[])] {
        let mut talk = Talk::ftp();
        let hole = talk.say(UP, "USER ann\r\n").say(DOWN, "331 go on\r\n").skip(UP, 6);
        talk.say(UP, "\r\n").at(6000).send(UP, ACK, hole, late.as_bytes());
        assert_eq!(talk.send(UP, ACK, hole, late.as_bytes()).found(), expected);
    }
}

#[test]
fn copies_of_a_request_are_compared_however_they_are_cut() {
    let real = "GET / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic YW5uOng=\r\n\r\n";
    for (junk, conflicts) in [("Authorization", 0), ("Xuthorization", 1), ("thAuorization", 1)] {
        for cut in 1..real.len() {
            let (mut talk, junk) = (Talk::tcp(80), real.replace("Authorization", junk));
            talk.connect().aside([0; 2], |it| it.say(UP, &junk[..cut]).say(UP, &junk[cut..]));
            talk.aside([0; 2], |it| it.say(UP, real)).say(UP, real);
            assert_eq!(talk.found(), ["conflict"][..conflicts], "{junk} {cut}");
        }
    }
}

#[test]
fn requests_that_are_cut_anew_are_no_anomaly_and_junk_among_them_is_judged_alike_when_thinned() {
    let real =
        "POST / HTTP/1.1\r\nContent-Length: 3\r\nAuthorization: Basic YW5uOng=\r\nA: b\r\n\r\nabc"
            .repeat(2);
    for seed in 0..2000 {
        let (mut talk, mut rng) = (Talk::tcp(80), fastrand::Rng::with_seed(seed));
        let first = if rng.bool() { real.clone() } else { real.replace("Auth", "thAu") };
        talk.connect();
        for text in [&first, &real, &real] {
            let mut cuts = Vec::from_iter((0..rng.usize(..5)).map(|_| rng.usize(..text.len())));
            cuts.extend([0, text.len()]);
            cuts.sort();
            cuts.dedup();
            for cut in cuts.windows(2) {
                talk.aside([0, cut[0] as u32], |it| it.say(UP, &text[cut[0]..cut[1]]));
            }
        }
        assert!(!talk.is_named() || first != real, "{seed}");
    }
}

#[test]
fn keep_alives_and_late_segments_of_a_reset_connection_are_no_anomaly() {
    let mut talk = Talk::ftp();
    talk.say(UP, "NOO").say(UP, "P");
    for ms in [45_000, 90_000] {
        talk.at(ms).aside([0, u32::MAX], |it| it.say(UP, "?")).flags(DOWN, ACK);
    }
    talk.aside([0; 2], |it| it.say(UP, "\r\n").flags(UP, RST)).say(UP, "\r\n");
    assert_eq!(talk.say(DOWN, "200 ok\r\n").flags(UP, RST).found(), NONE);
}

#[test]
fn the_end_of_a_source_reads_what_its_segments_have_left_waiting() {
    let (mut talk, config) = (Talk::tcp(4444), searching("uid=0", 4444, &[StreamMatch]));
    talk.connect().shift([0, 100]).say(UP, "uid=0");
    for (ended, found_at) in [(0, SECOND), (1, 5 * SECOND)] {
        let (mut flows, mut times) = (Flows::new(1), Vec::new());
        let emit = &mut |event: &Event| times.push(event.moment.time);
        talk.trace.iter().for_each(|sent| flows.packet(&config, &sent.packet(), emit));
        flows.end_sources(&config, SECOND, |stamp| stamp.source == ended, emit);
        flows.advance(&config, 9 * SECOND, emit);
        assert_eq!(times, [found_at]);
    }
}

#[test]
fn a_connection_that_takes_ports_within_a_second_and_with_no_close_is_no_copy() {
    for (mut talk, error) in cases(FAR) {
        talk.connect().greet().guess("ann");
        for (ms, user) in [(100, "bob"), (200, "carol"), (300, "di"), (400, "eve"), (500, "f")] {
            talk.at(ms).shift([error; 2]).connect().greet().guess(user);
        }
        let expected = ["ann@0", "bob@100", "carol@200", "di@400", "eve@400", "f@1500"];
        assert_eq!(talk.guesses(), expected, "{error}");
    }
}

#[test]
fn a_renumbered_copy_that_comes_after_all_logins_is_one_whichever_segment_it_lacks() {
    for (talk, error) in cases(FAR) {
        for lost in 0..=5 {
            let mut talk = Talk::tcp(talk.ends.server_port);
            talk.aside([0; 2], |it| it.connect().greet().guess("ann"));
            talk.at(500).shift([error; 2]).connect().greet().guess("ann");
            talk.trace.remove(10 + lost);
            assert_eq!(talk.guesses(), ["ann@0"], "{error} {lost}");
        }
    }
}

#[test]
fn junk_with_the_real_sum_is_named_however_the_real_request_is_cut_and_ordered() {
    let real =
        format!("GET / HTTP/1.1\r\nHost: {:x<200}\r\nAuthorization: Basic YW5uOng=\r\n\r\n", "");
    let junks = [("Auth", "Auth"), ("Auth", "thAu"), ("YW5u", "5uYW"), ("\r\nAu", "Au\r\n")];
    for (seed, (word, junk)) in (0..600).zip(junks.into_iter().cycle()) {
        let (mut talk, mut rng) =
            (Talk::tcp([80, 8081][seed / 4 % 2]), fastrand::Rng::with_seed(1));
        talk.connect().aside([0; 2], |it| it.say(UP, real.replace(word, junk)));
        let len = 1 + seed / 8 * 2;
        let mut pieces = Vec::from_iter((0..).step_by(len).zip(real.as_bytes().chunks(len)));
        if seed % 3 == 0 {
            rng.shuffle(&mut pieces);
        }
        pieces.iter().for_each(|&(at, piece)| _ = talk.aside([0, at], |it| it.say(UP, piece)));
        assert_eq!(talk.is_named(), junk != word, "{seed}");
    }
}

#[test]
fn many_small_copies_do_not_make_junk_forgotten() {
    let (mut talk, real) = (Talk::ftp(), format!("NOOP {:99}\r\nPASS x\r\n", ""));
    talk.aside([0; 2], |it| it.say(UP, real.replace("PASS", "SSPA")));
    real.as_bytes().chunks(2).for_each(|piece| _ = talk.say(UP, piece));
    assert_ne!(talk.found(), NONE);
}

#[test]
fn no_honest_copy_of_a_request_disagrees_whatever_it_holds() {
    let words = "GET |HEAD|/|*|http://a| |\t|\r\n|\n|\r|\0|0|1f|;|Authorization:|Content-Length: 3|\
        Proxy-|Transfer-Encoding|CONNECT|xxxxxxxxxxxxxxxxxxxxxxxxxxxxx|0000000000000000|              |é";
    let words = Vec::from_iter(words.split('|'));
    for seed in 0..3000 {
        let (mut talk, mut rng) = (Talk::tcp(80), fastrand::Rng::with_seed(seed));
        let text = String::from_iter((0..90).map(|_| words[rng.usize(..words.len())]));
        talk.connect();
        for _ in 0..12 {
            let at = rng.usize(..text.len() - 2);
            let len = rng.usize(2..[9, 90, 300][at % 3]).min(text.len() - at);
            talk.aside([0, at as u32], |it| it.say(UP, &text.as_bytes()[at..][..len]));
        }
        let found = whole(&config(&[LoginFailed, StreamAnomaly]), &talk.trace, SECOND).0;
        assert_eq!(found, [], "{seed}");
    }
}

#[test]
fn half_a_handshake_does_not_turn_the_roles_of_a_forgotten_flow() {
    for (up, flags) in [(UP, SYN | ACK), (DOWN, SYN)] {
        let mut talk = Talk::tcp(4444);
        talk.connect().at(310_000).flags(up, flags).say(up, "ui").say(up, "d=0");
        assert_eq!(talk.matches(), [0; 0], "a one-way tap shows the same of a real half");
        assert_eq!(talk.at(310_020).flags(!up, ACK).flags(!up, ACK).matches(), [310_020]);
        // A slower tap brings the other half.
        talk.trace.truncate(6);
        assert_eq!(talk.flags(!up, flags ^ ACK).flags(!up, ACK).matches(), [0; 0]);
    }
}
