//! Logins that fail for honest reasons.

use fastrand::Rng;
use seine_model::{Addr, SECOND};

use super::{Host, MINUTE, Site};
use crate::chance::{Chance, hash};
use crate::flow::Side::Client;
use crate::hosts::{SERVERS, SUBSCRIBERS};
use crate::scene::{MILLISECOND, Scene};
use crate::talk::login::Door;
use crate::talk::{ssh, tls};
use crate::wire::corpus::WORDS;

const MAIL_DOORS: &[Door] = &[Door::Imap, Door::Imap, Door::Pop3, Door::Smtp];
const MAIL_PROVIDERS: u64 = 8;

/// A number decides an account's name, password and habits.
#[derive(Clone, Copy)]
struct Account(u64);

impl Account {
    fn user(self) -> String {
        format!("{}{}", WORDS[(self.0 >> 8) as usize % WORDS.len()], self.0 >> 44)
    }

    fn door(self) -> Door {
        MAIL_DOORS[self.0 as usize % MAIL_DOORS.len()]
    }

    fn password(self) -> u64 {
        hash(self.0, 1)
    }

    fn old_password(self) -> u64 {
        hash(self.0, 2)
    }

    /// A device sends the same name and password each time.
    fn login_bytes(self) -> usize {
        30 + hash(self.0, 6) as usize % 20
    }

    /// Whether the account is among a share of all, which `habit` tells from other such shares.
    fn is_among(self, share: f64, habit: u64) -> bool {
        (hash(self.0, habit) as f64) < share * u64::MAX as f64
    }

    fn provider(self, scene: &Scene) -> Addr {
        SERVERS.host(hash(self.0, 3) % MAIL_PROVIDERS, scene.spec.seed, false)
    }

    /// One connection with one try.
    fn log_in(self, scene: &mut Scene, pair: (Addr, Addr), password: u64, accepted: bool) {
        let (door, password) = (self.door(), format!("{:x}", password >> 16));
        let (mut flow, out) = (scene.tcp(pair, door.port()), &mut *scene.out);
        door.knock(&mut flow, out);
        door.try_password(&mut flow, out, &self.user(), &password, accepted);
        flow.close(out, Client);
        scene.now = flow.now;
    }
}

/// How the users of a mail service go wrong.
#[derive(Clone, Copy)]
struct Mistakes {
    typos: f64,
    stale_devices: f64,
}

impl Mistakes {
    fn draw(rng: &mut Rng) -> Self {
        Self { typos: rng.between(0.02..0.08), stale_devices: rng.between(0.0..0.03) }
    }

    /// Someone who mistypes takes some seconds to try again, and may give up.
    fn log_in(self, scene: &mut Scene, account: Account, pair: (Addr, Addr)) {
        if account.is_among(self.stale_devices, 4) {
            return account.log_in(scene, pair, account.old_password(), false);
        }
        if scene.rng.chance(self.typos) {
            for _ in 0..scene.rng.weighted(&[(75, 1), (17, 2), (6, 3), (2, 4)]) {
                let (password, other) = (account.password(), scene.rng.u64(..));
                if scene.rng.chance(0.15) {
                    // The typo is in the name.
                    Account(account.0 ^ other << 44).log_in(scene, pair, password, false);
                } else {
                    account.log_in(scene, pair, other, false);
                }
                scene.now += scene.rng.heavy(3 * SECOND, 2);
            }
            if scene.rng.chance(0.1) {
                return;
            }
        }
        account.log_in(scene, pair, account.password(), true);
    }
}

/// The people behind one NAT address, or a pool of them, read their mail. Half of them use TLS.
pub(super) fn behind_nat(rng: &mut Rng, site: Site) -> Host {
    let (people, addresses) = (rng.heavy(100, 4), rng.pick(&[1, 1, 16]));
    let mistakes = Mistakes::draw(rng);
    let step = move |scene: &mut Scene, _| {
        let person = scene.rng.u64(..people);
        let account = Account(hash(site.id, person));
        let pair = (site.over_ipv4().address(person % addresses), account.provider(scene));
        if account.is_among(0.5, 5) {
            return mistakes.log_in(scene, account, pair);
        }
        let accepted = !account.is_among(mistakes.stale_devices, 4);
        tls::mail_session(&mut scene.tcp(pair, 993), scene.out, account.login_bytes(), accepted);
    };
    Host::new(people as f64 / 200.0, rng.heavy(5 * MINUTE, 4), step)
}

pub(super) fn mail_server(rng: &mut Rng, site: Site) -> Host {
    let (people, mistakes) = (rng.heavy(500, 4), Mistakes::draw(rng));
    let step = move |scene: &mut Scene, _| {
        let account = Account(hash(site.id, scene.rng.u64(..people)));
        let client = SUBSCRIBERS.nth(account.0 >> 16, site.v6);
        mistakes.log_in(scene, account, (client, site.address(0)));
    };
    Host::new(people as f64 / 400.0, rng.heavy(5 * MINUTE, 2), step)
}

/// A device goes on sending a password that was changed, perhaps until its owner enters the new one.
pub(super) fn stale_password(rng: &mut Rng, site: Site) -> Host {
    let pair = (site.address(0), SERVERS.nth(rng.u64(..), site.v6));
    let (account, mended_at) = (Account(rng.u64(..)), rng.between(0.5..1.5));
    let (period, is_encrypted) = (rng.pick(&[10.0, 30.0, 60.0, 300.0, 900.0]), rng.chance(0.3));
    let step = move |scene: &mut Scene, progress| {
        let mended = progress > mended_at;
        if is_encrypted {
            tls::mail_session(&mut scene.tcp(pair, 993), scene.out, account.login_bytes(), mended);
            return;
        }
        let password = if mended { account.password() } else { account.old_password() };
        account.log_in(scene, pair, password, mended);
    };
    Host { is_regular: true, ..Host::new(1.0 / period, rng.heavy(10 * MINUTE, 6), step) }
}

/// A mail server's user database fails, and it refuses everyone as if their passwords were wrong.
/// Most of its clients poll in turn, and a few come only now and then.
pub(super) fn failing_backend(rng: &mut Rng, site: Site) -> Host {
    let (pollers, period_seconds) = (rng.heavy(30, 4), rng.pick(&[60, 120, 300]));
    let fails_at = pollers + rng.u64(..pollers);
    let (outage, mut polls) = (fails_at..fails_at + rng.u64(pollers / 2..2 * pollers), 0);
    let step = move |scene: &mut Scene, _| {
        let person = if scene.rng.chance(0.05) {
            scene.rng.u64(pollers..)
        } else {
            polls += 1;
            polls % pollers
        };
        let account = Account(hash(site.id, person));
        let pair = (SUBSCRIBERS.nth(account.0 >> 16, site.v6), site.address(0));
        account.log_in(scene, pair, account.password(), !outage.contains(&polls));
    };
    Host::new(pollers as f64 / period_seconds as f64, 5 * period_seconds * SECOND, step)
}

/// An administrator or a build machine, whose agent offers other keys before the one that works.
/// People sometimes fall back on a password, and may mistype it.
pub(super) fn ssh_users(rng: &mut Rng, site: Site) -> Host {
    let (servers, keys, is_person) = (rng.heavy(1, 7), rng.u32(1..6), rng.bool());
    let step = move |scene: &mut Scene, _| {
        let server = hash(site.id, scene.rng.u64(..servers));
        let mut flow = scene.tcp((site.address(0), SERVERS.nth(server, site.v6)), 22);
        flow.delay_ns = flow.delay_ns.min(20 * MILLISECOND);
        let login = if is_person && server.is_multiple_of(3) {
            ssh::Login::Password { typos: flow.rng.weighted(&[(90, 0), (8, 1), (2, 2)]) }
        } else {
            ssh::Login::Key
        };
        ssh::session_with_agent(&mut flow, scene.out, keys, login);
    };
    let logins_per_second = if is_person { rng.between(0.02..0.2) } else { rng.between(0.2..3.0) };
    Host::new(logins_per_second, rng.heavy(5 * MINUTE, 3), step)
}
