//! A live tap of this process, which can be started any number of times.

use std::path::PathBuf;
use std::sync::Arc;
use std::thread;

use seine_capture::Frames;
use seine_cluster::{SourceIngress, SpoolDisk, TapIngress, TapOptions};
use seine_encryption::Keyring;

use super::IngestOptions;
use super::builds::CapturingBuilds;
use super::head_start::HeadStart;
use super::relief::Post;
use super::spool::SpoolFolder;
use super::spool_place::{MovedSpool, default_root, former_root};
use super::spool_thread::SpoolThread;
use super::succession::Watch;
use crate::driver::{machine, now, random};
use crate::thread_pool::tap_threads;
use crate::{Access, Error};

/// A live tap, not yet opened.
pub struct Interface {
    pub source: String,
    pub name: String,
    pub open: Arc<Opener>,
}

/// It is told whether the source has been captured from that interface before.
pub(super) type Opener = dyn Fn(bool) -> Result<Box<dyn Frames>, String> + Send + Sync;

pub(super) struct LiveTap {
    interface: Interface,
    options: IngestOptions,
    /// How many taps share the disk.
    taps: usize,
    root: PathBuf,
    pub post: Post,
}

/// What a capture needs of the disk.
struct TapFolders {
    spool: Box<dyn SpoolDisk>,
    spool_bytes: u64,
    keys: Keyring,
    builds: CapturingBuilds,
}

type Opened = (Box<dyn SourceIngress>, Watch);

fn advise(error: Error) -> Error {
    Error::Other(format!("{error}; give the spool another place with --spool-dir"))
}

impl LiveTap {
    pub fn new(
        interface: Interface,
        taps: usize,
        access: &Access,
        options: &IngestOptions,
    ) -> Result<Self, Error> {
        let root = options.spool_dir.clone().map_or_else(|| default_root(access), Ok);
        let (root, Interface { source, name, .. }) = (root.map_err(advise)?, &interface);
        let post = Post::take(&root, source, name).map_err(advise)?;
        if post.was_relieved {
            tracing::warn!(
                "{source}: a newer ingress has just taken over, so this one is a standby"
            );
        }
        Ok(Self { interface, options: options.clone(), taps, root, post })
    }

    pub fn source(&self) -> &str {
        &self.interface.source
    }

    pub fn open_again(&self, access: &Access) -> Result<Opened, Error> {
        let head_start = HeadStart::arm(&self.interface.open);
        self.open(self.folders(access)?, head_start, access)
    }

    fn folders(&self, access: &Access) -> Result<TapFolders, Error> {
        let (source, options) = (self.source(), &self.options);
        let keys = Keyring::load_or_create(&access.dir)
            .map_err(|error| Error::Other(error.to_string()))?;
        let former = former_root(access, source).filter(|_| options.spool_dir.is_none());
        let folder = SpoolFolder::open(&self.root, source).map_err(advise)?;
        let spool_bytes = options.spool_bytes.unwrap_or_else(|| folder.default_bytes(self.taps));
        let mut builds = CapturingBuilds::join(&self.root, source, options.standby)?;
        if let Some(former) = &former {
            builds.also_show_in(CapturingBuilds::join(former, source, options.standby)?);
        }
        let disk = |folder| -> Result<Box<dyn SpoolDisk>, Error> {
            Ok(match &former {
                Some(former) => Box::new(MovedSpool::open(folder, former, source)?),
                None => Box::new(folder),
            })
        };
        let reader = disk(SpoolFolder::open(&self.root, source)?)?;
        let spool = Box::new(SpoolThread::new(reader, disk(folder)?));
        Ok(TapFolders { spool, spool_bytes, keys, builds })
    }

    /// Starts to capture. The cluster hears of it only once it is driven.
    fn open(
        &self,
        folders: TapFolders,
        head_start: HeadStart,
        access: &Access,
    ) -> Result<Opened, Error> {
        let TapFolders { spool, spool_bytes, keys, builds } = folders;
        let standby = self.options.standby || self.post.was_relieved;
        let options = TapOptions {
            source: self.source().into(),
            seeds: access.seeds.clone(),
            nonce: random(),
            standby,
            patient: self.options.wait,
            spool_bytes,
            machine: machine(),
            threads: tap_threads(),
        };
        let open = || match head_start.take() {
            Some(capture) => Ok(capture),
            None => Ok(((self.interface.open)(self.post.has_captured())?, now())),
        };
        let tap = TapIngress::new(options, (spool, keys), open).map_err(Error::Other)?;
        let is_dropped = self.options.dropped_taps.contains(&self.interface.source);
        Ok((Box::new(tap), Watch::new(self.source().into(), standby, is_dropped, builds)))
    }
}

/// Opens all or none, so that a process which cannot start takes no source from one that runs.
pub(super) fn open_all(
    taps: &[LiveTap],
    head_starts: Vec<HeadStart>,
    access: &Access,
) -> Result<Vec<Opened>, Error> {
    // A slow disk must not start one tap long after another, so all folders come first.
    let folders = taps.iter().map(|tap| tap.folders(access)).collect::<Result<Vec<_>, _>>()?;
    let opened: Vec<_> = thread::scope(|scope| {
        let taps = taps.iter().zip(folders).zip(head_starts);
        let opening = Vec::from_iter(
            taps.map(|((tap, its), head_start)| scope.spawn(|| tap.open(its, head_start, access))),
        );
        opening
            .into_iter()
            .map(|thread| thread.join().expect("a panic aborts"))
            .collect::<Result<_, _>>()
    })?;
    taps.iter().for_each(|tap| tap.post.note_capture());
    Ok(opened)
}

/// A tap's receipt covers all its ingresses, so this tells their refusals from this one's.
#[derive(Default)]
pub(super) struct Refusals {
    is_writer: bool,
    /// The source's total when this ingress last stopped writing.
    left_at: u64,
    pub inherited: u64,
}

impl Refusals {
    pub fn look(&mut self, tap: &dyn SourceIngress) {
        let is_writer = tap.journalled_batches().is_some();
        match (std::mem::replace(&mut self.is_writer, is_writer), is_writer) {
            (false, true) => self.inherited += tap.receipt().refused.saturating_sub(self.left_at),
            (true, false) => self.left_at = tap.receipt().refused,
            _ => {}
        }
    }
}
