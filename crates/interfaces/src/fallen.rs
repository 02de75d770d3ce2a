//! Which of several links have lost their carrier, though they only listen and so may have carried answers.
//! The kernel does not say when a link fell, so a tap notes that in its folder for its next process.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::mpsc::{Sender, channel};
use std::{fs, thread};

use seine_model::{SECOND, Time};

use super::holder::ask_disk;
use super::sys::clock;

/// One that has been down for longer is taken to be gone.
const MISSED_FOR: Time = 600 * SECOND;

/// The uptime at which each link fell, by its index. It is `None` for one that has a carrier.
type Falls = BTreeMap<u32, Option<Time>>;

#[derive(Default)]
pub struct Fallen {
    falls: Falls,
    /// A thread writes the file, since its disk may hang.
    writer: Option<Sender<Falls>>,
}

fn uptime() -> Time {
    clock(libc::CLOCK_BOOTTIME)
}

impl Fallen {
    /// Goes on from the file, as far as that is of this `host`: one boot and namespace.
    pub fn noted_in(file: PathBuf, host: u64) -> Self {
        let path = file.clone();
        let text = ask_disk(move || fs::read_to_string(path).ok()).unwrap_or_default();
        let link = |line: &str| {
            let (index, fall) = line.strip_prefix(&format!("{host:x} "))?.split_once(' ')?;
            Some((index.parse().ok()?, fall.parse().ok()))
        };
        let (writer, changes) = channel::<Falls>();
        let write = move || {
            for falls in changes {
                let line = |(index, fall): (_, Option<Time>)| {
                    format!("{host:x} {index} {}\n", fall.map_or("up".into(), |at| at.to_string()))
                };
                // Without it, the next process takes a link that is down for a spare.
                let _ = seine_files::replace_unsynced(
                    &file,
                    String::from_iter(falls.into_iter().map(line)).as_bytes(),
                );
            }
        };
        let writer = thread::Builder::new().name("links".into()).spawn(write).ok().map(|_| writer);
        Self { falls: text.lines().filter_map(link).collect(), writer }
    }

    pub fn any(&self) -> bool {
        self.falls.values().flatten().any(|at| uptime() < at + MISSED_FOR)
    }

    pub fn was_up(&self, index: u32) -> bool {
        self.falls.get(&index) == Some(&None)
    }

    /// Takes each link's index, whether it has a carrier, and whether it has just fallen.
    pub fn follow(&mut self, links: impl Iterator<Item = (u32, bool, bool)>) {
        let state = |(index, has_carrier, has_fallen)| match has_carrier {
            true => Some((index, None)),
            false if has_fallen => Some((index, Some(uptime()))),
            false => Some((index, Some((*self.falls.get(&index)?)?))),
        };
        let falls = Falls::from_iter(links.filter_map(state));
        if falls != self.falls {
            self.writer.iter().for_each(|writer| drop(writer.send(falls.clone())));
            self.falls = falls;
        }
    }
}

#[test]
fn the_next_process_knows_which_links_were_up_and_which_had_fallen() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("links");
    Fallen::noted_in(file.clone(), 7)
        .follow([(1, true, false), (2, false, true), (3, false, false)].into_iter());
    while !file.exists() {
        thread::yield_now();
    }
    let mut next = Fallen::noted_in(file.clone(), 7);
    assert!(next.any() && next.was_up(1) && !next.was_up(3));
    next.follow([(2, true, false)].into_iter());
    assert!(!next.any() && !Fallen::noted_in(file, 8).was_up(1));
}
