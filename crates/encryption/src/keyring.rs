//! The storage keys of one node.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use crate::{Error, FileCipher, Header, Key, random};

/// New files are encrypted with the newest key, and old ones open with whichever they name.
#[derive(Clone)]
pub struct Keyring {
    dir: PathBuf,
    /// Oldest first, and never empty.
    keys: Vec<Key>,
}

impl From<Key> for Keyring {
    fn from(key: Key) -> Self {
        Self { dir: "the keyring".into(), keys: vec![key] }
    }
}

impl Keyring {
    /// Reads the keys in an access folder. One that has none, as from version 0.1.0, is given one.
    pub fn load_or_create(dir: &Path) -> Result<Self, Error> {
        // Processes that share the folder must not each make a key that the others have not read.
        let lock = File::open(dir).map_err(|error| Error::File { path: dir.into(), error })?;
        // Some file systems have no locks, and the race loses no key.
        let _ = lock.lock();
        let mut keys = load(dir)?;
        if keys.is_empty() {
            keys.push(Key::generate());
            keys[0].save(dir).map_err(|error| Error::NoKey { dir: dir.into(), error })?;
        }
        Ok(Self { dir: dir.into(), keys })
    }

    /// `None` if the folder has no key. It makes none.
    pub fn load(dir: &Path) -> Result<Option<Self>, Error> {
        Ok(Some(Self { dir: dir.into(), keys: load(dir)? }).filter(|ring| !ring.keys.is_empty()))
    }

    /// Fails unless `dir` has the keys of all these files. It makes no key.
    pub fn check(dir: &Path, headers: impl IntoIterator<Item = Header>) -> Result<(), Error> {
        let keys = load(dir)?;
        headers.into_iter().try_for_each(|header| find(&keys, header, dir).map(drop))
    }

    /// The cipher for a new file. It opens again only under the same `name`.
    pub fn create_file(&self, name: &str) -> FileCipher {
        FileCipher::new(self.newest(), Header { key: self.newest().id(), salt: random() }, name)
    }

    /// Fails only if the key is missing, which must never be taken for damage.
    pub fn open_file(&self, name: &str, header: Header) -> Result<FileCipher, Error> {
        Ok(FileCipher::new(find(&self.keys, header, &self.dir)?, header, name))
    }

    /// Whether a file is under the key that new ones get.
    pub fn is_newest(&self, header: Header) -> bool {
        header.key == self.newest().id()
    }

    /// The content of a small file that is written whole: a header and one record.
    pub fn encrypt_file(&self, name: &str, plaintext: &[u8]) -> Vec<u8> {
        let cipher = self.create_file(name);
        let mut file =
            [&cipher.header().to_bytes(), plaintext, &[0; FileCipher::OVERHEAD]].concat();
        cipher.encrypt(0, &mut file[Header::BYTES..]);
        file
    }

    /// `None` if the file is damaged.
    pub fn decrypt_file(&self, name: &str, file: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let Some(header) = Header::parse(file) else { return Ok(None) };
        let mut record = file[Header::BYTES..].to_vec();
        Ok(self.open_file(name, header)?.decrypt(0, &mut record).map(|text| text.to_vec()))
    }

    fn newest(&self) -> &Key {
        self.keys.last().expect("a keyring has a key")
    }
}

fn find<'a>(keys: &'a [Key], header: Header, dir: &Path) -> Result<&'a Key, Error> {
    let key = keys.iter().find(|key| key.id() == header.key);
    key.ok_or_else(|| Error::MissingKey { id: header.key, dir: dir.into() })
}

/// In the order of their issue, which no copy or restore changes. Keys of format 1 come first, in the
/// order that their releases gave them.
fn load(dir: &Path) -> Result<Vec<Key>, Error> {
    let list = || {
        let mut files = Vec::new();
        for entry in fs::read_dir(dir)? {
            let entry = entry?;
            if entry.file_name().to_str().is_some_and(Key::is_file_name) {
                files.push((fs::metadata(entry.path())?.modified()?, entry.path()));
            }
        }
        Ok(files)
    };
    let mut files = list().map_err(|error| Error::File { path: dir.into(), error })?;
    files.sort();
    let mut keys = files.iter().map(|(_, path)| Key::load(path)).collect::<Result<Vec<_>, _>>()?;
    keys.sort_by_key(|&(issued, _)| issued);
    Ok(keys.into_iter().map(|(_, key)| key).collect())
}
