//! Asks an interface's driver, and turns off the offloads that merge frames before a capture sees them.

use std::os::fd::AsRawFd;
use std::{io, mem};

use socket2::Socket;

use super::Warn;
use super::sys::{check, read};

/// Each offload's name in `ethtool -K`, and in the kernel's list of features.
const MERGING: [(&str, &str); 3] =
    [("gro", "rx-gro"), ("lro", "rx-lro"), ("rx-gro-hw", "rx-gro-hw")];

const GET_DRIVER: u32 = 0x03;
const DRIVER_WORDS: usize = 48;
const STATISTICS_COUNT_AT: usize = 45;
/// The kernel writes all statistics that there are by then, and a change of queues can add some.
const SPARE_STATISTICS: usize = 8_192;
const GET_STRINGS: u32 = 0x1b;
const GET_STATISTICS: u32 = 0x1d;
const GET_FEATURES: u32 = 0x3a;
const SET_FEATURES: u32 = 0x3b;
const STATISTIC_NAMES: u32 = 1;
const FEATURE_NAMES: u32 = 4;
const NAME_WORDS: usize = 8;

/// One interface, through the `ethtool` calls that every kernel has.
pub struct Ethtool<'a> {
    pub socket: &'a Socket,
    pub interface: &'a str,
}

/// An offload that merges frames.
struct Merging {
    name: &'static str,
    bit: usize,
}

impl Ethtool<'_> {
    pub fn is_merging(&self) -> bool {
        self.merging().is_ok_and(|offloads| !offloads.is_empty())
    }

    /// Merged frames are still read rightly, so a failure is no reason to go without the capture.
    pub fn stop_merging(&self, warn: Warn) {
        let (name, before) = (self.interface, self.merging().unwrap_or_default());
        if before.is_empty() {
            return;
        }
        let outcome = self.turn_off(&before);
        let still_on = self.merging().unwrap_or_default();
        let command = |offloads: &[Merging], state: &str| {
            let settings = offloads.iter().map(|offload| format!(" {} {state}", offload.name));
            format!("`ethtool -K {name}{}`", settings.collect::<String>())
        };
        if still_on.is_empty() {
            let undo = command(&before, "on");
            warn(&format!("{name}: turned off the offloads that merge frames; {undo} undoes that"));
        } else {
            let why = outcome.map_or_else(|it| it.to_string(), |()| "the driver refused".into());
            warn(&format!(
                "{name}: cannot turn off the offloads that merge frames: {why}. Merged frames are \
                 read whole, but each counts as one. Grant CAP_NET_ADMIN, or run {}",
                command(&still_on, "off")
            ));
        }
    }

    /// The names of the driver's own statistics, as `ethtool -S` lists them.
    pub fn statistic_names(&self) -> io::Result<Vec<Vec<u8>>> {
        let count = self.call(&[GET_DRIVER], DRIVER_WORDS)?[STATISTICS_COUNT_AT] as usize;
        let room = (count + SPARE_STATISTICS) * NAME_WORDS;
        let words = self.call(&[GET_STRINGS, STATISTIC_NAMES, 0], room)?;
        Ok(words[3..].chunks(NAME_WORDS).take(words[2] as usize).map(name).collect())
    }

    /// Their values. `count` is how many there were.
    pub fn statistics(&self, count: usize) -> io::Result<Vec<u64>> {
        let words = self.call(&[GET_STATISTICS, 0], 2 * (count + SPARE_STATISTICS))?;
        let value = |pair: &[u32; 2]| read(pair.map(u32::to_ne_bytes).as_flattened(), 0);
        Ok(words[2..].as_chunks().0.iter().take(words[1] as usize).filter_map(value).collect())
    }

    /// The offloads that are on.
    fn merging(&self) -> io::Result<Vec<Merging>> {
        let blocks = self.blocks()?;
        let features = self.call(&[GET_FEATURES, blocks as u32], 4 * blocks)?;
        let names = self.call(&[GET_STRINGS, FEATURE_NAMES, 0], 32 * blocks * NAME_WORDS)?;
        let names = names[3..].chunks(NAME_WORDS).map(name);
        // Each block is what is available, requested, active and never changed.
        let is_active = |bit: usize| features[2 + bit / 32 * 4 + 2] & 1 << (bit % 32) != 0;
        let active = names.enumerate().filter(|&(bit, _)| is_active(bit));
        let merging = active.filter_map(|(bit, feature)| {
            let (name, _) = MERGING.iter().find(|(_, known)| known.as_bytes() == feature)?;
            Some(Merging { name, bit })
        });
        Ok(merging.collect())
    }

    pub fn driver(&self) -> io::Result<Vec<u8>> {
        Ok(name(&self.call(&[GET_DRIVER], DRIVER_WORDS)?[1..=NAME_WORDS]))
    }

    /// The driver may leave some of them on.
    fn turn_off(&self, offloads: &[Merging]) -> io::Result<()> {
        let blocks = self.blocks()?;
        // Each block is which features to change, and which of those to have.
        let mut request = [vec![SET_FEATURES, blocks as u32], vec![0; 2 * blocks]].concat();
        for Merging { bit, .. } in offloads {
            request[2 + bit / 32 * 2] |= 1 << (bit % 32);
        }
        self.call(&request, 0).map(drop)
    }

    /// How many blocks of 32 features the kernel has.
    fn blocks(&self) -> io::Result<usize> {
        Ok(self.call(&[GET_FEATURES, 0], 0)?[1] as usize)
    }

    /// Returns the request as the kernel left it, with the `room` words that it may fill.
    fn call(&self, request: &[u32], room: usize) -> io::Result<Vec<u32>> {
        let mut words = [request, &vec![0; room]].concat();
        // SAFETY: an `ifreq` is plain data.
        let mut call: libc::ifreq = unsafe { mem::zeroed() };
        for (slot, byte) in call.ifr_name.iter_mut().zip(self.interface.bytes()) {
            *slot = byte as libc::c_char;
        }
        call.ifr_ifru.ifru_data = words.as_mut_ptr().cast();
        let fd = self.socket.as_raw_fd();
        // SAFETY: the callers above leave room for all that the kernel writes.
        check(unsafe { libc::ioctl(fd, libc::SIOCETHTOOL as libc::Ioctl, &mut call) })?;
        Ok(words)
    }
}

fn name(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_ne_bytes()).take_while(|&byte| byte != 0).collect()
}
