//! Writes chunks on the disk's own thread, so that a slow disk delays no frame on its way to the journal.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use seine_encryption::Keyring;

use crate::live::chunk::Chunk;
use crate::live::segment::{Appender, Extent, Segment, SpoolDisk};

/// Chunks to write, and the files that take them and their originals.
pub(super) struct Scribe {
    pub files: [Appender; 2],
    /// Each chunk that is written, by its number, and the same for originals.
    pub written: [Vec<(u64, Arc<Segment>, Extent)>; 2],
    pub outcome: io::Result<()>,
    pub probed: io::Result<()>,
    pub free_bytes: Option<u64>,
}

impl Scribe {
    /// It comes back once it is done.
    pub fn start(
        disk: &mut dyn SpoolDisk,
        keys: Keyring,
        files: [Appender; 2],
        chunks: Vec<(Chunk, Option<Bytes>)>,
        probes: bool,
    ) -> Receiver<Self> {
        let (done, back) = mpsc::sync_channel(1);
        disk.soon(move |disk| {
            let mut scribe = Self {
                files,
                written: Default::default(),
                outcome: Ok(()),
                probed: Ok(()),
                free_bytes: None,
            };
            scribe.outcome = chunks.into_iter().try_for_each(|it| scribe.write(disk, &keys, it));
            if probes && scribe.outcome.is_ok() {
                scribe.probed = disk.probe();
            }
            scribe.free_bytes = disk.free_bytes();
            let _ = done.send(scribe);
        });
        back
    }

    fn write(
        &mut self,
        disk: &mut dyn SpoolDisk,
        keys: &Keyring,
        (chunk, originals): (Chunk, Option<Bytes>),
    ) -> io::Result<()> {
        let outline = &chunk.outline;
        let numbered = |(segment, extent)| (outline.number, segment, extent);
        self.written[0].push(numbered(self.files[0].append(disk, keys, outline, &chunk)?));
        // Originals that the disk does not take stay in memory.
        let kept = originals.and_then(|it| self.files[1].append(disk, keys, outline, &it).ok());
        self.written[1].extend(kept.map(numbered));
        Ok(())
    }
}
