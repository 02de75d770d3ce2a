//! A small disk that a test can fill.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::process::Command;

use crate::offline::Run;

pub struct Tmpfs(PathBuf);

impl Tmpfs {
    pub fn mount(at: PathBuf, size: &str) -> Self {
        let options = format!("size={size}");
        Run::of(Command::new("mount").args(["-t", "tmpfs", "-o", &options, "tmpfs"]).arg(&at))
            .exits(0);
        Self(at)
    }

    /// Returns the file that fills it.
    pub fn fill(&self) -> PathBuf {
        let ballast = self.0.join("ballast");
        let filled = io::copy(
            &mut io::repeat(0).take(256 << 20),
            &mut File::options().create(true).append(true).open(&ballast).unwrap(),
        );
        assert_eq!(filled.unwrap_err().kind(), io::ErrorKind::StorageFull);
        ballast
    }
}

impl Drop for Tmpfs {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}
