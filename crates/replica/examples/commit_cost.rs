//! What it costs a group of three on real files to commit, without the network.
//!
//! `cargo run --release -p seine-replica --example commit_cost -- DIRECTORY`

use std::{
    error::Error,
    path::Path,
    time::{Duration, Instant},
};

use bytes::Bytes;
use seine_encryption::Key;
use seine_replica::{Committed, Config, FileDisk, Replica};

/// The log keeps this much behind the newest entry, as a journal does.
const KEPT_BYTES: usize = 64 << 20;
const SNAPSHOT_BYTES: usize = 2 << 30;

struct Group {
    replicas: Vec<Replica>,
    start: Instant,
    applied: [u64; 3],
    /// Joining a message's parts stands in for the network, and is not counted.
    network_time: Duration,
}

/// The seed also names the directory, so a new seed is a new disk.
fn open(directory: &Path, id: u64, seed: u64) -> Result<Replica, Box<dyn Error>> {
    let disk = FileDisk::open(&directory.join(seed.to_string()), Key::generate().into())?;
    Ok(Replica::open(Config::new(id, vec![1, 2, 3], seed), Box::new(disk), Duration::ZERO)?)
}

impl Group {
    fn open(directory: &Path) -> Result<Self, Box<dyn Error>> {
        let replicas = (1..=3).map(|id| open(directory, id, id)).collect::<Result<_, _>>()?;
        let mut group =
            Self { replicas, start: Instant::now(), applied: [0; 3], network_time: Duration::ZERO };
        while group.replicas[0].leading().is_none() {
            group.turn()?;
        }
        Ok(group)
    }

    fn turn(&mut self) -> Result<(), Box<dyn Error>> {
        for from in 0..3 {
            let (now, mut sent) = (self.start.elapsed(), Vec::new());
            self.replicas[from].drive(now, &mut |to, parts, _| sent.push((to, parts)))?;
            while let Some(Committed::Entry { index, .. } | Committed::Snapshot { index, .. }) =
                self.replicas[from].poll_committed()?
            {
                self.applied[from] = index;
            }
            for (to, parts) in sent {
                let start = Instant::now();
                let message = parts.concat().into();
                self.network_time += start.elapsed();
                self.replicas[to as usize - 1].handle(now, from as u64 + 1, message);
            }
        }
        Ok(())
    }

    fn commit(&mut self, entry: &Bytes, count: usize) -> Result<(), Box<dyn Error>> {
        let kept = (KEPT_BYTES / entry.len()) as u64;
        for _ in 0..count {
            let index = self.replicas[0].propose(entry.clone()).ok_or("the leader changed")?;
            self.turn()?;
            if index % (kept / 2) == 0 {
                for (replica, applied) in self.replicas.iter_mut().zip(self.applied) {
                    replica.compact(applied.saturating_sub(kept), Bytes::new())?;
                }
            }
        }
        Ok(())
    }

    /// Turns until `done`, and prints how long that took, and the longest turn.
    fn time(&mut self, what: &str, done: fn(&Self) -> bool) -> Result<(), Box<dyn Error>> {
        let (start, mut longest) = (Instant::now(), Duration::ZERO);
        while !done(self) {
            let turn = Instant::now();
            self.turn()?;
            longest = longest.max(turn.elapsed());
        }
        println!("{what}: {:.1?}, longest turn of all three {longest:.0?}", start.elapsed());
        Ok(())
    }
}

fn move_snapshot(directory: &Path) -> Result<(), Box<dyn Error>> {
    let mut group = Group::open(directory)?;
    group.replicas[0].compact(1, vec![7; SNAPSHOT_BYTES].into())?;
    group.time("write a 2 GiB snapshot", |group| group.replicas[0].status().snapshot_index == 1)?;
    group.replicas[2] = open(directory, 3, 4)?;
    group.time("copy it to an empty member", |group| group.applied[2] == 1)
}

/// The first figure in the file is the thread's time on a processor, in nanoseconds.
fn cpu_time() -> Result<Duration, Box<dyn Error>> {
    let text = std::fs::read_to_string("/proc/thread-self/schedstat")?;
    Ok(Duration::from_nanos(text.split(' ').next().unwrap_or_default().parse()?))
}

fn main() -> Result<(), Box<dyn Error>> {
    let parent = std::env::args().nth(1).ok_or("name a directory on the disk to measure")?;
    println!("entry bytes | CPU us an entry | CPU ns a byte | MB/s, each for one replica");
    for (len, count) in [(300, 2000), (100_000, 2000), (1_000_000, 300), (4_000_000, 80)] {
        let directory = tempfile::tempdir_in(&parent)?;
        let mut group = Group::open(directory.path())?;
        let entry = (0..len).map(|byte| (byte * 31 % 251) as u8).collect();
        group.commit(&entry, count / 2)?;
        group.network_time = Duration::ZERO;
        let (start, cpu_before) = (Instant::now(), cpu_time()?);
        group.commit(&entry, count)?;
        let [cpu, wall] = [cpu_time()? - cpu_before, start.elapsed()]
            .map(|time| time.saturating_sub(group.network_time).as_secs_f64() / (3 * count) as f64);
        let len = len as f64;
        println!(
            "{len:11} | {:15.1} | {:13.3} | {:.0}",
            cpu * 1e6,
            cpu * 1e9 / len,
            len / wall / 1e6
        );
    }
    move_snapshot(tempfile::tempdir_in(&parent)?.path())
}
