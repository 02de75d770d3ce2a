//! Password guessing. Each campaign stays under the thresholds of the rules that it is not for.

use seine_model::{Addr, SECOND, Time};

use super::Campaign;
use crate::chance::Chance;
use crate::flow::Flow;
use crate::flow::Side::{Client, Server};
use crate::scene::MILLISECOND;
use crate::talk::login::Door;
use crate::talk::tls;

const FLOW_FAILURES: usize = 5;
const CLIENT_FAILURES: usize = 20;
const SERVER_CLIENTS: usize = 20;
const ACCOUNT_PAIRS: usize = 15;
const FAILURES_BEFORE_SUCCESS: usize = 10;
const SPRAYED_USERS: usize = 25;
const SUBNET_FAILURES: usize = 20;
const SUBNET_CLIENTS: usize = 5;
const IPV4_SUBNET_FAILURES: usize = 40;
const SLOW_GUESSES: usize = 40;
const ENCRYPTED_SESSIONS: usize = 25;
const OVERLAP_CONFLICTS: usize = 10;
const STREAM_ANOMALIES: usize = 10;
const SPREAD_CONNECTIONS: usize = 100;

const DOORS: &[Door] =
    &[Door::Ftp, Door::Ftp, Door::Http, Door::Smtp, Door::Pop3, Door::Imap, Door::Telnet];

fn user(campaign: &Campaign, nth: usize) -> String {
    format!("admin{:x}.{nth}", campaign.id)
}

fn knock(campaign: &mut Campaign, now: Time, door: Door, pair: (Addr, Addr)) -> Flow {
    let mut flow = campaign.flow(now, |scene| scene.tcp(pair, door.port()));
    door.knock(&mut flow, campaign.out);
    flow
}

/// Fails `total` times, on connections of at most `per_flow` tries, and says when.
fn fail(
    campaign: &mut Campaign,
    total: usize,
    per_flow: usize,
    connection: impl Fn(&mut Campaign, usize) -> (Door, (Addr, Addr), String),
) -> Vec<Time> {
    let (mut times, flows) = (Vec::new(), total.div_ceil(per_flow));
    for nth in 0..flows {
        let ((door, pair, user), now) = (connection(campaign, nth), campaign.moment(nth, flows));
        let mut flow = knock(campaign, now, door, pair);
        for _ in 0..per_flow.min(total - times.len()) {
            times.push(door.try_once(&mut flow, campaign.out, &user, false));
        }
        flow.close(campaign.out, Client);
    }
    times
}

/// The flow spends its life waiting for verdicts, or for the first half of one. So wherever a
/// shard is moved or restored, a reader's or a stream's state is needed for the alert.
pub fn in_one_flow(campaign: &mut Campaign, short: usize) {
    let (door, user) = (campaign.rng.pick(DOORS), user(campaign, 0));
    let (client, server) = (campaign.attacker(0), campaign.victim());
    let mut flow = knock(campaign, campaign.span.start, door, (client, server));
    let guess = |nth| {
        door.ask(&mut flow, campaign.out, &user);
        let wait_ns = campaign.moment(nth + 1, FLOW_FAILURES + 1).saturating_sub(flow.now);
        let hole_ns = (wait_ns / 2).min(4 * SECOND);
        flow.now += wait_ns - hole_ns;
        let verdict = door.verdict(&mut flow, false);
        flow.say_backwards(campaign.out, Server, verdict.as_bytes(), hole_ns);
        flow.now
    };
    let times: Vec<_> = (0..FLOW_FAILURES - short).map(guess).collect();
    flow.close(campaign.out, Client);
    let subject = format!("{client} {} {server} {}", flow.ends.client_port, door.port());
    campaign.expect("flow_guessing", subject, FLOW_FAILURES, &times);
}

/// Each command lies under a decoy that a tap cannot tell from it.
pub fn under_decoys(campaign: &mut Campaign, short: usize) {
    let (client, server) = (campaign.attacker(0), campaign.victim());
    let mut flow = knock(campaign, campaign.span.start, Door::Ftp, (client, server));
    let command = |nth| {
        flow.now = flow.now.max(campaign.moment(nth, OVERLAP_CONFLICTS));
        flow.say_over(campaign.out, Client, [b"NOOP  \r\n", b"USER a\r\n"]);
        let conflict = flow.now;
        flow.say(campaign.out, Server, "331 Password, please\r\n");
        conflict
    };
    let times: Vec<_> = (0..OVERLAP_CONFLICTS - short).map(command).collect();
    flow.close(campaign.out, Client);
    campaign.expect("tcp_overlap", client, OVERLAP_CONFLICTS, &times);
}

/// Each command follows a RST that the server ignores.
pub fn behind_resets(campaign: &mut Campaign, short: usize) {
    let (client, server) = (campaign.attacker(0), campaign.victim());
    let mut flow = knock(campaign, campaign.span.start, Door::Ftp, (client, server));
    let command = |nth| {
        flow.now = flow.now.max(campaign.moment(nth, STREAM_ANOMALIES));
        flow.signal(campaign.out, Client, seine_model::tcp::RST);
        flow.say(campaign.out, Client, "USER a\r\n");
        flow.say(campaign.out, Server, "331 Password, please\r\n")
    };
    let times: Vec<_> = (0..STREAM_ANOMALIES - short).map(command).collect();
    flow.close(campaign.out, Client);
    campaign.expect("tcp_evasion", client, STREAM_ANOMALIES, &times);
}

/// One client and one account, on a new server and any protocol for each connection.
fn roam(campaign: &mut Campaign, nth: usize) -> (Door, (Addr, Addr), String) {
    (campaign.rng.pick(DOORS), (campaign.attacker(0), campaign.target(nth)), user(campaign, 0))
}

pub fn by_one_client(campaign: &mut Campaign, short: usize) {
    let times = fail(campaign, CLIENT_FAILURES - short, FLOW_FAILURES - 1, roam);
    campaign.expect("password_guessing", campaign.attacker(0), CLIENT_FAILURES, &times);
}

/// One FTP try on each of many servers, so that no flow, pair or worker sees much of it.
pub fn spread(campaign: &mut Campaign, _: usize) {
    let times = fail(campaign, SPREAD_CONNECTIONS, 1, |campaign, nth| {
        let (_, pair, user) = roam(campaign, nth);
        (Door::Ftp, pair, user)
    });
    campaign.expect("password_guessing", campaign.attacker(0), CLIENT_FAILURES, &times);
    campaign.expect("account_guessing", user(campaign, 0), ACCOUNT_PAIRS, &times);
}

pub fn at_one_server(campaign: &mut Campaign, short: usize) {
    let (door, server) = (campaign.rng.pick(DOORS), campaign.victim());
    let times = fail(campaign, SERVER_CLIENTS - short, 1, |campaign, nth| {
        (door, (campaign.attacker(nth), server), user(campaign, nth))
    });
    let subject = format!("{server} {}", door.port());
    campaign.expect("distributed_guessing", subject, SERVER_CLIENTS, &times);
    if campaign.v6 {
        campaign.expect("subnet_guessing", campaign.subnet(), SUBNET_FAILURES, &times);
    }
}

/// One try at each of many accounts.
pub fn spraying(campaign: &mut Campaign, short: usize) {
    let (door, pair) = (campaign.rng.pick(DOORS), (campaign.attacker(0), campaign.victim()));
    let times =
        fail(campaign, SPRAYED_USERS - short, 1, |campaign, nth| (door, pair, user(campaign, nth)));
    campaign.expect("password_spraying", pair.0, SPRAYED_USERS, &times);
    campaign.expect("password_guessing", pair.0, CLIENT_FAILURES, &times);
}

pub fn from_subnet_by_failures(campaign: &mut Campaign, short: usize) {
    let times = from_subnet(campaign, SUBNET_FAILURES - short, SUBNET_CLIENTS);
    campaign.expect("subnet_guessing", campaign.subnet(), SUBNET_FAILURES, &times);
}

pub fn from_subnet_by_clients(campaign: &mut Campaign, short: usize) {
    let last = from_subnet(campaign, SUBNET_FAILURES, SUBNET_CLIENTS - short).into_iter().max();
    campaign.expect_at("subnet_guessing", campaign.subnet(), last.filter(|_| short == 0));
}

fn from_subnet(campaign: &mut Campaign, failures: usize, clients: usize) -> Vec<Time> {
    campaign.v6 = true;
    fail(campaign, failures, FLOW_FAILURES - 1, |campaign, nth| {
        let (door, (_, server), user) = roam(campaign, nth);
        (door, (campaign.attacker(nth % clients), server), user)
    })
}

/// Eight addresses of a /24 share the work, with a new account and server for each connection.
pub fn from_ipv4_subnet(campaign: &mut Campaign, short: usize) {
    campaign.v6 = false;
    let times = fail(campaign, IPV4_SUBNET_FAILURES - short, 1, |campaign, nth| {
        let pair = (campaign.attacker(nth % 8), campaign.target(nth));
        (campaign.rng.pick(DOORS), pair, user(campaign, nth))
    });
    campaign.expect("subnet_guessing", campaign.subnet(), IPV4_SUBNET_FAILURES, &times);
}

/// Too few tries in any five minutes for the other rules.
pub fn slowly(campaign: &mut Campaign, short: usize) {
    let (door, pair) = (campaign.rng.pick(DOORS), (campaign.attacker(0), campaign.victim()));
    let times = fail(campaign, SLOW_GUESSES - short, 1, |campaign, nth| {
        (door, pair, user(campaign, nth % 8))
    });
    campaign.expect("slow_guessing", pair.0, SLOW_GUESSES, &times);
}

/// One try in each session of IMAP inside TLS.
pub fn encrypted(campaign: &mut Campaign, short: usize) {
    let (pair, count) = ((campaign.attacker(0), campaign.victim()), ENCRYPTED_SESSIONS - short);
    let guess = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| scene.tcp(pair, 993));
        tls::mail_session(&mut flow, campaign.out, 30 + nth % 20, false)
    };
    let times: Vec<_> = (0..count).map(guess).collect();
    let subject = format!("{} {} 993", pair.0, pair.1);
    campaign.expect("encrypted_guessing", subject, ENCRYPTED_SESSIONS, &times);
}

/// The same for hours, with passwords of many lengths.
pub fn slowly_encrypted(campaign: &mut Campaign, short: usize) {
    let (pair, count) = ((campaign.attacker(0), campaign.victim()), SLOW_GUESSES - short);
    let guess = |nth| {
        let now = campaign.moment(nth, count);
        let mut flow = campaign.flow(now, |scene| scene.tcp(pair, 993));
        tls::mail_session(&mut flow, campaign.out, 30 + nth % 9, false)
    };
    let times: Vec<_> = (0..count).map(guess).collect();
    let subject = format!("{} {} 993", pair.0, pair.1);
    campaign.expect("slow_encrypted_guessing", subject, SLOW_GUESSES, &times);
}

pub fn at_one_account(campaign: &mut Campaign, short: usize) {
    let times = fail(campaign, ACCOUNT_PAIRS - short, 1, |campaign, nth| {
        let pair = (campaign.attacker(nth / 3), campaign.target(nth % 3));
        (campaign.rng.pick(DOORS), pair, user(campaign, 0))
    });
    campaign.expect("account_guessing", user(campaign, 0), ACCOUNT_PAIRS, &times);
}

pub fn success_by_failures(campaign: &mut Campaign, short: usize) {
    succeed(campaign, FAILURES_BEFORE_SUCCESS - short, campaign.target(0), short == 0);
}

/// The decoy logs in where it has never failed.
pub fn success_by_server(campaign: &mut Campaign, short: usize) {
    let server = if short == 0 { campaign.target(1) } else { campaign.victim() };
    succeed(campaign, FAILURES_BEFORE_SUCCESS, server, short == 0);
}

fn succeed(campaign: &mut Campaign, failures: usize, server: Addr, is_named: bool) {
    let last_failure = fail(campaign, failures, 3, roam).into_iter().max().unwrap_or_default();
    let (door, (client, _), user) = roam(campaign, 0);
    let mut flow = knock(campaign, last_failure + MILLISECOND, door, (client, server));
    let time = door.try_once(&mut flow, campaign.out, &user, true);
    flow.close(campaign.out, Client);
    campaign.expect_at("guess_succeeded", format!("{client} {server}"), is_named.then_some(time));
}

/// One try at each account of a list, and the last gets in.
pub fn stuffing(campaign: &mut Campaign, short: usize) {
    let (door, pair) = (campaign.rng.pick(DOORS), (campaign.attacker(0), campaign.victim()));
    let failures = FAILURES_BEFORE_SUCCESS - short;
    let times = fail(campaign, failures, 1, |campaign, nth| (door, pair, user(campaign, nth)));
    let (now, user) = (times.into_iter().max().unwrap_or_default(), user(campaign, failures));
    let mut flow = knock(campaign, now + MILLISECOND, door, pair);
    let time = door.try_once(&mut flow, campaign.out, &user, true);
    flow.close(campaign.out, Client);
    let subject = format!("{} {}", pair.0, pair.1);
    campaign.expect_at("suspect_login", subject, (short == 0).then_some(time));
}
