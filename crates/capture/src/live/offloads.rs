//! Turns off the receive offloads that merge frames before a capture sees them.

use std::os::fd::AsRawFd;
use std::{io, mem};

use socket2::Socket;

use super::sys::check;

/// Each offload's name in `ethtool -K`, and in the kernel's list of features.
const MERGING: [(&str, &str); 3] =
    [("gro", "rx-gro"), ("lro", "rx-lro"), ("rx-gro-hw", "rx-gro-hw")];

const GET_DRIVER: u32 = 0x03;
const DRIVER_WORDS: usize = 48;
const GET_STRINGS: u32 = 0x1b;
const GET_FEATURES: u32 = 0x3a;
const SET_FEATURES: u32 = 0x3b;
const FEATURE_NAMES: u32 = 4;
const NAME_WORDS: usize = 8;

/// The features of one interface, through the `ethtool` calls that every kernel has.
pub struct Offloads<'a> {
    pub socket: &'a Socket,
    pub interface: &'a str,
}

/// An offload that merges frames.
pub struct Merging {
    pub name: &'static str,
    bit: usize,
}

impl Offloads<'_> {
    /// Those that are on.
    pub fn merging(&self) -> io::Result<Vec<Merging>> {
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
    pub fn turn_off(&self, offloads: &[Merging]) -> io::Result<()> {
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
        // SAFETY: the callers above leave room for all of the kernel's features.
        check(unsafe { libc::ioctl(fd, libc::SIOCETHTOOL as libc::Ioctl, &mut call) })?;
        Ok(words)
    }
}

fn name(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_ne_bytes()).take_while(|&byte| byte != 0).collect()
}
