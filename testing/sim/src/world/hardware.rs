//! A keeper's machine: its disks, and what its node actor asks of it.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fastrand::Rng;
use parking_lot::{Mutex, MutexGuard};
use seine_cluster::status::Builds;
use seine_cluster::{
    Actor, Background, CopyMark, DiskOpener, DiskSpace, GroupId, Input, JobKind, KeeperHost,
    LentJob, ProcessorTimes,
};
use seine_encryption::Keyring;
use seine_replica::{Disk, MemoryDisk, Part, Position};

/// What still fits on a full disk, so that writes tear.
const FULL_ROOM_BYTES: u64 = 11;

/// What a job takes that alerts wait for.
const STEP_TIME: Duration = Duration::from_micros(500);

/// All that outlives a keeper's process.
#[derive(Default)]
pub struct Storage {
    pub disks: BTreeMap<GroupId, MemoryDisk>,
    pub map: Option<Bytes>,
    pub copy_mark: Option<CopyMark>,
}

impl Storage {
    pub fn copy(&self) -> Self {
        let disks = self.disks.iter().map(|(group, disk)| (*group, disk.deep_copy())).collect();
        Self { disks, map: self.map.clone(), copy_mark: self.copy_mark }
    }

    pub fn lose_power(&self, rng: &mut Rng) {
        self.disks.values().for_each(|disk| disk.power_loss(rng.u64(..)));
    }

    /// Flips a bit in about half of the groups, and may cut the saved map short.
    pub fn corrupt(&mut self, rng: &mut Rng) {
        for disk in self.disks.values() {
            if rng.bool() {
                match rng.u64(..) {
                    seed if seed % 2 == 0 => disk.corrupt(seed),
                    seed => disk.spoil_sector(seed / 2),
                };
            }
        }
        if let Some(map) = self.map.as_mut().filter(|_| rng.bool()) {
            map.truncate(rng.usize(..=map.len()));
        }
    }
}

pub enum HostRequest {
    Start(GroupId, Box<dyn Actor>),
    Tell(GroupId, Box<Input>),
    Remove(GroupId),
}

#[derive(Default)]
pub struct State {
    pub storage: Storage,
    pub requests: Vec<HostRequest>,
    /// Only its name differs from one to another.
    pub build: String,
    /// The time for the actor that is running. Each sync moves it on.
    pub now: Duration,
    pub sync_time: Duration,
    pub read_time_per_byte: Duration,
    pub slow_sync_time: Duration,
    pub slow_until: Duration,
    pub full_until: Duration,
    /// What a disk that is not full says is free, if there is a limit.
    pub room_bytes: Option<u64>,
    /// What all of its groups may hold together, and whether a write has ever passed that.
    pub size_bytes: Option<u64>,
    pub has_overflowed: bool,
    pub read_bytes: BTreeMap<GroupId, usize>,
    /// How long it takes to run a long job in the background.
    pub job_time: Duration,
    /// Each with the time at which it is done, and whose it is.
    jobs: Vec<(Duration, GroupId, LentJob)>,
    /// The disk operations that are left before the power fails, in the middle of an actor's turn.
    pub fuse: Option<u32>,
}

impl State {
    pub fn used_bytes(&self) -> u64 {
        self.storage.disks.values().map(MemoryDisk::used_bytes).sum()
    }

    fn free_bytes(&self) -> Option<u64> {
        let left = self.size_bytes.map(|size| size.saturating_sub(self.used_bytes()));
        if self.now < self.full_until { Some(FULL_ROOM_BYTES) } else { left }
    }

    pub fn has_blown(&self) -> bool {
        self.fuse == Some(0)
    }
}

#[derive(Clone, Default)]
pub struct Hardware(Arc<Mutex<State>>);

impl Hardware {
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    pub fn begin_turn(&self, now: Duration) {
        let mut state = self.state();
        state.now = now;
        state.jobs.extract_if(.., |(done_at, ..)| *done_at <= now).for_each(|(.., job)| job());
    }

    /// When the first of that group's jobs is done.
    pub fn job_due(&self, group: GroupId) -> Duration {
        let state = self.state();
        state.jobs.iter().filter(|it| it.1 == group).map(|it| it.0).min().unwrap_or(Duration::MAX)
    }

    fn operate(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.state();
        state.fuse = state.fuse.map(|left| left.saturating_sub(1));
        if state.has_blown() { Err(io::Error::other("the power has failed")) } else { Ok(state) }
    }
}

impl KeeperHost for Hardware {
    fn disk(&mut self, group: GroupId) -> DiskOpener {
        let hardware = self.clone();
        Box::new(move || {
            let files = hardware.state().storage.disks.entry(group).or_default().clone();
            Ok(Box::new(Folder { hardware: hardware.clone(), group, files }))
        })
    }

    fn builds(&mut self) -> Builds {
        Builds { cluster: self.state().build.clone(), ..Builds::default() }
    }

    fn has_data(&mut self, group: GroupId) -> bool {
        self.state().storage.disks.contains_key(&group)
    }

    fn background(&mut self, group: GroupId) -> Background {
        let hardware = self.clone();
        Box::new(move |kind, job| {
            let mut state = hardware.state();
            let slowness = state.slow_sync_time * u32::from(state.now < state.slow_until);
            let takes = if kind == JobKind::Long { state.job_time + slowness } else { STEP_TIME };
            let done_at = state.now + takes;
            state.jobs.push((done_at, group, job));
        })
    }

    fn start(&mut self, group: GroupId, replica: Box<dyn Actor>) {
        self.state().requests.push(HostRequest::Start(group, replica));
    }

    fn tell(&mut self, group: GroupId, input: Input) {
        self.state().requests.push(HostRequest::Tell(group, input.into()));
    }

    fn remove(&mut self, group: GroupId) {
        let mut state = self.state();
        state.storage.disks.remove(&group);
        state.requests.push(HostRequest::Remove(group));
    }

    fn disk_space(&mut self) -> Option<DiskSpace> {
        let state = self.state();
        let free_bytes = state.free_bytes().or(state.room_bytes).unwrap_or(u64::MAX);
        Some(DiskSpace { free_bytes, size_bytes: state.size_bytes.unwrap_or(u64::MAX) })
    }

    fn processor_times(&mut self) -> ProcessorTimes {
        super::processor_times()
    }

    fn copy_mark(&mut self) -> Option<CopyMark> {
        self.state().storage.copy_mark
    }

    fn settle_copy_mark(&mut self) {
        self.state().storage.copy_mark = Some(CopyMark::Settled);
    }

    fn load_map(&mut self) -> Option<Bytes> {
        self.state().storage.map.clone()
    }

    fn save_map(&mut self, map: &[u8]) {
        let mut state = self.state();
        if state.full_until <= state.now {
            state.storage.map = Some(Bytes::copy_from_slice(map));
        }
    }
}

/// One group's files, with the faults of the machine that they are on.
struct Folder {
    hardware: Hardware,
    group: GroupId,
    files: MemoryDisk,
}

impl Disk for Folder {
    fn keys(&self) -> &Keyring {
        self.files.keys()
    }

    fn list(&mut self) -> io::Result<Vec<String>> {
        self.files.list()
    }

    fn read(&mut self, name: &str, offset: u64, len: usize) -> io::Result<Bytes> {
        let (mut state, bytes) = (self.hardware.state(), self.files.read(name, offset, len)?);
        state.now = state.now + state.read_time_per_byte * bytes.len() as u32;
        *state.read_bytes.entry(self.group).or_default() += bytes.len();
        Ok(bytes)
    }

    fn append(&mut self, name: &str, parts: &[&dyn Part]) -> io::Result<()> {
        let mut state = self.hardware.operate()?;
        self.files.set_limit(state.free_bytes().map(|free| self.files.used_bytes() + free));
        self.files.append(name, parts).inspect_err(|_| state.has_overflowed = true)
    }

    fn truncate(&mut self, name: &str, len: u64) -> io::Result<()> {
        drop(self.hardware.operate()?);
        self.files.truncate(name, len)
    }

    fn rename(&mut self, from: &str, to: &str) -> io::Result<()> {
        drop(self.hardware.operate()?);
        self.files.rename(from, to)
    }

    fn remove(&mut self, name: &str) -> io::Result<()> {
        drop(self.hardware.operate()?);
        self.files.remove(name)
    }

    fn note_end(&mut self, end: Position) {
        self.files.note_end(end);
    }

    fn noted_end(&self) -> Option<Position> {
        self.files.noted_end()
    }

    fn load_memo(&mut self) -> Vec<u8> {
        self.files.load_memo()
    }

    fn save_memo(&mut self, memo: &[u8]) -> io::Result<()> {
        self.files.save_memo(memo)
    }

    fn sync(&mut self, name: &str) -> io::Result<Duration> {
        let mut state = self.hardware.operate()?;
        let took =
            if state.now < state.slow_until { state.slow_sync_time } else { state.sync_time };
        state.now += took;
        self.files.sync(name).map(|_| took)
    }
}
