//! The frames that a network card drops. Each driver has its own way to report them.

use std::io;

use seine_model::{SECOND, Time};

use super::ethtool::Ethtool;
use super::netlink::{Link, Netlink};

/// Drivers that are not listed report at once, in the kernel's fields for that.
const DRIVERS: [Driver; 7] = [
    Driver { name: "bnxt_en", statistics: &[], lag: SECOND, uses_dropped: false },
    Driver { name: "ena", statistics: &[], lag: SECOND, uses_dropped: true },
    Driver { name: "i40e", statistics: INTEL, lag: SECOND, uses_dropped: true },
    Driver { name: "ice", statistics: INTEL, lag: SECOND, uses_dropped: true },
    Driver { name: "iavf", statistics: &["rx_discards"], lag: 0, uses_dropped: true },
    Driver {
        name: "ixgbe",
        statistics: &["rx_missed_errors"],
        lag: 2 * SECOND,
        uses_dropped: false,
    },
    Driver { name: "mlx5_core", statistics: MELLANOX, lag: 0, uses_dropped: true },
];
const INTEL: &[&str] = &["rx_dropped", "rx_missed_errors"];
const MELLANOX: &[&str] = &["rx_out_of_buffer", "rx_discards_phy"];

#[derive(Clone, Copy, Default)]
struct Driver {
    name: &'static str,
    /// Those of its own that count drops. Asking for them makes it read the card, and they leave
    /// out what the kernel drops after the capture. So they are better than the kernel's fields.
    statistics: &'static [&'static str],
    /// How old the kernel's fields can be, since a timer fills them.
    lag: Time,
    /// Whether it reports there as `rx_dropped`.
    uses_dropped: bool,
}

/// An interface that stands on no other.
pub struct Card {
    pub link: Link,
    driver: Driver,
    /// Which of the driver's statistics count drops.
    counts_drops: Vec<bool>,
    /// Their sum at the last look.
    drops: Option<u64>,
}

impl Card {
    pub fn new(link: Link, netlink: &mut Netlink) -> Self {
        let mut card = Self::find(link, netlink);
        // Those from before the capture are not its own.
        let _ = card.new_drops(netlink);
        card
    }

    fn find(link: Link, netlink: &Netlink) -> Self {
        let ethtool = Ethtool { socket: &netlink.socket, interface: &link.name };
        let name = ethtool.driver().unwrap_or_default();
        let driver = DRIVERS.into_iter().find(|it| it.name.as_bytes() == name).unwrap_or_default();
        let names = (!driver.statistics.is_empty()).then(|| ethtool.statistic_names().ok());
        let is_wanted = |name: Vec<u8>| driver.statistics.iter().any(|it| it.as_bytes() == name);
        let counts_drops = names.flatten().into_iter().flatten().map(is_wanted).collect();
        Self { link, driver, counts_drops, drops: None }
    }

    fn has_own_count(&self) -> bool {
        self.counts_drops.contains(&true)
    }

    /// Since the card was started, as of the last look.
    pub fn drops(&self) -> u64 {
        self.drops.unwrap_or(0)
    }

    pub fn lag(&self) -> Time {
        if self.has_own_count() { 0 } else { self.driver.lag }
    }

    /// Since the last call.
    pub fn new_drops(&mut self, netlink: &mut Netlink) -> io::Result<u64> {
        let drops = if self.has_own_count() {
            let ethtool = Ethtool { socket: &netlink.socket, interface: &self.link.name };
            // A card that is being reset gives none.
            let Ok(values) = ethtool.statistics(self.counts_drops.len()) else { return Ok(0) };
            if values.len() != self.counts_drops.len() {
                *self = Self { drops: self.drops, ..Self::find(self.link.clone(), netlink) };
                return Ok(0);
            }
            let drops = values.into_iter().zip(&self.counts_drops).filter(|(_, counts)| **counts);
            drops.fold(0, |sum: u64, (value, _)| sum.wrapping_add(value))
        } else {
            let counts = netlink.statistics(&self.link)?;
            counts.card_drops.max(if self.driver.uses_dropped { counts.dropped } else { 0 })
        };
        Ok(self.drops.replace(drops).map_or(0, |before| drops.saturating_sub(before)))
    }
}
