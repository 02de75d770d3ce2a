use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytesize::ByteSize;
use clap::ArgGroup;
use seine_capture::Frames;
use seine_interfaces::{RING_BYTES, default_ring_bytes};
use seine_trace::{LiveTap, Spec};

use crate::exit::usage;

#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
#[command(group = ArgGroup::new("sources").args(["read", "interfaces"]).required(true).multiple(true))]
pub struct InputArgs {
    /// A source: a capture, a directory of rotated captures, - for standard input, or gen:SPEC
    ///
    /// Captures are pcap or pcapng, plain or compressed with gzip, zstd, bzip2, xz or lz4.
    /// A source is named after its file unless NAME= comes first. Repeat the flag to merge several taps by time.
    /// gen:SPEC is the trace that `seine gen SPEC` would write, with one source for each tap.
    #[arg(short = 'r', long = "read", value_name = "[NAME=]FILE")]
    pub read: Vec<PathBuf>,

    /// A source: live capture from a network interface
    ///
    /// gen:SPEC plays a trace's taps by the wall clock instead. Its `start` must be still ahead.
    #[arg(short = 'i', long = "interface", value_name = "[NAME=]IFACE")]
    pub interfaces: Vec<String>,

    /// Read each capture to its end first, and take its frames in order of time
    #[arg(long, requires = "read")]
    pub sort: bool,
}

#[derive(Clone, Debug, Default, clap::Args)]
#[command(about = None, long_about = None)]
pub struct RingArgs {
    /// The kernel's buffer for each interface, which holds frames while this process cannot run
    ///
    /// The default is 1GiB, which lasts 18 s at 50,000 frames of 900 bytes a second. It is less
    /// where the rings would take over a quarter of the free memory.
    #[arg(long, value_name = "SIZE", value_parser = ring_bytes)]
    ring: Option<u64>,
}

fn ring_bytes(text: &str) -> Result<u64, &'static str> {
    let ByteSize(bytes) = text.parse().or(Err("give a size such as 256MiB or 2GiB"))?;
    RING_BYTES.contains(&bytes).then_some(bytes).ok_or("a ring takes from 1MiB to just under 4GiB")
}

/// One source, not yet opened.
#[derive(Clone, Debug, PartialEq)]
pub struct Input {
    pub name: String,
    pub live: bool,
    origin: Origin,
    is_sorted_first: bool,
    /// A path such as `.`, which was itself the name up to 0.5.0.
    former_name: Option<String>,
}

#[derive(Clone, Debug, PartialEq)]
enum Origin {
    Path(PathBuf),
    Interface { name: String, ring_bytes: u64 },
    Generator(Spec),
    LiveGenerator { spec: Spec, ring_bytes: u64 },
}

fn warn(what: &str) {
    eprintln!("warning: {what}");
}

impl InputArgs {
    /// The sources, sorted by name, which is their order in the merge.
    pub fn inputs(&self) -> anyhow::Result<Vec<Input>> {
        self.inputs_with(&RingArgs::default())
    }

    pub fn inputs_with(&self, RingArgs { ring }: &RingArgs) -> anyhow::Result<Vec<Input>> {
        let ring_bytes = ring.unwrap_or_else(|| {
            default_ring_bytes(self.interfaces.len(), seine_node::memory::usable_bytes())
        });
        let interfaces = self.interfaces.iter().map(|text| Input::interface(text, ring_bytes));
        let mut inputs = interfaces.collect::<anyhow::Result<Vec<_>>>()?.concat();
        for argument in &self.read {
            inputs.extend(Input::read(argument)?);
        }
        inputs.iter_mut().for_each(|input| input.is_sorted_first = self.sort);
        inputs.sort_by(|a, b| a.name.cmp(&b.name));

        let mut names = BTreeSet::new();
        if let Some(Input { name, live, .. }) =
            inputs.iter().find(|input| !names.insert(&input.name))
        {
            let form = if *live { "-i NAME=IFACE" } else { "-r NAME=FILE" };
            let advice = format!("give one another name with {form}");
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
    /// The sources of one `-r`: a generated trace has one for each tap, unless it is named. A file
    /// whose own name holds `=` is that file, if it exists.
    pub fn read(argument: &Path) -> anyhow::Result<Vec<Self>> {
        let is_whole = generator(argument).is_some() || argument.exists();
        let (name, path) = match split_name(argument).filter(|_| !is_whole) {
            Some((name, path)) => (Some(name.to_owned()), path),
            None => (None, argument),
        };
        let input = |name, origin| Self {
            name,
            live: false,
            origin,
            is_sorted_first: false,
            former_name: None,
        };
        let Some(text) = generator(path) else {
            let is_nameless = name.is_none() && path.file_name().is_none();
            let former_name = is_nameless.then(|| base_name(path));
            let folder = is_nameless.then(|| path.canonicalize().ok()).flatten();
            let name = name.unwrap_or_else(|| base_name(folder.as_deref().unwrap_or(path)));
            return Ok(vec![Self { former_name, ..input(name, Origin::Path(path.into())) }]);
        };
        let taps = generated_taps(name, text)?.into_iter();
        Ok(taps.map(|(name, spec)| input(name, Origin::Generator(spec))).collect())
    }

    fn interface(argument: &str, ring_bytes: u64) -> anyhow::Result<Vec<Self>> {
        let named = argument.split_once('=').filter(|_| generator(argument.as_ref()).is_none());
        let (name, interface) = named.unwrap_or((argument, argument));
        if name.is_empty() || interface.is_empty() {
            return Err(usage(format!("`-i {argument}` lacks a name; give IFACE or NAME=IFACE")));
        }
        let input = |name, origin| Self {
            name,
            live: true,
            origin,
            is_sorted_first: false,
            former_name: None,
        };
        let Some(text) = generator(interface.as_ref()) else {
            let origin = Origin::Interface { name: interface.into(), ring_bytes };
            return Ok(vec![input(name.into(), origin)]);
        };
        let taps = generated_taps(named.map(|_| name.into()), text)?.into_iter();
        Ok(taps
            .map(|(name, spec)| input(name, Origin::LiveGenerator { spec, ring_bytes }))
            .collect())
    }

    pub fn open(&self) -> anyhow::Result<Box<dyn Frames>> {
        Ok(match &self.origin {
            Origin::Path(path) => match seine_pcap::open(path)? {
                frames if self.is_sorted_first => {
                    seine_pcap::sorted(frames).with_context(|| {
                        format!("cannot sort {} in {}", self.name, std::env::temp_dir().display())
                    })?
                }
                frames => frames,
            },
            Origin::Interface { name, ring_bytes } => {
                seine_interfaces::open_live(name, *ring_bytes, warn)?
            }
            Origin::Generator(spec) => Box::new(spec.merged()),
            Origin::LiveGenerator { spec, ring_bytes } => {
                Box::new(LiveTap::open(spec, *ring_bytes, warn)?)
            }
        })
    }

    /// As a tap with this folder. An interface that `is_known` there may be gone for now.
    pub fn open_tap(
        &self,
        folder: &std::path::Path,
        is_known: bool,
    ) -> anyhow::Result<Box<dyn Frames>> {
        match &self.origin {
            Origin::Interface { name, ring_bytes } => {
                // This path outlasts an upgrade of the file.
                let command = ["/proc/self/exe", "hold-ring"].map(Into::into).into();
                let custody =
                    seine_interfaces::Custody { command, folder: std::path::absolute(folder)? };
                // No child outlives the first process of a container.
                let custody = Some(custody).filter(|_| std::process::id() != 1);
                Ok(seine_interfaces::open_tap(name, is_known, *ring_bytes, custody, warn)?)
            }
            _ => self.open(),
        }
    }

    /// As the reference takes it.
    pub fn open_named(&self) -> anyhow::Result<(String, Box<dyn Frames>)> {
        Ok((self.name.clone(), self.open()?))
    }

    /// Whether opening it again gives the same frames from the first, unlike a pipe or a tap.
    pub fn can_reopen(&self) -> bool {
        match &self.origin {
            Origin::Path(path) => !self.is_standard_input() && (path.is_file() || path.is_dir()),
            Origin::Interface { .. } | Origin::LiveGenerator { .. } => false,
            Origin::Generator(_) => true,
        }
    }

    /// The interface's name, if it is one.
    pub fn interface_name(&self) -> Option<&str> {
        if let Origin::Interface { name, .. } = &self.origin { Some(name) } else { None }
    }

    /// The file or directory, if it is one.
    pub fn path(&self) -> Option<&Path> {
        match &self.origin {
            Origin::Path(path) if self.can_reopen() => Some(path),
            _ => None,
        }
    }

    /// What it is generated from, if it is.
    pub fn spec(&self) -> Option<&Spec> {
        match &self.origin {
            Origin::Generator(spec) => Some(spec),
            _ => None,
        }
    }

    fn is_standard_input(&self) -> bool {
        matches!(&self.origin, Origin::Path(path) if path.as_os_str() == "-")
    }
}

/// Keeps the names by which a cluster or a receipt knows these sources already.
pub fn keep_former_names(
    inputs: &mut [Input],
    known: impl FnOnce() -> anyhow::Result<Vec<String>>,
) -> anyhow::Result<()> {
    if inputs.iter().any(|input| input.former_name.is_some()) {
        let known = known()?;
        for input in &mut *inputs {
            if let Some(former) = input.former_name.take_if(|former| known.contains(former)) {
                input.name = former;
            }
        }
        inputs.sort_by(|a, b| a.name.cmp(&b.name));
    }
    Ok(())
}

/// An argument of `-r`, with a relative path taken to start at `folder`.
pub fn source_from(folder: &Path, argument: &str) -> OsString {
    let argument = Path::new(argument);
    let named = split_name(argument).filter(|_| generator(argument).is_none());
    let path = named.map_or(argument, |(_, path)| path);
    if generator(path).is_some() || path.as_os_str() == "-" {
        return argument.into();
    }
    let mut source = OsString::from(named.map_or(String::new(), |(name, _)| format!("{name}=")));
    source.push(folder.join(path));
    source
}

fn generator(argument: &Path) -> Option<&str> {
    argument.to_str()?.strip_prefix("gen:")
}

/// One source for each tap, or all as one if that has a name.
fn generated_taps(name: Option<String>, text: &str) -> anyhow::Result<Vec<(String, Spec)>> {
    let spec: Spec = text.parse().map_err(usage)?;
    if let Some(name) = name {
        return Ok(vec![(name, spec)]);
    }
    let taps = (spec.tap.unwrap_or(0)..).zip(spec.taps());
    Ok(taps.map(|(tap, (name, _))| (name, Spec { tap: Some(tap), ..spec.clone() })).collect())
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
