//! Writes chunks on the disk's own thread, so that a slow disk delays no frame on its way to the journal.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use seine_encryption::Keyring;

use crate::chunk::{Chunk, Outline};
use crate::segment::{Appender, Extent, Segment, SpoolDisk, Spooled};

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
        (chunks, originals): (Vec<Chunk>, Vec<(Outline, Bytes)>),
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
            scribe.outcome =
                chunks.iter().try_for_each(|it| scribe.write(disk, &keys, 0, &it.outline, it));
            let last = scribe.written[0].last().map(|(number, ..)| *number);
            for (outline, frames) in originals.iter().filter(|(it, _)| Some(it.number) <= last) {
                // Those that the disk does not take stay in memory.
                let _ = scribe.write(disk, &keys, 1, outline, frames);
            }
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
        file: usize,
        outline: &Outline,
        whole: &impl Spooled,
    ) -> io::Result<()> {
        let (segment, extent) = self.files[file].append(disk, keys, outline, whole)?;
        self.written[file].push((outline.number, segment, extent));
        Ok(())
    }
}
