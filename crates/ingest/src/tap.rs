//! A live tap of this process, which can be started any number of times.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;

use seine_capture::Frames;
use seine_encryption::Keyring;
use seine_intake::SourceIngress;
use seine_node::driver::{now, random};
use seine_node::{Access, Error};
use seine_spool::SpoolFolder;
use seine_spool::SpoolThread;
use seine_tap::{TapIngress, TapOptions};

use super::IngestOptions;
use super::builds::{CapturingBuilds, check_fellows};
use super::machine::{machine, machine_name, tap_threads};
use super::neighbours::neighbours;
use super::pending::Pending;
use super::post::Post;
use super::spool_place::{default_root, former_root, move_spool};
use super::succession::Watch;

/// A live tap, not yet opened.
pub struct Interface {
    pub source: String,
    pub name: String,
    pub open: Arc<Opener>,
}

/// It is told the spool's folder, and whether the source has been captured from that interface before.
pub(super) type Opener = dyn Fn(&Path, bool) -> Result<Box<dyn Frames>, String> + Send + Sync;

pub(super) struct LiveTap {
    interface: Interface,
    options: IngestOptions,
    /// How many taps share the disk and the cores.
    taps: usize,
    root: PathBuf,
    pub post: Pending<Post>,
}

type Opened = (Box<dyn SourceIngress>, Watch);

fn advise(error: Error) -> Error {
    Error::Other(format!("{error}; give the spool another place with --spool-dir"))
}

fn advise_on_files(error: Error) -> Error {
    if matches!(error, Error::File { .. } | Error::Folder { .. }) { advise(error) } else { error }
}

pub(super) fn spool_root(access: &Access, options: &IngestOptions) -> Result<PathBuf, Error> {
    options.spool_dir.clone().map_or_else(|| default_root(access), Ok).map_err(advise)
}

impl LiveTap {
    pub fn new(
        interface: Interface,
        taps: usize,
        access: &Access,
        options: &IngestOptions,
    ) -> Result<Self, Error> {
        let root = spool_root(access, options)?;
        let (spools, source, name) =
            (root.clone(), interface.source.clone(), interface.name.clone());
        let post = Pending::start(move || Post::take(&spools, &source, &name));
        Ok(Self { interface, options: options.clone(), taps, root, post })
    }

    pub fn source(&self) -> &str {
        &self.interface.source
    }

    /// Starts to capture. The cluster hears of it only once it is driven.
    pub fn open(&self, access: &Access) -> Result<Opened, Error> {
        let keys = keys(access)?;
        let folder = || SpoolFolder::new(&self.root, self.source());
        let former = former_root(access, self.source());
        if let Some(former) = former.filter(|_| self.options.spool_dir.is_none()) {
            check_fellows(&former, self.source())?;
            move_spool(&SpoolFolder::new(&former, self.source()), &folder()).map_err(advise)?;
        }
        let builds = self.join_builds();
        let spool_size = self
            .options
            .spool_bytes
            .map_or_else(|| folder().default_size(self.taps), seine_spool::SpoolSize::given);
        let spool = Box::new(SpoolThread::new(Box::new(folder()), Box::new(folder())));
        let standby = self.options.standby;
        let options = TapOptions {
            batch_bytes: None,
            source: self.source().into(),
            seeds: access.seeds.clone(),
            nonce: random(),
            standby,
            patient: self.options.wait,
            spool_size,
            machine: machine(),
            machine_name: machine_name(),
            is_synchronised: Box::new(seine_interfaces::is_clock_synchronised),
            neighbours: neighbours(),
            threads: tap_threads(self.taps),
        };
        let open = || {
            self.post.wait().and(builds.wait()).map_err(|it| advise_on_files(it).to_string())?;
            let is_known = self.post.with(|post| post.has_captured()) == Some(true);
            Ok(((self.interface.open)(folder().path(), is_known)?, now()))
        };
        let tap = TapIngress::new(options, (spool, keys), open);
        // If the folder is at fault, this says more.
        self.post.wait().map_err(advise)?;
        let tap = tap.map_err(Error::Other)?;
        Ok((Box::new(tap), Watch::new(self.source().into(), standby, builds)))
    }

    fn join_builds(&self) -> Pending<CapturingBuilds> {
        let (root, source, standby) =
            (self.root.clone(), self.source().to_owned(), self.options.standby);
        Pending::start(move || {
            check_fellows(&root, &source)?;
            CapturingBuilds::join(&root, &source, standby)
        })
    }
}

pub(super) fn keys(access: &Access) -> Result<Keyring, Error> {
    Keyring::load_or_create(&access.dir).map_err(|error| Error::Other(error.to_string()))
}

/// Opens all or none, so that a process which cannot start takes no source from one that runs.
pub(super) fn open_all(taps: &[LiveTap], access: &Access) -> Result<Vec<Opened>, Error> {
    // Only one may make the first key.
    taps.first().map(|_| keys(access)).transpose()?;
    let opened: Vec<_> = thread::scope(|scope| {
        let opening = Vec::from_iter(taps.iter().map(|tap| scope.spawn(|| tap.open(access))));
        opening
            .into_iter()
            .map(|thread| thread.join().expect("a panic aborts"))
            .collect::<Result<_, _>>()
    })?;
    taps.iter().for_each(|tap| _ = tap.post.with(|post| post.note_capture()));
    Ok(opened)
}
