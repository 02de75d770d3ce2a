//! A backup's files, and the list of their checksums. That list is written last, in one step, so a
//! folder that has it was once whole.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ring::digest::{SHA256, digest};
use seine_node::{At, Error, files, make_private};

/// As `sha256sum` reads it.
const SUMS: &str = "SHA256SUMS";
/// It is locked while a backup is written, and shows that the folder's other files are that one's.
const UNFINISHED: &str = "unfinished-backup";

fn checksum(bytes: &[u8]) -> String {
    digest(&SHA256, bytes).as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}

pub(crate) struct Writer {
    folder: PathBuf,
    sums: String,
    _lock: File,
}

impl Writer {
    /// Takes a folder that is new or empty, or that an interrupted backup has left.
    pub fn create(folder: &Path) -> Result<Self, Error> {
        make_private(folder)?;
        let taken = |why| Error::Other(format!("{} {why}; name a new folder", folder.display()));
        let mut found = fs::read_dir(folder).at(folder)?.flatten();
        if folder.join(SUMS).exists() {
            return Err(taken("holds a backup already"));
        } else if !folder.join(UNFINISHED).exists()
            && found.any(|it| it.file_name() != "lost+found")
        {
            return Err(taken("is not empty"));
        }
        let lock = files::try_lock(&folder.join(UNFINISHED))?;
        let _lock = lock.ok_or_else(|| taken("is being written by another backup"))?;
        seine_files::remove_unfinished(folder).at(folder)?;
        Ok(Self { folder: folder.into(), sums: String::new(), _lock })
    }

    /// Removes the files of an earlier try, whose names start with one of these.
    pub fn start_over(&mut self, kinds: &[&str]) -> Result<(), Error> {
        self.sums.clear();
        for file in fs::read_dir(&self.folder).at(&self.folder)?.flatten() {
            if kinds.iter().any(|kind| file.file_name().to_string_lossy().starts_with(kind)) {
                fs::remove_file(file.path()).at(&file.path())?;
            }
        }
        Ok(())
    }

    pub fn add(&mut self, name: &str, bytes: &[u8]) -> Result<(), Error> {
        self.sums += &format!("{}  {name}\n", checksum(bytes));
        files::replace(&self.folder.join(name), bytes)
    }

    pub fn finish(self) -> Result<(), Error> {
        files::replace(&self.folder.join(SUMS), self.sums.as_bytes())?;
        fs::remove_file(self.folder.join(UNFINISHED)).at(&self.folder)
    }
}

pub(crate) struct Reader {
    folder: PathBuf,
    sums: Vec<u8>,
}

impl Reader {
    pub fn open(folder: &Path) -> Result<Self, Error> {
        fs::read_dir(folder).at(folder)?;
        let path = folder.join(SUMS);
        match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Err(Error::Other(format!(
                "{} is missing, so this is no backup, or only a part of one",
                path.display()
            ))),
            sums => Ok(Self { folder: folder.into(), sums: sums.at(&path)? }),
        }
    }

    /// Tells this backup from any with other contents.
    pub fn id(&self) -> u64 {
        u64::from_str_radix(&checksum(&self.sums)[..16], 16).expect("they are hex digits")
    }

    pub fn read(&self, name: &str) -> Result<Vec<u8>, Error> {
        let path = self.folder.join(name);
        let refuse = |what: &str, why: &str| {
            Err(Error::Other(format!("the backup is {what}: {} {why}", path.display())))
        };
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => refuse("incomplete", "is missing"),
            bytes => bytes.at(&path),
        }?;
        let line = format!("{}  {name}\n", checksum(&bytes));
        if self.sums.split_inclusive(|byte| *byte == b'\n').any(|it| it == line.as_bytes()) {
            return Ok(bytes);
        }
        refuse("damaged", &format!("does not match its checksum in {SUMS}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn begin(folder: &Path) -> Writer {
        let mut writer = Writer::create(folder).unwrap();
        writer.start_over(&["part"]).unwrap();
        ["part-a", "part-b"].into_iter().for_each(|it| writer.add(it, it.as_bytes()).unwrap());
        writer
    }

    fn refusal(folder: &Path) -> Option<String> {
        let read = Reader::open(folder).and_then(|it| it.read("part-a").and(it.read("part-b")));
        read.err().map(|error| error.to_string())
    }

    #[test]
    fn any_file_that_is_changed_cut_or_missing_is_named() {
        let folder = tempfile::tempdir().unwrap();
        begin(folder.path()).finish().unwrap();
        for name in ["part-a", "part-b", SUMS] {
            let path = folder.path().join(name);
            let whole = fs::read(&path).unwrap();
            for at in 0..whole.len() {
                let mut flipped = whole.clone();
                flipped[at] ^= 0x80;
                for damaged in [&flipped, &whole[..at]] {
                    fs::write(&path, damaged).unwrap();
                    assert!(refusal(folder.path()).unwrap().contains(name));
                }
            }
            fs::remove_file(&path).unwrap();
            assert!(refusal(folder.path()).unwrap().contains(name));
            fs::write(&path, whole).unwrap();
            assert_eq!(refusal(folder.path()), None);
        }
    }

    #[test]
    fn only_an_interrupted_backup_is_written_over() {
        let folder = tempfile::tempdir().unwrap();
        let (folder, stale) = (folder.path(), folder.path().join("part-c"));
        let why_not = || Writer::create(folder).err().unwrap().to_string();
        let interrupted = begin(folder);
        fs::write(&stale, "").unwrap();
        assert!(why_not().contains("another backup") && refusal(folder).is_some());
        drop(interrupted);
        begin(folder).finish().unwrap();
        assert!(why_not().contains("holds a backup") && !stale.exists());
        fs::remove_file(folder.join(SUMS)).unwrap();
        assert!(why_not().contains("not empty"));
    }
}
