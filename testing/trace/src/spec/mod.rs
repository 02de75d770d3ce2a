mod text;

use seine_capture::Frames;
use seine_model::{SECOND, Time};
use serde::{Deserialize, Serialize};

use crate::calendar::Sight;
use crate::{Planted, Tap, attacks, traffic};

pub use text::SpecError;

/// Everything that decides a trace, written as `seed=1,rate=2M,seconds=60,taps=4`.
///
/// Shares are between 0 and 1. Parsing checks the fields; [`Spec::checked`] does so for a spec
/// that was built in code.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Spec {
    pub seed: u64,
    /// Benign packets a second, over all taps. Attacks and hot keys come on top.
    pub rate: u64,
    pub seconds: f64,
    /// The trace's start, in Unix seconds.
    pub start: u64,
    pub taps: u16,
    /// Makes [`Spec::taps`] and [`Spec::merged`] give this tap only.
    pub tap: Option<u16>,
    /// Flows opened during [`Spec::warm_up`] and then held open, on top of the passing ones.
    pub flows: u64,
    /// Flows a second of honest hosts that look like attackers, such as NAT addresses and
    /// resolvers. Unset, it follows `rate`.
    pub lookalikes: Option<u64>,
    /// The share of packets on the cleartext ports that the detector reads.
    pub read: f64,
    /// The share of flows over IPv6.
    pub ipv6: f64,
    /// The share of flows whose two directions pass different taps.
    pub asymmetric: f64,
    /// How far the rate wanders from its mean, and a tap from its fair share.
    pub uneven: f64,
    pub load: Load,
    /// The factor by which [`Load::Step`] and [`Load::Burst`] raise the rate.
    pub surge: f64,
    pub attacks: Attacks,
    /// Seconds from one wave of campaigns to the next.
    pub waves: u16,
    /// Small campaigns a second, each raising one alert. Unset, it follows `attacks`.
    pub alerts: Option<u64>,
    /// Destinations a second of one scanner.
    pub scan: u64,
    /// Failed logins a second on one server and one user name, each from a new client.
    pub hammer: u64,
    /// SYNs a second from spoofed sources, which take turns among 537 million.
    pub flood: u64,
    /// The seconds of the trace at which the flood begins and ends.
    pub flood_from: u64,
    pub flood_until: Option<u64>,
    /// Packets a second of one flow.
    pub elephant: u64,
    /// The share of all new flows that one address pair has.
    pub pair: f64,
    /// Shrinks encrypted payloads to a few bytes on the wire.
    pub tiny: bool,
    /// Leaves encrypted payloads out of the capture, as a snap length would.
    pub cut: bool,
    pub encap: Encap,
    /// A carrier's mix: five times the new flows, and long flows that only trickle. Unless `encap`
    /// is set, it is [`Encap::Mixed`].
    pub carrier: bool,
    /// A carrier's long flows show no handshake and no record's start, as to an ingress that has
    /// just restarted.
    pub midstream: bool,
    /// The share of a carrier's encrypted web flows and long flows that are QUIC. Unset, few of the
    /// first are, and 30% of the others.
    pub quic: Option<f64>,
    /// The share of web flows and long flows whose handshake has a post-quantum key, so that a hello
    /// takes two packets.
    pub postquantum: f64,
    /// Whether a client's Initial packets of QUIC hold a real hello, which is dear to make.
    pub sealed: bool,
    /// How many addresses scan. Together they send a probe for every two passing flows.
    pub scanners: u64,
    /// Adds the operator's infected hosts, and honest ones that look like them. The plan then holds for
    /// rules that have [`OUR_NETWORK`](crate::OUR_NETWORK) and [`OUR_PORT_BLOCKS`](crate::OUR_PORT_BLOCKS).
    pub infected: bool,
}

/// How the rate changes over the trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Load {
    Steady,
    /// From a tenth of the rate up to the rate at half time, and back.
    Day,
    /// Surges at half time and stays there.
    Step,
    /// Surges for the middle third.
    Burst,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attacks {
    None,
    /// Some of the small campaigns, chosen by the seed: a few thousand packets.
    Light,
    Full,
    /// Also those that are kept out of `Full`, so that its frames stay the same in every release.
    All,
}

/// What every packet is wrapped in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encap {
    None,
    Vlan,
    Qinq,
    Mpls,
    Pppoe,
    Ipip,
    Gre,
    Erspan,
    Vxlan,
    Geneve,
    Gtpu,
    /// QinQ for a quarter of the address pairs, MPLS for a quarter, and nothing for the rest.
    Mixed,
}

impl Default for Spec {
    fn default() -> Self {
        Self {
            seed: 1,
            rate: 100_000,
            seconds: 10.0,
            // 3 s before a round hour, so that campaigns straddle every rule's window boundary.
            start: 1_799_063_997,
            taps: 4,
            tap: None,
            flows: 0,
            lookalikes: None,
            read: 0.05,
            ipv6: 0.2,
            asymmetric: 0.5,
            uneven: 0.1,
            load: Load::Steady,
            surge: 2.0,
            attacks: Attacks::Full,
            waves: 30,
            alerts: None,
            scan: 0,
            hammer: 0,
            flood: 0,
            flood_from: 0,
            flood_until: None,
            elephant: 0,
            pair: 0.0,
            tiny: false,
            cut: false,
            encap: Encap::None,
            carrier: false,
            midstream: false,
            quic: None,
            postquantum: 0.0,
            sealed: false,
            scanners: 0,
            infected: false,
        }
    }
}

impl Spec {
    /// The taps, each with its name. Names sort as the taps' numbers do.
    pub fn taps(&self) -> Vec<(String, Box<dyn Frames>)> {
        let digits = self.taps.saturating_sub(1).to_string().len();
        (0..self.taps)
            .filter(|&tap| self.tap.is_none_or(|only| only == tap))
            .map(|tap| (format!("tap{tap:0digits$}"), Box::new(self.tap(tap)) as Box<dyn Frames>))
            .collect()
    }

    pub fn tap(&self, index: u16) -> Tap {
        Tap::new(self, Sight::One(index))
    }

    /// The frames of [`Spec::taps`] as one source, in the order in which a detector merges them.
    pub fn merged(&self) -> Tap {
        Tap::new(self, self.tap.map_or(Sight::All, Sight::One))
    }

    /// What the built-in rules must and must not raise on all taps together.
    pub fn planted(&self) -> Vec<Planted> {
        let mut planted = attacks::planted(self);
        planted.extend(traffic::hot::planted(self));
        traffic::scanners::plant(self, &mut planted);
        planted
    }

    /// How long after the start all of `flows` are open.
    pub fn warm_up(&self) -> Time {
        traffic::held::warm_up(self)
    }

    pub fn start_time(&self) -> Time {
        self.start * SECOND
    }

    pub fn duration(&self) -> Time {
        (self.seconds * SECOND as f64) as Time
    }
}
