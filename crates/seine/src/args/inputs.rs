use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use seine_capture::Frames;

use crate::exit::usage;

#[derive(Clone, Debug, Default, clap::Args)]
#[group(id = "sources", required = true, multiple = true)]
#[command(about = None, long_about = None)]
pub struct InputArgs {
    /// A source: a capture, a directory of rotated captures, or - for standard input
    ///
    /// Captures are pcap or pcapng, plain or compressed with gzip or zstd. A source is named after
    /// its file unless NAME= comes first. Repeat the flag to merge several taps by time.
    #[arg(short = 'r', long = "read", value_name = "[NAME=]FILE")]
    pub read: Vec<PathBuf>,

    /// A source: live capture from a network interface
    #[arg(short = 'i', long = "interface", value_name = "[NAME=]IFACE")]
    pub interfaces: Vec<String>,
}

/// One source, not yet opened.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Input {
    pub name: String,
    pub live: bool,
    origin: Origin,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum Origin {
    Path(PathBuf),
    Interface(String),
}

impl InputArgs {
    /// The sources, sorted by name, which is their order in the merge.
    pub fn inputs(&self) -> anyhow::Result<Vec<Input>> {
        let files = self.read.iter().map(|argument| Input::file(argument));
        let interfaces = self.interfaces.iter().map(|argument| Input::interface(argument));
        let mut inputs: Vec<_> = files.chain(interfaces).collect();
        inputs.sort_by(|a, b| a.name.cmp(&b.name));

        let mut names = BTreeSet::new();
        if let Some(Input { name, .. }) = inputs.iter().find(|input| !names.insert(&input.name)) {
            let advice = "give one another name with -r NAME=FILE";
            return Err(usage(format!("two sources are named `{name}`; {advice}")));
        }
        if inputs.iter().filter(|input| input.is_standard_input()).count() > 1 {
            return Err(usage("standard input can be only one source"));
        }
        if inputs.len() > usize::from(u16::MAX) {
            return Err(usage("too many sources; give rotated files as one directory"));
        }
        Ok(inputs)
    }
}

impl Input {
    /// A file whose own name holds `=` is that file, if it exists.
    pub fn file(argument: &Path) -> Self {
        let (name, path) = match split_name(argument).filter(|_| !argument.exists()) {
            Some((name, path)) => (name.to_owned(), path),
            None => (base_name(argument), argument),
        };
        Self { name, live: false, origin: Origin::Path(path.into()) }
    }

    fn interface(argument: &str) -> Self {
        let (name, interface) = argument.split_once('=').unwrap_or((argument, argument));
        Self { name: name.into(), live: true, origin: Origin::Interface(interface.into()) }
    }

    pub fn open(&self) -> anyhow::Result<Box<dyn Frames>> {
        Ok(match &self.origin {
            Origin::Path(path) => seine_capture::open(path)?,
            Origin::Interface(interface) => seine_capture::open_live(interface)?,
        })
    }

    /// As the reference takes it.
    pub fn open_named(&self) -> anyhow::Result<(String, Box<dyn Frames>)> {
        Ok((self.name.clone(), self.open()?))
    }

    /// Whether opening it again gives the same frames from the first, unlike a pipe or a tap.
    pub fn can_reopen(&self) -> bool {
        match &self.origin {
            Origin::Path(path) => !self.is_standard_input() && (path.is_file() || path.is_dir()),
            Origin::Interface(_) => false,
        }
    }

    /// The file or directory, if it is one.
    pub fn path(&self) -> Option<&Path> {
        match &self.origin {
            Origin::Path(path) if self.can_reopen() => Some(path),
            _ => None,
        }
    }

    fn is_standard_input(&self) -> bool {
        matches!(&self.origin, Origin::Path(path) if path.as_os_str() == "-")
    }
}

fn split_name(argument: &Path) -> Option<(&str, &Path)> {
    let bytes = argument.as_os_str().as_bytes();
    let at = bytes.iter().position(|&byte| byte == b'=')?;
    let name = str::from_utf8(&bytes[..at]).ok()?;
    let path = Path::new(OsStr::from_bytes(&bytes[at + 1..]));
    (!name.is_empty() && !name.contains('/')).then_some((name, path))
}

fn base_name(path: &Path) -> String {
    path.file_name().unwrap_or(path.as_os_str()).to_string_lossy().into_owned()
}
