//! Huge pages speed up large tables, but a small process pays more to zero them than it gains.

use std::time::{Duration, Instant};

use rustix::thread::disable_transparent_huge_pages;

const HUGE_FROM_BYTES: usize = 256 << 20;
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Keeps this process on small pages until it has grown.
pub(crate) struct SmallPages {
    looked_at: Option<Instant>,
}

impl SmallPages {
    pub fn start() -> Self {
        Self { looked_at: disable_transparent_huge_pages(true).ok().map(|()| Instant::now()) }
    }

    pub fn tend(&mut self) {
        if self.looked_at.take_if(|at| at.elapsed() > LOOK_EVERY).is_some() {
            match resident_bytes() < Some(HUGE_FROM_BYTES) {
                true => self.looked_at = Some(Instant::now()),
                false => _ = disable_transparent_huge_pages(false),
            }
        }
    }
}

fn resident_bytes() -> Option<usize> {
    let statm = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(statm.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}
