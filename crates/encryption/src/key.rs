//! One storage key, and its file.

use std::path::Path;
use std::time::SystemTime;
use std::{fs, io};

use ring::hkdf::{HKDF_SHA256, Prk, Salt};

use crate::{Error, random};

const DERIVATION_SALT: &str = "seine storage key 1";
/// In format 1, the first line is followed by the secret alone.
const FIRST_LINES: [&str; 2] = ["seine storage key 1", "seine storage key 2"];
const FILE_PREFIX: &str = "storage-";
const FILE_SUFFIX: &str = ".key";

/// A key's fingerprint. It reveals nothing of the key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyId(pub(crate) [u8; 8]);

impl KeyId {
    /// Each key has a name of its own, so copying one folder over another never replaces a key.
    pub fn file_name(self) -> String {
        format!("{FILE_PREFIX}{}{FILE_SUFFIX}", hex::encode(self.0))
    }
}

#[derive(Clone)]
pub struct Key {
    id: KeyId,
    secret: [u8; 32],
}

impl Key {
    pub fn generate() -> Self {
        Self::from_secret(random())
    }

    /// The same `root` and `holder` always give the same key, which reveals neither the root nor
    /// another holder's key.
    pub fn derive(root: &[u8], holder: &str) -> Self {
        let root = Salt::new(HKDF_SHA256, DERIVATION_SALT.as_bytes()).extract(root);
        Self::from_secret(expand(&root, &[holder.as_bytes()]))
    }

    fn from_secret(secret: [u8; 32]) -> Self {
        let fingerprint = expand(&Prk::new_less_safe(HKDF_SHA256, &secret), &[b"id"]);
        Self { id: KeyId(std::array::from_fn(|at| fingerprint[at])), secret }
    }

    pub fn id(&self) -> KeyId {
        self.id
    }

    /// Writes it into `dir` in one step, with the time of its issue, readable by its owner only. One
    /// that is there keeps its time, or it would take over from the key that has replaced it.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let path = dir.join(self.id.file_name());
        if Self::load(&path).is_ok() {
            return Ok(());
        }
        let (secret, issued) = (hex::encode(self.secret), SystemTime::UNIX_EPOCH.elapsed());
        let text =
            format!("{}\n{secret}\n{}\n", FIRST_LINES[1], issued.unwrap_or_default().as_nanos());
        seine_files::replace(&path, text.as_bytes())
    }

    pub(crate) fn is_file_name(name: &str) -> bool {
        name.starts_with(FILE_PREFIX) && name.ends_with(FILE_SUFFIX)
    }

    /// With the time of its issue in Unix nanoseconds, which format 1 does not give.
    pub(crate) fn load(path: &Path) -> Result<(Option<u128>, Self), Error> {
        let bytes = fs::read(path).map_err(|error| Error::File { path: path.into(), error })?;
        Self::parse(&String::from_utf8_lossy(&bytes))
            .filter(|(_, key)| path.ends_with(key.id.file_name()))
            .ok_or_else(|| Error::DamagedKey(path.into()))
    }

    fn parse(text: &str) -> Option<(Option<u128>, Self)> {
        let (digits, issued) = match Vec::from_iter(text.trim().lines().map(str::trim))[..] {
            [first, digits] if first == FIRST_LINES[0] => (digits, None),
            [first, digits, issued] if first == FIRST_LINES[1] => {
                (digits, Some(issued.parse().ok()?))
            }
            _ => return None,
        };
        let mut secret = [0; 32];
        hex::decode_to_slice(digits, &mut secret).ok()?;
        Some((issued, Self::from_secret(secret)))
    }

    pub(crate) fn for_file(&self, salt: &[u8; 16], name: &str) -> [u8; 32] {
        let key = Prk::new_less_safe(HKDF_SHA256, &self.secret);
        expand(&key, &[b"file", salt, name.as_bytes()])
    }
}

fn expand(key: &Prk, purpose: &[&[u8]]) -> [u8; 32] {
    let mut bytes = [0; 32];
    let expanded = key.expand(purpose, HKDF_SHA256).and_then(|output| output.fill(&mut bytes));
    expanded.expect("SHA-256 gives 32 bytes");
    bytes
}
