//! What a guesser, or a scanner with changing addresses, must spend to stay unnamed.

mod common;

use common::price::Price;
use common::{NOTHING, Run, START, addr, event, host, with_fields};
use seine_model::EventKind::{self, *};
use seine_model::{Addr, SECOND, Value};

const CLIENT: Addr = Addr::v4(0xc000_0201);
const SERVER: Addr = Addr::v4(0xc633_6419);

/// An address of one /64.
fn neighbour(nth: u32) -> Addr {
    Addr(addr("2001:db8::1").0 + u128::from(nth))
}

/// An address of one /48, mostly in a /64 of its own.
fn in_site(nth: u32) -> Addr {
    Addr(neighbour(nth).0 + (u128::from(nth as u16) << 64))
}

fn login(run: &mut Run, kind: EventKind, (client, server): (Addr, Addr), user: &str, nth: u32) {
    let password = Value::Number(u64::from(nth) + 1);
    let fields = [("user", Value::Text(user.as_bytes())), ("password", password)];
    run.send(with_fields(event(kind, client, server, 21), &fields));
}

fn guess(run: &mut Run, client: Addr, nth: u32) {
    login(run, LoginFailed, (client, SERVER), &format!("victim{nth}"), nth);
}

/// Uses up the one time that a server excuses other accounts' refusals.
fn fall_back(run: &mut Run) {
    login(run, LoginFailed, (CLIENT, SERVER), "first", u32::MAX);
    login(run, LoginSucceeded, (CLIENT, SERVER), "second", u32::MAX);
}

fn own_guess(run: &mut Run, nth: u32) {
    if nth == 0 {
        fall_back(run);
    }
    guess(run, CLIENT, nth);
}

fn enter(run: &mut Run, client: Addr, nth: u32) {
    login(run, LoginSucceeded, (client, SERVER), &format!("own{nth}"), 0);
}

fn price(rule: &str, limit: u32, successes: u32, failures: u32) -> Price<'_> {
    Price { rule, limit, successes, failures }
}

#[test]
fn nothing_excuses_guesses_on_one_account() {
    let pay = &|run: &mut Run, nth| enter(run, CLIENT, nth);
    price("account_guessing", 15, 0, 1)
        .holds(&|run, nth| login(run, LoginFailed, (host(nth), SERVER), "root", nth), pay);
    for (rule, limit) in [("flow_guessing", 5), ("password_guessing", 20)] {
        price(rule, limit, 0, 1).holds(
            &|run, nth| {
                (0..9).for_each(|more| pay(run, nth * 9 + more));
                login(run, LoginFailed, (CLIENT, SERVER), "root", nth);
            },
            pay,
        );
    }
}

#[test]
fn guesses_in_one_connection_count_whatever_their_accounts() {
    let pay = &|run: &mut Run, nth| enter(run, CLIENT, nth);
    price("flow_guessing", 5, 0, 1).holds(&|run, nth| guess(run, CLIENT, nth), pay);
}

#[test]
fn a_client_pays_8_accounts_for_a_guess() {
    for (rule, limit) in
        [("flow_guessing", 5), ("password_guessing", 20), ("password_spraying", 25)]
    {
        price(rule, limit, 8, 1).holds(&own_guess, &|run, nth| enter(run, CLIENT, nth));
    }
}

#[test]
fn so_does_a_slow_one() {
    let slowly = |run: &mut Run, nth: u32| {
        // Attacks of each size take hours, and fit the window.
        run.now = run.now.max(START + (f64::from(nth + 1).ln() * 3e3) as u64 * SECOND);
        own_guess(run, nth);
    };
    price("slow_guessing", 40, 8, 1).holds(&slowly, &|run, nth| enter(run, CLIENT, nth));
}

#[test]
fn so_do_many_clients() {
    for rule in ["distributed_guessing", "subnet_guessing"] {
        price(rule, 20, 8, 1).holds(&|run, nth| guess(run, neighbour(nth), nth), &|run, nth| {
            enter(run, neighbour(u32::MAX), nth)
        });
    }
}

#[test]
fn a_suspect_login_costs_an_account_for_2_guesses() {
    let is_named = |guesses: u32, logins: u32| {
        let mut run = Run::new("", &["all.enabled=false", "suspect_login.enabled=true"]);
        run.is_sliced = false;
        for nth in 0..guesses {
            guess(&mut run, CLIENT, nth);
            if nth % 2 == 1 && nth / 2 < logins {
                let user = format!("own{nth}");
                let fields =
                    [("user", Value::Text(user.as_bytes())), ("repeated", Value::Number(1))];
                run.send(with_fields(event(LoginSucceeded, CLIENT, SERVER, 21), &fields));
            }
        }
        login(&mut run, LoginSucceeded, (CLIENT, SERVER), "victim0", u32::MAX);
        !run.alerts.is_empty()
    };
    for guesses in [10, 1_000, 100_000] {
        assert!(is_named(guesses, (guesses - 10) / 2) && !is_named(guesses, (guesses - 8) / 2));
    }
}

#[test]
fn a_guesser_under_encryption_pays_a_session_for_4_guesses() {
    let session = |kind| move |run: &mut Run, _| run.send(event(kind, CLIENT, SERVER, 993));
    price("encrypted_guessing", 25, 1, 4).holds(&session(ShortSession), &session(LongSession));
}

#[test]
fn a_site_pays_2_answers_for_a_miss() {
    let reach =
        |run: &mut Run, server, port| run.send(event(ContactMade, in_site(0), server, port));
    price("rotating_sweep", 100, 2, 1)
        .holds(&|run, nth| run.miss(in_site(nth), host(nth), 22), &|run, nth| {
            reach(run, host(nth), 22)
        });
    price("rotating_port_scan", 50, 2, 1).holds(
        &|run, nth| {
            // A port is new again only in another second.
            run.now += u64::from(nth % 30_000 == 0) * seine_model::SECOND;
            run.miss(in_site(nth), SERVER, 1024 + (nth % 30_000) as u16)
        },
        &|run, _| reach(run, SERVER, 50_000),
    );
}

#[test]
fn a_slow_site_pays_an_answer_for_4_misses() {
    price("rotating_slow_scan", 200, 1, 4)
        .holds(&|run, nth| run.miss(in_site(nth), host(nth), 22), &|run, nth| {
            run.send(event(ContactMade, in_site(0), host(nth), 443))
        });
}

#[test]
fn clients_behind_nat64_are_no_site() {
    let mut run = Run::new("", &[]);
    (0..300).for_each(|nth| {
        let client = Addr(addr("64:ff9b::c612:0").0 + u128::from(nth) * 257);
        run.miss(client, host(nth), 22);
        login(&mut run, LoginFailed, (client, host(nth)), &nth.to_string(), nth);
    });
    assert_eq!(run.raised(), NOTHING);
}
