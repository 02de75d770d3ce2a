//! When the planted campaigns happen.
//!
//! Campaigns are small beside the traffic, so every tap plays them all and keeps its own packets.

mod campaign;
mod evasions;
mod guessing;
mod management;
mod names;
mod ours;
mod ours_honest;
mod probes;
mod scans;

use std::ops::Range;

use fastrand::Rng;
use seine_model::{SECOND, Time};

use crate::calendar::{Calendar, Sight};
use crate::chance::{Chance, hash};
use crate::scene::{Actor, MILLISECOND, Slice};
use crate::{Attacks, Planted, Spec};
use campaign::{Campaign, MAX_CAMPAIGNS};

/// Until then only the outbreak scans, so its fiftieth scanner is the trace's fiftieth.
pub const QUIET_START: Time = 500 * MILLISECOND;
/// The last conversations of a campaign end within this time.
const QUIET_END: Time = 400 * MILLISECOND;
/// Within the shortest window of any rule.
const LONGEST_CAMPAIGN: Time = 50 * SECOND;

const SLOW_CAMPAIGN: Range<Time> = 18 * 60 * SECOND..8 * 3_600 * SECOND;

/// The share of the small campaigns that a light wave has.
const LIGHT_SHARE: f64 = 0.25;

/// A name, and a script that stops a given number short of its rule's threshold: 0, or 1 for a
/// decoy.
type Attack = (&'static str, fn(&mut Campaign, usize));

const OUTBREAK: Attack = ("outbreak of scanners", scans::outbreak);
/// Each wave has these at the threshold and one short of it.
const SMALL: &[Attack] = &[
    ("address scan", scans::address_scan),
    ("port scan", scans::port_scan),
    ("slow scan", scans::slow_scan),
    ("subnet scan, by servers", scans::subnet_scan_by_servers),
    ("subnet scan, by clients", scans::subnet_scan_by_clients),
    ("guessing in one flow", guessing::in_one_flow),
    ("guessing by one client", guessing::by_one_client),
    ("guessing at one server", guessing::at_one_server),
    ("guessing at one account", guessing::at_one_account),
    ("guess that succeeds, by failures", guessing::success_by_failures),
    ("guess that succeeds, by server", guessing::success_by_server),
    ("generated domains", names::generated_domains),
    ("flood of subdomains", names::flood),
    ("DNS tunnel", names::tunnel),
    ("password spraying", guessing::spraying),
    ("guessing from a /64, by failures", guessing::from_subnet_by_failures),
    ("guessing from a /64, by clients", guessing::from_subnet_by_clients),
    ("ICMP sweep", probes::icmp_sweep),
    ("UDP sweep", probes::udp_sweep),
    ("UDP port scan", probes::udp_port_scan),
    ("stealth scan", probes::stealth_scan),
    ("sweep from a /48", scans::rotating_sweep),
    ("port scan from a /64", scans::rotating_port_scan),
];
/// Only a full wave has these, also with a decoy each.
const MEDIUM: &[Attack] = &[
    ("scan seen one way", scans::unconfirmed_scan),
    ("sweep from inside a NAT address", evasions::from_nat),
    ("sweep padded with good connections", evasions::padded),
    ("half-open sweep where all answer", evasions::half_open_sweep),
    ("sweep with forged handshakes", evasions::forged_sweep),
    ("ACK sweep", evasions::ack_sweep),
    ("ACK port scan", evasions::ack_port_scan),
    ("IP protocol scan", probes::protocol_scan),
    ("sweep from port 53", probes::sweep_from_port_53),
    ("sweep for open resolvers", probes::open_resolvers),
    ("ping sweep from a /64", probes::rotating_pings),
    ("slow scan from a /48", scans::rotating_slow_scan),
    ("guessing inside TLS", guessing::encrypted),
    ("guessing from a /24", guessing::from_ipv4_subnet),
    ("DNS tunnel with short labels", names::tunnel_with_short_labels),
    ("DNS tunnel without a domain", names::tunnel_without_domain),
    ("commands under decoys", guessing::under_decoys),
    ("stolen credentials that work", guessing::stuffing),
];
/// The same, for `attacks=all`.
const RARE: &[Attack] = &[
    ("SIP extensions", management::sip_extensions),
    ("SNMP communities", management::snmp_communities),
    ("unanswered flood of subdomains", names::unanswered_flood),
    ("commands behind resets", guessing::behind_resets),
    ("search for open tunnels", probes::tunnel_sweep),
    ("sweep with answers", probes::answer_sweep),
];
/// A full wave has the first and its decoy where the rest of the trace is long enough.
const SLOW: &[Attack] = &[
    ("slow guessing", guessing::slowly),
    ("slow guessing inside TLS", guessing::slowly_encrypted),
];
/// Each wave has these once, far over their thresholds.
const LARGE: &[Attack] =
    &[("30,000-host scan", scans::wide_scan), ("spread guessing", guessing::spread)];
/// These come all the time, to measure delays by. Some fire at timers, some at packets.
const STEADY: &[Attack] = &[
    ("quick port scan", scans::port_scan),
    ("quick guessing in one flow", guessing::in_one_flow),
    ("quick guessing by one client", guessing::by_one_client),
    ("quick generated domains", names::generated_domains),
];
/// With `infected` a trace has these once in each address family, with a decoy each. A light one has only
/// the first of each kind, once, and no decoys or honest hosts.
const INFECTED: &[Attack] = &[
    ("spam bot", ours::spam),
    ("amplifier of NTP", ours::ntp_amplifier),
    ("SYN flood", ours::syn_flood),
    ("Mirai, by its numbers", ours::mirai_by_numbers),
    ("beacon", ours::beacon),
    ("spam bot behind a port block", ours::spam_behind_nat),
    ("amplifier of DNS", ours::dns_amplifier),
    ("amplifier of memcached", ours::memcached_amplifier),
    ("UDP flood", ours::udp_flood),
    ("ping flood", ours::ping_flood),
    ("Mirai, by its ports", ours::mirai_by_ports),
];
const KINDS_OF_INFECTION: usize = 5;
/// It has time for a beacon.
const LONGEST_INFECTION: Time = 70 * SECOND;

fn steady_per_second(spec: &Spec) -> u64 {
    match spec.attacks {
        Attacks::None => 0,
        Attacks::Light => spec.alerts.unwrap_or(1),
        Attacks::Full | Attacks::All => spec.alerts.unwrap_or(20),
    }
}

/// Whether each campaign can have addresses of its own.
pub fn fits(spec: &Spec) -> bool {
    let in_wave = 2 * (SMALL.len() + MEDIUM.len() + RARE.len() + SLOW.len()) + LARGE.len();
    let in_waves = match spec.attacks {
        Attacks::None => 0.0,
        _ => in_wave as f64 / f64::from(spec.waves),
    };
    (steady_per_second(spec) as f64 + in_waves) * spec.seconds < 0.99 * MAX_CAMPAIGNS as f64
}

pub fn planted(spec: &Spec) -> Vec<Planted> {
    let mut schedule = Schedule { planted: Some(Vec::new()), ..Schedule::new(spec) };
    let whole = Slice { spec, until: spec.duration(), load: 1.0 };
    schedule.play(&whole, &mut Calendar::new(spec, Sight::Nothing));
    schedule.planted.unwrap_or_default()
}

pub struct Schedule {
    rng: Rng,
    /// No campaign has a step later than this.
    end: Time,
    next_wave: Time,
    next_steady: Time,
    campaigns: u64,
    awaits_infections: bool,
    /// Kept only when it is asked for.
    planted: Option<Vec<Planted>>,
}

impl Schedule {
    pub fn new(spec: &Spec) -> Self {
        let begin = |wanted: bool| if wanted { QUIET_START } else { Time::MAX };
        Self {
            rng: Rng::with_seed(hash(spec.seed, u64::MAX)),
            end: spec.duration().saturating_sub(QUIET_END),
            next_wave: begin(spec.attacks != Attacks::None),
            next_steady: begin(steady_per_second(spec) > 0),
            campaigns: 0,
            awaits_infections: spec.infected,
            planted: None,
        }
    }

    fn wave(&mut self, spec: &Spec, out: &mut Calendar) {
        let (start, all) = (self.next_wave, spec.attacks == Attacks::All);
        let full = all || spec.attacks == Attacks::Full;
        let paired =
            SMALL.iter().chain(MEDIUM.iter().filter(|_| full)).chain(RARE.iter().filter(|_| all));
        let pairs = paired.flat_map(|&attack| [(attack, 0), (attack, 1)]);
        let large = LARGE.iter().filter(|_| full).map(|&attack| (attack, 0));
        let room = (self.end - start).min(LONGEST_CAMPAIGN);
        for (place, (attack, short)) in pairs.chain(large).enumerate() {
            if full || place == 0 || self.rng.chance(LIGHT_SHARE) {
                let length = self.rng.u64(room / 4..=room);
                let from = start + self.rng.u64(..=room - length);
                self.run(spec, out, attack, short, from..from + length);
            }
        }
        let room = (self.end - start).min(SLOW_CAMPAIGN.end).min(out.horizon());
        if full && room >= SLOW_CAMPAIGN.start {
            let slow = if all { SLOW } else { &SLOW[..1] };
            for (attack, short) in slow.iter().flat_map(|&attack| [(attack, 0), (attack, 1)]) {
                let length = self.rng.u64(SLOW_CAMPAIGN.start..=room);
                self.run(spec, out, attack, short, start..start + length);
            }
        }
        self.next_wave += Time::from(spec.waves) * SECOND;
    }

    /// It takes no draw and no number of the others, whose frames therefore stay the same.
    fn infect(&mut self, spec: &Spec, out: &mut Calendar) {
        let span = QUIET_START..self.end.saturating_sub(QUIET_END).min(LONGEST_INFECTION);
        let (is_light, mut places) = (spec.attacks == Attacks::Light, 0..);
        let mut play = |name, v6: Option<bool>, script: &dyn Fn(&mut Campaign)| {
            let place = places.next().unwrap_or_default();
            let mut campaign =
                Campaign::new(spec, out, MAX_CAMPAIGNS - 1 - place, name, span.clone());
            (campaign.place, campaign.v6) = (place, v6.unwrap_or(campaign.v6));
            script(&mut campaign);
            self.planted.iter_mut().for_each(|planted| planted.append(&mut campaign.planted));
        };
        if is_light {
            return INFECTED[..KINDS_OF_INFECTION]
                .iter()
                .for_each(|it| play(it.0, None, &|campaign| it.1(campaign, 0)));
        }
        for v6 in [Some(false), Some(true)] {
            for ((name, script), short) in INFECTED.iter().flat_map(|it| [(it, 0), (it, 1)]) {
                play(name, v6, &|campaign| script(campaign, short));
            }
            ours_honest::ALL.iter().for_each(|(name, script)| play(name, v6, script));
        }
    }

    fn steady(&mut self, spec: &Spec, out: &mut Calendar) {
        let (start, attack) = (self.next_steady, self.rng.pick(STEADY));
        let end = (start + self.rng.heavy(50 * MILLISECOND, 6)).min(self.end);
        self.run(spec, out, attack, 0, start..end);
        self.next_steady += SECOND / steady_per_second(spec);
    }

    fn run(
        &mut self,
        spec: &Spec,
        out: &mut Calendar,
        attack: Attack,
        short: usize,
        span: Range<Time>,
    ) {
        let mut campaign = Campaign::new(spec, out, self.campaigns, attack.0, span);
        attack.1(&mut campaign, short);
        self.campaigns += 1;
        if let Some(planted) = &mut self.planted {
            planted.append(&mut campaign.planted);
        }
    }
}

impl Actor for Schedule {
    fn play(&mut self, slice: &Slice, out: &mut Calendar) {
        if self.campaigns == 0 && matches!(slice.spec.attacks, Attacks::Full | Attacks::All) {
            self.run(slice.spec, out, OUTBREAK, 0, 0..QUIET_START * 9 / 10);
        }
        if std::mem::take(&mut self.awaits_infections) {
            self.infect(slice.spec, out);
        }
        // In order of time, so that the draws do not depend on where slices end.
        while self.next_wave.min(self.next_steady) < slice.until.min(self.end) {
            if self.next_wave <= self.next_steady {
                self.wave(slice.spec, out);
            } else {
                self.steady(slice.spec, out);
            }
        }
    }
}
