//! The built-in login rules tell guessing from typos, stale passwords and outages.

mod common;

use std::collections::HashMap;

use common::{NOTHING, Run, addr, event, host, with_fields};
use seine_model::EventKind::{
    self, ChallengeMet, LoginFailed, LoginPutOff, LoginRedirected, LoginSucceeded, LongSession,
    ShortSession,
};
use seine_model::{Addr, Event, SECOND, SKEW, Time, Value};
use seine_protocols::Service;
use seine_rules::Keyed;

const SERVER: Addr = Addr::v4(0xc633_6419);
const NAT: Addr = Addr::v4(0xc000_0264);

/// Logins, each on a connection of its own, marked as flows would mark them.
struct Logins {
    run: Run,
    sent: Vec<(Addr, Addr, String, u64)>,
    routine_until: HashMap<(Addr, Addr, String), Time>,
    shares_connection: bool,
}

impl Logins {
    fn new() -> Self {
        Self {
            run: Run::new("", &[]),
            sent: Vec::new(),
            routine_until: HashMap::new(),
            shares_connection: false,
        }
    }

    /// A password of 0 does not show.
    fn send(&mut self, kind: EventKind, pair: (Addr, Addr), user: &str, password: u64) {
        let credentials = (pair.0, pair.1, user.to_owned(), password);
        let repeated = password != 0 && self.sent.contains(&credentials);
        self.sent.extend((kind != LoginRedirected).then_some(credentials));
        let until = self.routine_until.entry((pair.0, pair.1, user.to_owned())).or_default();
        let routine = self.run.now < *until;
        if kind == LoginSucceeded && !routine {
            *until = self.run.now + 300 * SECOND;
        }
        let mut login = event(kind, pair.0, pair.1, 143);
        if !self.shares_connection {
            login.flow_serial = self.sent.len() as u32;
            login.endpoints.client_port = self.sent.len() as u16;
        }
        let fields = [
            ("user", Value::Text(user.as_bytes())),
            ("password", Value::Number(password)),
            ("repeated", Value::Number(repeated.into())),
            ("routine", Value::Number(routine.into())),
        ];
        self.run.send(with_fields(login, &fields[..if kind == LoginRedirected { 2 } else { 4 }]));
    }

    /// One of many people logs in. Of a hundred, ten mistype once or twice and four are stale.
    fn person(&mut self, client: Addr, nth: u32) {
        let (user, pair) = (format!("user{nth}"), (client, SERVER));
        let stale = 100 + u64::from(nth);
        let failures: &[u64] = match nth * 37 % 100 {
            0..5 => &[2],
            5..10 => &[2, 3],
            10..14 => {
                return [stale; 3]
                    .into_iter()
                    .for_each(|old| self.send(LoginFailed, pair, &user, old));
            }
            _ => &[],
        };
        failures.iter().for_each(|&typo| self.send(LoginFailed, pair, &user, typo));
        self.send(LoginSucceeded, pair, &user, 1);
        self.run.now += SECOND / 4;
    }

    fn rules(&mut self) -> Vec<String> {
        let mut rules = Vec::from_iter(self.run.alerts.drain(..).map(|alert| alert.rule));
        rules.sort();
        rules.dedup();
        rules
    }
}

#[test]
fn typos_and_stale_passwords_raise_nothing_behind_a_nat_or_on_a_busy_server() {
    let clients: [fn(u32) -> Addr; 3] = [|_| NAT, |nth| host(nth % 32), |nth| host(nth * 256)];
    for client in clients {
        let mut logins = Logins::new();
        (0..5000).for_each(|nth| logins.person(client(nth), nth));
        assert_eq!(logins.run.raised(), NOTHING);
    }
}

#[test]
fn a_guesser_among_them_is_named_and_their_logins_are_no_break_in() {
    let mut logins = Logins::new();
    for nth in 0..900 {
        logins.person(NAT, nth);
        if nth > 300 && nth % 25 == 0 {
            logins.send(LoginFailed, (NAT, SERVER), "boss", nth.into());
        }
    }
    assert_eq!(logins.rules(), ["password_guessing"]);
    logins.send(LoginSucceeded, (NAT, SERVER), "boss", 7);
    assert_eq!(logins.run.raised(), [format!("guess_succeeded {NAT} {SERVER}")]);
}

#[test]
fn an_unpaired_login_excuses_typos_and_is_no_break_in() {
    let (mut logins, pair) = (Logins { shares_connection: true, ..Logins::new() }, (NAT, SERVER));
    let users = || (0..100).map(|nth| (format!("user{nth}"), 1000 + 2 * nth));
    for (user, password) in users() {
        logins.send(LoginFailed, pair, &user, password + 1);
        logins.send(EventKind::LoginUnpaired, pair, &user, password);
        logins.sent.pop();
    }
    users().for_each(|(user, password)| logins.send(LoginSucceeded, pair, &user, password));
    assert_eq!(logins.run.raised(), NOTHING);

    let pair = (host(1), SERVER);
    (1..30).for_each(|guess| logins.send(LoginFailed, pair, "boss", guess));
    logins.rules();
    logins.send(EventKind::LoginUnpaired, pair, "boss", 30);
    assert_eq!(logins.run.raised(), NOTHING);
    logins.sent.pop();
    logins.send(LoginSucceeded, pair, "boss", 30);
    assert_eq!(logins.rules(), ["guess_succeeded"]);
}

#[test]
fn a_hidden_verdict_is_a_break_in_only_of_a_client_that_was_guessing_there() {
    let hide = |logins: &mut Logins, server, kind: &[u8]| {
        let anomaly = event(EventKind::StreamAnomaly, NAT, server, 143);
        logins.run.send(with_fields(anomaly, &[("kind", Value::Text(kind))]));
        logins.rules().contains(&"guess_succeeded".into())
    };
    let mut logins = Logins::new();
    (1..10).for_each(|guess| logins.send(LoginFailed, (NAT, SERVER), "boss", guess));
    assert!(!hide(&mut logins, SERVER, b"omitted"));
    logins.send(LoginFailed, (NAT, SERVER), "boss", 10);
    assert!(!hide(&mut logins, host(1), b"omitted"));
    assert!(!hide(&mut logins, SERVER, b"conflict"));
    assert!(hide(&mut logins, SERVER, b"omitted"));
}

#[test]
fn bytes_that_were_not_read_prove_nothing_against_a_client() {
    let omit = |logins: &mut Logins, kind: &[u8]| {
        let anomaly = event(EventKind::StreamAnomaly, NAT, SERVER, 143);
        let fields = [("kind", Value::Text(kind)), ("from_client", Value::Number(1))];
        (0..50).for_each(|_| logins.run.send(with_fields(anomaly, &fields)));
    };
    let mut logins = Logins::new();
    for nth in 0..400 {
        let verdict = if nth % 20 == 7 { LoginFailed } else { LoginSucceeded };
        logins.send(verdict, (NAT, SERVER), &format!("user{nth}"), nth + 1);
    }
    omit(&mut logins, b"omitted");
    assert_eq!(logins.run.raised(), NOTHING);
    omit(&mut logins, b"late_login");
    assert_eq!(logins.rules(), ["tcp_evasion"]);

    let mut logins = Logins::new();
    (1..=10).for_each(|guess| logins.send(LoginFailed, (NAT, SERVER), "boss", guess));
    logins.rules();
    omit(&mut logins, b"omitted");
    let proofs = Vec::from_iter(logins.run.alerts.iter().map(|it| it.shows("spoofable")));
    assert_eq!(proofs, [Some("true")]);
}

#[test]
fn so_is_one_who_sprays() {
    let mut logins = Logins::new();
    for nth in 0..300 {
        logins.person(NAT, nth);
        if nth % 3 == 0 {
            logins.send(LoginFailed, (NAT, SERVER), &format!("victim{nth}"), 7);
        }
    }
    assert!(logins.rules().contains(&"password_guessing".into()));
}

#[test]
fn no_crowd_pays_for_runs_of_guesses_however_they_are_shared_out() {
    let shapes = [(1, 20), (3, 7), (5, 4), (10, 2), (20, 1)];
    for ((accounts, passwords), is_short) in
        shapes.into_iter().flat_map(|s| [(s, false), (s, true)])
    {
        let mut logins = Logins::new();
        for nth in 0..if is_short { 19 } else { accounts * passwords } {
            (0..12)
                .for_each(|n| logins.send(LoginSucceeded, (NAT, SERVER), &format!("{nth}.{n}"), 1));
            logins.send(
                LoginFailed,
                (NAT, SERVER),
                &format!("victim{}", nth % accounts),
                7 + nth / accounts,
            );
        }
        let expected: &[&str] = if is_short { &[] } else { &["password_guessing"] };
        assert_eq!(logins.rules(), expected, "{accounts} accounts");
    }
}

#[test]
fn nor_does_a_busy_server_for_one_password_from_many_clients() {
    let mut logins = Logins::new();
    for nth in 0..20 {
        (0..12).for_each(|n| {
            logins.send(LoginSucceeded, (host(n * 999), SERVER), &format!("{nth}.{n}"), 1)
        });
        logins.send(LoginFailed, (host(50_000 + nth * 256), SERVER), &format!("victim{nth}"), 7);
    }
    assert_eq!(logins.rules(), ["distributed_guessing"]);
}

#[test]
fn a_program_may_fall_back_on_other_credentials_once_at_each_server() {
    for is_shared_first in [false, true] {
        let mut logins = Logins::new();
        for nth in 0..200 {
            let (pair, own) = ((NAT, host(nth)), format!("router{nth}"));
            let users = if is_shared_first { ["fleet", &own] } else { [&own, "fleet"] };
            logins.send(LoginFailed, pair, users[0], 5);
            logins.send(LoginSucceeded, pair, users[1], 1);
            logins.run.now += 10 * SECOND;
        }
        assert_eq!(logins.run.raised(), NOTHING);
    }
}

#[test]
fn a_break_in_is_a_new_clients_login_to_the_account_that_was_guessed_at() {
    let mut logins = Logins::new();
    let (owner, bot) = (host(1), |nth: u32| host(256 * (1 + nth)));
    logins.send(LoginSucceeded, (owner, SERVER), "boss", 0);
    logins.run.now += 3000 * SECOND;
    (0..10).for_each(|nth| logins.send(LoginFailed, (bot(nth), SERVER), "boss", (2 + nth).into()));
    logins.send(LoginSucceeded, (owner, SERVER), "boss", 0);
    logins.send(LoginSucceeded, (bot(0), SERVER), "bob", 1);
    logins.send(LoginSucceeded, (bot(20), host(2)), "boss", 1);
    logins.send(LoginRedirected, (bot(1), SERVER), "boss", 3);
    assert_eq!(logins.run.raised(), NOTHING);
    for (kind, client) in [(LoginSucceeded, bot(21)), (LoginRedirected, bot(22))] {
        logins.send(kind, (client, SERVER), "boss", 1);
        assert_eq!(logins.run.raised(), [format!("guess_succeeded {client} {SERVER}")]);
    }
}

#[test]
fn a_login_after_guesses_elsewhere_is_certain_only_with_the_sprayed_password() {
    type Try = fn(u64) -> (String, u64);
    let cases: [(Try, &str, &[&str]); 4] = [
        (|nth| ("admin".into(), 2 + nth), "bob", &[]),
        (|nth| (format!("user{nth}"), 1), "bob", &["guess_succeeded"]),
        (|nth| (format!("user{nth}"), 2 + nth), "bob", &["suspect_login"]),
        (|_| (String::new(), 0), "", &["suspect_login"]),
    ];
    for (nth_try, entered, expected) in cases {
        let mut logins = Logins::new();
        for (user, password) in (0..12).map(nth_try) {
            logins.send(LoginFailed, (NAT, SERVER), &user, password);
        }
        logins.send(LoginSucceeded, (NAT, SERVER), entered, (!entered.is_empty()).into());
        assert_eq!(logins.rules(), expected);
    }
}

#[test]
fn logging_in_to_an_account_of_ones_own_excuses_no_guess() {
    let mut logins = Logins::new();
    for guess in 0..25 {
        logins.send(LoginSucceeded, (NAT, SERVER), "mine", 1);
        logins.send(LoginFailed, (NAT, SERVER), &format!("victim{guess}"), 7);
    }
    assert_eq!(logins.rules(), ["password_guessing", "password_spraying"]);
}

#[test]
fn nor_does_it_where_the_account_does_not_show() {
    for logins_per_guess in [1, 20] {
        let mut logins = Logins::new();
        for _ in 0..21 {
            (0..logins_per_guess).for_each(|_| logins.send(LoginSucceeded, (NAT, SERVER), "", 0));
            logins.send(LoginFailed, (NAT, SERVER), "", 0);
        }
        assert!(logins.rules().contains(&"password_guessing".into()));
    }
    // A login in the same connection shows that they were typos.
    let mut run = Run::new("", &[]);
    for serial in 0..100 {
        for kind in [LoginFailed, LoginFailed, LoginFailed, LoginSucceeded] {
            run.send(Event { flow_serial: serial, ..event(kind, NAT, SERVER, 22) });
        }
    }
    assert_eq!(run.raised(), NOTHING);
}

#[test]
fn nor_does_one_account_that_a_botnet_shares_and_mistypes() {
    let mut logins = Logins::new();
    for bot in (0..23).map(|nth| host(nth * 999)) {
        logins.send(LoginFailed, (bot, SERVER), "ours", 2);
        logins.send(LoginFailed, (bot, SERVER), &format!("victim{bot}"), 3);
        logins.send(LoginSucceeded, (bot, SERVER), "ours", 1);
    }
    assert!(logins.rules().contains(&"distributed_guessing".into()));
}

#[test]
fn good_logins_leave_nothing_in_the_store_and_send_it_little() {
    let mut logins = Logins::new();
    let held = |run: &Run| run.partitions.iter().map(Keyed::memory_bytes).sum::<usize>();
    let empty = held(&logins.run);
    for nth in 0..1000 {
        logins.send(LoginSucceeded, (host(nth % 100 * 999), SERVER), "ann", 1);
    }
    assert_eq!(held(&logins.run), empty);
    // An account's first login goes to the partitions of its client, subnet, server and user.
    assert!(logins.run.updates.len() <= 4 * 100, "{}", logins.run.updates.len());
}

#[test]
fn a_failed_database_or_a_shared_stale_password_is_no_attack() {
    for password in [0, 1] {
        let mut logins = Logins::new();
        for kind in [LoginSucceeded, LoginFailed] {
            (0..99)
                .for_each(|n| logins.send(kind, (host(n * 99), SERVER), &n.to_string(), password));
        }
        assert_eq!(logins.run.raised(), NOTHING);
    }
    let mut logins = Logins::new();
    (0..99).for_each(|n| logins.send(LoginFailed, (host(n * 99), SERVER), "camera", 1));
    assert_eq!(logins.run.raised(), NOTHING);
    (0..2).for_each(|n| logins.send(LoginFailed, (host(n * 99), SERVER), "camera", (2 + n).into()));
    assert_eq!(logins.rules(), ["account_guessing", "distributed_guessing"]);
}

#[test]
fn a_failed_database_also_refuses_clients_that_come_seldom() {
    let mut logins = Logins::new();
    for (kind, clients) in [(LoginSucceeded, 0..50), (LoginFailed, 0..80)] {
        clients.for_each(|n| logins.send(kind, (host(n * 999), SERVER), &n.to_string(), 1));
    }
    assert_eq!(logins.rules(), NOTHING);
    (80..200).for_each(|n| logins.send(LoginFailed, (host(n * 999), SERVER), &n.to_string(), 1));
    assert_eq!(logins.rules(), ["distributed_guessing"]);
}

#[test]
fn a_run_of_typos_among_a_few_people_makes_no_login_a_break_in() {
    let mut logins = Logins::new();
    (0..5).for_each(|n| logins.send(LoginSucceeded, (NAT, SERVER), &format!("user{n}"), 1));
    (0..12)
        .for_each(|n| logins.send(LoginFailed, (NAT, SERVER), &format!("other{}", n / 4), 2 + n));
    logins.send(LoginSucceeded, (NAT, SERVER), "ann", 1);
    assert_eq!(logins.run.raised(), NOTHING);
}

#[test]
fn nor_is_a_stale_password_that_moves_between_addresses() {
    let mut logins = Logins::new();
    (0..12).for_each(|n| logins.send(LoginFailed, (NAT, host(n)), "ann", 7));
    logins.send(LoginSucceeded, (NAT, host(0)), "ann", 1);
    (0..30)
        .for_each(|n| logins.send(LoginFailed, (addr(&format!("2001:db8::{n}")), SERVER), "bo", 7));
    assert_eq!(logins.run.raised(), NOTHING);
}

#[test]
fn typos_in_a_crowd_do_not_add_up_over_hours_but_guesses_at_one_account_do() {
    let mut logins = Logins::new();
    for nth in 0..1000 {
        logins.run.now += 20 * SECOND;
        logins.send(LoginSucceeded, (NAT, SERVER), &format!("user{}", nth % 50), 1);
        if nth % 10 == 0 {
            logins.send(LoginFailed, (NAT, SERVER), &format!("usr{nth}"), 1);
        }
    }
    assert_eq!(logins.rules(), NOTHING);
    for guess in 2..60 {
        logins.run.now += 60 * SECOND;
        logins.send(LoginSucceeded, (NAT, SERVER), &format!("user{}", guess % 50), 1);
        logins.send(LoginFailed, (NAT, SERVER), "boss", guess);
    }
    assert_eq!(logins.rules(), ["slow_guessing"]);
}

#[test]
fn a_few_accounts_of_ones_own_excuse_no_slow_guess() {
    let mut logins = Logins::new();
    for nth in 0..40 {
        logins.run.now += 600 * SECOND;
        (0..7).for_each(|own| logins.send(LoginSucceeded, (NAT, SERVER), &format!("own{own}"), 1));
        logins.send(LoginFailed, (NAT, SERVER), &format!("victim{nth}"), 7);
    }
    assert_eq!(logins.rules(), ["slow_guessing"]);
}

#[test]
fn each_server_that_was_entered_is_named() {
    let mut logins = Logins::new();
    for (server, failures) in [(host(1), 10), (host(2), 1), (host(3), 0), (host(4), 5)] {
        (0..failures).for_each(|guess| logins.send(LoginFailed, (NAT, server), "root", 2 + guess));
        logins.send(LoginSucceeded, (NAT, server), "root", 1);
    }
    assert_eq!(
        logins.run.raised(),
        [1, 2, 4].map(|n| format!("guess_succeeded {NAT} {}", host(n)))
    );
}

#[test]
fn slow_guessing_is_named_and_a_day_of_one_stale_password_is_not() {
    type Try = fn(u64) -> (String, u64);
    let tries: [(Try, &[&str]); 5] = [
        (|nth| (format!("user{nth}"), 7), &["slow_guessing"]),
        (|nth| ("root".into(), nth + 1), &["slow_guessing"]),
        (|_| (String::new(), 0), &["slow_guessing"]),
        (|_| ("phone".into(), 0), &[]),
        (|_| ("ann".into(), 7), &[]),
    ];
    for (nth_try, expected) in tries {
        let mut logins = Logins::new();
        for (user, password) in (0..100).map(nth_try) {
            logins.run.now += 900 * SECOND;
            logins.sent.iter_mut().for_each(|forgotten| forgotten.3 = 0);
            logins.send(LoginFailed, (NAT, SERVER), &user, password);
        }
        assert_eq!(logins.rules(), expected);
    }
}

#[test]
fn a_subnet_is_named_for_many_guessers_and_not_for_one() {
    let mut logins = Logins::new();
    let mut fail = |client, n: u32| {
        logins.send(LoginFailed, (client, host(9000 + n)), &n.to_string(), 7);
        logins.run.raised().into_iter().find(|alert| alert.starts_with("subnet"))
    };
    assert_eq!((0..200).find_map(|n| fail(host(if n % 20 == 0 { n } else { 1 }), n)), None);
    let named = (0..40).map(|n| fail(host(256 + n % 6), n)).last().flatten();
    assert_eq!(named.unwrap(), "subnet_guessing 10.0.1.0/24");
    let named = (0..20).map(|n| fail(addr(&format!("2001:db8::{n}")), n)).last().flatten();
    assert_eq!(named.unwrap(), "subnet_guessing 2001:db8::/64");
}

#[test]
fn encrypted_guessing_is_told_from_polling_and_from_a_nat() {
    let is_named = |service: Service, gap_s: u64, long_every: u64| {
        let mut run = Run::new("", &[]);
        for nth in 1..100 {
            run.now += gap_s * SECOND;
            let kind = if nth % long_every == 0 { LongSession } else { ShortSession };
            let session = event(kind, NAT, SERVER, 993);
            run.send(with_fields(session, &[("service", Value::Number(service as u64))]));
        }
        !run.alerts.is_empty()
    };
    assert!(is_named(Service::Imap, 1, 1000) && is_named(Service::Imap, 5, 50));
    assert!(!is_named(Service::Imap, 10, 1000) && !is_named(Service::Imap, 1, 5));
}

#[test]
fn a_server_may_check_all_its_people_in_one_connection() {
    let mut logins = Logins { shares_connection: true, ..Logins::new() };
    (0..1000).for_each(|nth| logins.person(NAT, nth));
    assert_eq!(logins.rules(), NOTHING);
    for guess in 10..15 {
        (0..20).for_each(|nth| logins.person(NAT, guess * 100 + nth));
        logins.send(LoginFailed, (NAT, SERVER), "boss", guess.into());
    }
    assert_eq!(logins.rules(), ["flow_guessing"]);
}

#[test]
fn a_program_may_try_each_password_under_four_forms_of_the_name() {
    for (clients, gap_s, shares_connection) in
        [(1, 1, false), (1, 1, true), (1, 60, false), (40, 1, false)]
    {
        let mut logins = Logins { shares_connection, ..Logins::new() };
        for nth in 0..200 {
            let (pair, password) = ((host(nth % clients), SERVER), 1 + u64::from(nth));
            for (form, kind) in
                [LoginFailed, LoginFailed, LoginFailed, LoginSucceeded].into_iter().enumerate()
            {
                logins.send(kind, pair, &format!("{nth}@{form}"), password);
            }
            logins.run.now += gap_s * SECOND;
        }
        assert_eq!(logins.rules(), NOTHING);
    }
}

#[test]
fn a_sprayer_gains_little_by_giving_each_password_to_an_account_of_its_own() {
    let mut logins = Logins::new();
    for password in 1..=8 {
        (0..3).for_each(|nth| {
            logins.send(LoginFailed, (NAT, SERVER), &format!("{password}.{nth}"), password)
        });
        logins.send(LoginSucceeded, (NAT, SERVER), "mine", password);
    }
    assert!(logins.rules().contains(&"password_guessing".into()));
}

#[test]
fn a_redirect_is_no_break_in_where_wrong_passwords_get_one_too() {
    type Try = fn(u32) -> (Addr, String, u64);
    let attacks: [Try; 3] = [
        |nth| (NAT, "admin".into(), (2 + nth).into()),
        |nth| (host(nth * 256), "admin".into(), (2 + nth).into()),
        |nth| (NAT, format!("user{nth}"), 2),
    ];
    for attack in attacks {
        let mut logins = Logins::new();
        for (client, user, password) in (0..30).map(attack) {
            logins.send(LoginRedirected, (client, SERVER), &user, password);
            logins.send(LoginFailed, (client, SERVER), &user, password);
        }
        assert!(!logins.rules().contains(&"guess_succeeded".into()));
        let (client, user, password) = attack(30);
        logins.send(LoginRedirected, (client, SERVER), &user, password);
        logins.send(LoginSucceeded, (client, SERVER), &user, password);
        assert!(logins.rules().contains(&"guess_succeeded".into()));
    }
}

#[test]
fn a_client_that_is_put_off_guesses_if_it_was_refused_or_never_gets_in() {
    let named_at_pace = |gap, user: &str, refusals, gets_in| {
        let mut logins = Logins::new();
        (0..refusals).for_each(|_| logins.send(LoginFailed, (NAT, SERVER), user, 0));
        for _ in 0..30 {
            logins.run.now += gap;
            let put_off = event(LoginPutOff, NAT, SERVER, 143);
            logins.run.send(with_fields(put_off, &[("user", Value::Text(user.as_bytes()))]));
            if gets_in {
                logins.send(LoginSucceeded, (NAT, SERVER), user, 0);
            }
        }
        // A named user has 2 s to meet a challenge, and a burst is judged just then.
        if gap == 0 && !user.is_empty() {
            logins.run.wait(2 * SECOND - 1);
            assert!(logins.run.alerts.is_empty());
            logins.run.wait(1);
        }
        logins.rules() == ["password_guessing"]
    };
    let named = |user, refusals, gets_in| {
        let [burst, paced] = [0, SECOND].map(|gap| named_at_pace(gap, user, refusals, gets_in));
        assert_eq!(burst, paced);
        burst
    };
    assert!(named("", 5, false) && !named("", 1, false) && !named("", 0, false));
    assert!(named("phone", 0, false) && !named("phone", 0, true));
}

#[test]
fn a_phone_has_time_to_meet_its_challenges_and_each_takes_back_one() {
    let named = |put_off, met| {
        let mut run = Run::new("", &[]);
        let send = |run: &mut Run, kind| {
            run.send(with_fields(event(kind, NAT, SERVER, 5060), &[("user", Value::Text(b"a"))]))
        };
        // The first is never met.
        send(&mut run, LoginPutOff);
        for _ in 0..30 {
            run.now += 5 * SECOND;
            (0..put_off).for_each(|_| send(&mut run, LoginPutOff));
            run.now += SECOND;
            (0..met).for_each(|_| send(&mut run, ChallengeMet));
        }
        !run.alerts.is_empty()
    };
    assert!(!named(1, 1) && !named(100, 100));
    assert!(named(1, 0) && named(2, 1));
}

#[test]
fn typos_in_other_connections_excuse_no_guess_in_this_one() {
    let mut logins = Logins::new();
    for nth in 0..5 {
        logins.shares_connection = true;
        logins.send(LoginFailed, (NAT, SERVER), &format!("user{nth}"), 10 + nth);
        logins.shares_connection = false;
        logins.send(LoginFailed, (NAT, SERVER), "mine", 20 + nth);
        logins.shares_connection = true;
        logins.send(LoginSucceeded, (NAT, SERVER), "mine", 1);
    }
    assert_eq!(logins.rules(), ["flow_guessing"]);
}

#[test]
fn a_typo_may_be_mended_over_another_connection_of_a_pool() {
    for (pool, typos, has_forms) in [(2, 1, false), (3, 2, false), (7, 3, false), (3, 3, true)] {
        let (mut run, mut binds) = (Run::new("", &[]), 0);
        for (person, nth) in (0..200).flat_map(|person| (0..=typos).map(move |nth| (person, nth))) {
            let kind = if nth == typos { LoginSucceeded } else { LoginFailed };
            let mut bind = event(kind, NAT, SERVER, 389);
            (binds, run.now) = (binds + 1, run.now + SECOND);
            bind.endpoints.client_port = binds % pool;
            let (form, attempt) = if has_forms { (nth, 0) } else { (0, nth) };
            let (user, password) = (format!("{person}@{form}"), 1 + person * 4 + attempt);
            let fields =
                [("user", Value::Text(user.as_bytes())), ("password", Value::Number(password))];
            run.send(with_fields(bind, &fields));
        }
        assert_eq!(run.raised(), NOTHING, "{pool} {typos}");
    }
}

/// The refusal came over an old connection, which waited for a handshake, or through a slower tap.
#[test]
fn its_refusal_may_show_up_to_one_skew_after_the_login() {
    let rules = |lag: Time, refusals: u64, has_forms: bool| {
        let mut logins = Logins::new();
        for person in 0..200 {
            let password = 10 * person + 1;
            logins.send(LoginSucceeded, (NAT, SERVER), &format!("{person}@0"), password);
            logins.run.now += lag;
            for nth in 1..=refusals {
                let (form, typo) = if has_forms { (nth, 0) } else { (0, nth) };
                logins.send(
                    LoginFailed,
                    (NAT, SERVER),
                    &format!("{person}@{form}"),
                    password + typo,
                );
            }
            logins.run.now += SECOND;
        }
        logins.rules()
    };
    for has_forms in [false, true] {
        assert_eq!(rules(SKEW - 1, 3, has_forms), NOTHING, "{has_forms}");
        for (lag, refusals) in [(SKEW, 1), (0, 4)] {
            assert!(rules(lag, refusals, has_forms).contains(&"password_guessing".into()));
        }
    }
}

#[test]
fn a_verdicts_copy_from_beyond_a_nat_may_be_two_skews_late() {
    let is_named = |lag: Time| {
        let mut run = Run::new("", &[]);
        for (nth, server) in (1..=10).flat_map(|nth| [(nth, SERVER), (nth, host(7))]) {
            let fields = [
                ("user", Value::Text(b"ann")),
                ("password", Value::Number(nth)),
                ("reply_seq", Value::Number(nth)),
            ];
            run.send(with_fields(event(LoginFailed, NAT, server, 21), &fields));
            run.now += lag;
        }
        run.alerts.iter().any(|alert| alert.rule == "password_guessing")
    };
    assert_eq!([2 * SKEW - 1, 2 * SKEW].map(is_named), [false, true]);
}

#[test]
fn delays_count_once_they_are_due_and_a_bad_request_takes_back_none() {
    let named = |steps: &[(EventKind, bool)]| {
        let mut run = Run::new("", &[]);
        for &(kind, withdrawn) in steps.iter().cycle().take(30 * steps.len()) {
            let fields =
                [("user", Value::Text(b"a")), ("withdrawn", Value::Number(withdrawn.into()))];
            run.now += SECOND / 1000;
            run.send(with_fields(event(kind, NAT, SERVER, 5060), &fields));
        }
        run.wait(2 * SECOND);
        !run.alerts.is_empty()
    };
    let (put_off, met, withdrawn) =
        ((LoginPutOff, false), (ChallengeMet, false), (ChallengeMet, true));
    assert!(named(&[put_off]) && named(&[put_off, met, withdrawn]));
    // The second is a trunk whose calls go round in a loop.
    assert!(!named(&[put_off, met]) && !named(&[met, withdrawn]));
}

#[test]
fn forged_refusals_neither_borrow_a_proof_nor_take_one_away() {
    let proved_rules = |forged: u64, real: u64| {
        let mut run = Run::new("", &[]);
        for nth in 1..=forged + real + 1 {
            let kind = if nth > forged + real { LoginSucceeded } else { LoginFailed };
            let login = Event { flow_serial: nth as u32, ..event(kind, NAT, SERVER, 21) };
            let fields = [
                ("user", Value::Text(b"ann")),
                ("password", Value::Number(2 * nth + 1)),
                ("spoofable", Value::Number((nth <= forged).into())),
            ];
            run.send(with_fields(login, &fields));
            run.now += 5 * SECOND;
        }
        let proves = |rule: &str| {
            let own = Vec::from_iter(run.alerts.iter().filter(|alert| alert.rule == rule));
            assert!(!own.is_empty());
            own.iter().any(|alert| alert.shows("spoofable") == Some("false"))
        };
        ["password_guessing", "guess_succeeded"].map(proves)
    };
    assert_eq!(proved_rules(0, 20), [true; 2]);
    assert_eq!(proved_rules(1, 19), [true; 2]);
    assert_eq!(proved_rules(19, 1), [false; 2]);
    assert_eq!(proved_rules(20, 70), [true; 2]);
    assert!(!proved_rules(20, 19)[0]);
    assert_eq!(proved_rules(20, 20), [true; 2], "all in one window");
}

#[test]
fn logins_that_are_put_off_hide_no_proved_guesses() {
    let mut run = Run::new("", &[]);
    for nth in 0..60 {
        let kind = if nth < 25 { seine_model::EventKind::LoginPutOff } else { LoginFailed };
        let login = Event { flow_serial: nth as u32, ..event(kind, NAT, SERVER, 21) };
        let fields = [("user", Value::Text(b"ann")), ("password", Value::Number(2 * nth + 1))];
        run.send(with_fields(login, &fields));
        run.wait(3 * SECOND);
    }
    let own = run.alerts.iter().filter(|alert| alert.rule == "password_guessing");
    assert_eq!(Vec::from_iter(own.flat_map(|alert| alert.shows("spoofable"))), ["true", "false"]);
}

#[test]
fn forged_conflicts_hide_no_proved_ones() {
    let mut run = Run::new("", &[]);
    for nth in 0..40 {
        let conflict = event(seine_model::EventKind::OverlapConflict, NAT, SERVER, 21);
        run.send(with_fields(conflict, &[("spoofable", Value::Number((nth < 10).into()))]));
    }
    let shown = Vec::from_iter(run.alerts.iter().flat_map(|alert| alert.shows("spoofable")));
    assert_eq!(shown, ["true", "false"]);
}

#[test]
fn a_verdict_counts_once_before_a_nat_behind_it_and_behind_a_balancer() {
    for order in [[0, 1, 2], [2, 1, 0], [0, 2, 1], [1, 2, 0]] {
        let mut run = Run::new("", &[]);
        for (nth, hop) in (0..14).flat_map(|nth| order.map(|hop| (nth, hop))) {
            let public = host(1000 + nth);
            let sights = [(host(nth), SERVER, 40_000), (public, SERVER, 2000), (public, NAT, 2000)];
            let (client, server, port) = sights[hop];
            let mut login = event(LoginFailed, client, server, 21);
            login.endpoints.client_port = port;
            let password = Value::Number(u64::from(2 * nth + 1));
            let fields = [
                ("user", Value::Text(b"office")),
                ("password", password),
                ("reply_seq", Value::Number(77)),
            ];
            run.send(with_fields(login, &fields));
        }
        assert_eq!(run.raised(), NOTHING);
    }
}

#[test]
#[should_panic(expected = "it passes for a guesser")]
fn known_issue_a_stale_password_that_is_tried_thrice_every_18_s_under_tls_is_named() {
    let mut run = Run::new("", &[]);
    for _ in 0..20 {
        run.now += 18 * SECOND;
        let fields = [("refused_tries", Value::Number(3)), ("alike_tries", Value::Number(2))];
        run.send(with_fields(event(ShortSession, NAT, SERVER, 993), &fields));
    }
    assert_eq!(run.raised(), NOTHING, "it passes for a guesser");
}

#[test]
#[should_panic(expected = "it keeps under every threshold")]
fn known_issue_guessing_from_a_subnet_over_hours_is_missed() {
    let mut logins = Logins::new();
    for nth in 1..1000 {
        logins.run.now += 30 * SECOND;
        logins.send(LoginFailed, (host(nth % 200), SERVER), "root", nth.into());
    }
    assert!(!logins.rules().is_empty(), "it keeps under every threshold");
}

#[test]
fn a_break_in_blocks_and_dates_a_client_only_by_its_own_proved_guesses() {
    let (client, stranger) = (host(1), host(999));
    for (own, forged, blockable) in
        [(0, 0, "false"), (2, 0, "false"), (2, 12, "false"), (12, 0, "true")]
    {
        let mut logins = Logins::new();
        for server in [host(7), SERVER] {
            (1..=12).for_each(|nth| logins.send(LoginFailed, (stranger, server), "boss", nth));
        }
        logins.run.wait(100 * SECOND);
        for nth in 0..forged {
            let (user, password) = (Value::Text(b"boss"), Value::Number(200 + nth));
            let fields = [("user", user), ("password", password), ("spoofable", Value::Number(1))];
            logins.run.send(with_fields(event(LoginFailed, client, SERVER, 143), &fields));
        }
        (0..own).for_each(|nth| logins.send(LoginFailed, (client, SERVER), "boss", 100 + nth));
        logins.run.wait(SECOND);
        logins.send(LoginSucceeded, (client, SERVER), "boss", 77);
        let alert = logins.run.alerts.iter().find(|it| it.rule == "guess_succeeded").unwrap();
        let began = if own > 0 { "2027-01-15T08:01:40" } else { "2027-01-15T08:01:41" };
        assert_eq!(
            [alert.shows("spoofable"), alert.shows("blockable")],
            [Some("false"), Some(blockable)]
        );
        assert!(alert.shows("first_seen").unwrap().starts_with(began), "{alert:?}");
    }
}
