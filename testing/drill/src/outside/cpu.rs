//! Processor time, user and system together, and disk writes, as the kernel counts them.

use std::fs;
use std::path::Path;
use std::time::Duration;

use crate::error::{At, Error};

pub struct Cpu {
    pub own: Duration,
    pub finished_children: Duration,
}

pub fn process_cpu(pid: u32) -> Result<Cpu, Error> {
    let path = Path::new("/proc").join(pid.to_string()).join("stat");
    let stat = fs::read_to_string(&path).at(&path)?;
    let after_name = stat.rsplit(')').next().unwrap_or_default();
    let [user, system, children_user, children_system] = times(after_name, 11).at(&path)?;
    Ok(Cpu { own: user + system, finished_children: children_user + children_system })
}

/// What all cores have spent, from an arbitrary start. Idle time is what the kernel counts exactly.
pub fn machine_cpu() -> Result<Duration, Error> {
    let path = Path::new("/proc/stat");
    let stat = fs::read_to_string(path).at(path)?;
    let [idle, waiting] = times(&stat, 4).at(path)?;
    let cores = stat.lines().filter(|line| line.starts_with("cpu")).count() as u32 - 1;
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Realtime);
    Ok(Duration::try_from(now).at(path)? * cores - idle - waiting)
}

/// Reads counts of clock ticks, from the word at `first` on.
fn times<const N: usize>(words: &str, first: usize) -> Result<[Duration; N], &'static str> {
    let per_second = rustix::param::clock_ticks_per_second() as f64;
    let ticks =
        words.split_whitespace().skip(first).take(N).map_while(|word| word.parse::<f64>().ok());
    let times = Vec::from_iter(ticks.map(|ticks| Duration::from_secs_f64(ticks / per_second)));
    times.try_into().or(Err("it holds no processor times"))
}

/// The bytes that it has sent to disks.
pub fn process_writes(pid: u32) -> Result<u64, Error> {
    let path = Path::new("/proc").join(pid.to_string()).join("io");
    let counts = fs::read_to_string(&path).at(&path)?;
    let count = counts.lines().find_map(|line| line.strip_prefix("write_bytes: ")?.parse().ok());
    count.ok_or("it has no count of writes").at(&path)
}
