//! Reads with a bound, and writes that survive a crash or a power loss.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

use tempfile::NamedTempFile;

const UNFINISHED_PREFIX: &str = ".tmp";

/// The most that a file of rules, settings or credentials may hold.
const MAX_SETTINGS_BYTES: u64 = 64 << 20;

/// Reads a file that a user names, which may be a device or a pipe with no end.
pub fn read(path: &Path, most_bytes: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    if File::open(path)?.take(most_bytes + 1).read_to_end(&mut bytes)? as u64 > most_bytes {
        let message = format!("it is larger than {} MiB", most_bytes >> 20);
        return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
    }
    Ok(bytes)
}

/// The same for settings, which are UTF-8.
pub fn read_text(path: &Path) -> io::Result<String> {
    String::from_utf8(read(path, MAX_SETTINGS_BYTES)?).map_err(|error| {
        let sound = &error.as_bytes()[..error.utf8_error().valid_up_to()];
        let line = sound.split(|&byte| byte == b'\n').count();
        let message = format!("line {line} is not UTF-8; save the file as UTF-8");
        io::Error::new(io::ErrorKind::InvalidData, message)
    })
}

/// Neither a crash nor a concurrent reader sees half of the file, and only its owner can read it.
pub fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let file = unfinished(path, bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    sync_name(path)
}

/// The same, except that a power loss can leave the file old or empty.
pub fn replace_unsynced(path: &Path, bytes: &[u8]) -> io::Result<()> {
    unfinished(path, bytes)?.persist(path)?;
    Ok(())
}

fn unfinished(path: &Path, bytes: &[u8]) -> io::Result<NamedTempFile> {
    let dir = path.parent().filter(|dir| *dir != Path::new("")).unwrap_or(Path::new("."));
    let mut file = NamedTempFile::with_prefix_in(UNFINISHED_PREFIX, dir)?; // mode 0600
    file.write_all(bytes)?;
    Ok(file)
}

/// Removes the files that crashes in [`replace`] have left in `dir`. Nothing else may be writing there.
pub fn remove_unfinished(dir: &Path) -> io::Result<()> {
    for entry in fs::read_dir(dir)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(UNFINISHED_PREFIX)
            && entry.file_type()?.is_file()
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Makes a folder that only its owner may enter, unsynced. Returns the folders that it has made.
pub fn make_private(dir: &Path) -> io::Result<Vec<&Path>> {
    let missing = dir.ancestors().take_while(|up| *up != "" && !up.exists()).collect();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir).map(|()| missing)
}

/// Makes a new name survive a power loss, which syncing the file or folder itself does not.
pub fn sync_name(path: &Path) -> io::Result<()> {
    std::path::absolute(path)?.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

#[test]
fn a_file_without_an_end_is_refused() {
    let error = read_text(Path::new("/dev/zero")).unwrap_err();
    assert_eq!(error.to_string(), "it is larger than 64 MiB");
}
