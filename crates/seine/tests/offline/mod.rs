//! Runs the commands that need no cluster, on captures made here.
#![allow(dead_code)] // Each test binary uses a part.

pub mod traffic;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::Value;
use tempfile::TempDir;

/// A whole minute, in microseconds.
pub const START_US: u64 = 1_800_000_000_000_000;
pub const SECOND_US: u64 = 1_000_000;

pub const SYN: u8 = 0x02;
pub const RST_ACK: u8 = 0x14;

pub const SCANNER: [u8; 4] = [203, 0, 113, 7];

/// A pcap, of raw IP unless it was begun as Ethernet.
#[derive(Clone)]
pub struct Capture(pub Vec<u8>);

impl Capture {
    pub fn new() -> Self {
        Self::of_link(101)
    }

    pub fn ethernet() -> Self {
        Self::of_link(1)
    }

    fn of_link(link: u32) -> Self {
        let header = [0xa1b2_c3d4, 0x0004_0002, 0, 0, 65535, link];
        Self(header.map(u32::to_le_bytes).concat())
    }

    /// SYNs from the scanner to port 22 of hosts 1, 2, ..., one each millisecond.
    pub fn scan(hosts: u8) -> Self {
        (1..=hosts).fold(Self::new(), |capture, host| capture.syn(u64::from(host) * 1000, host))
    }

    /// Connections of 30 clients, each of which shows these segments: whether it is the client's, and its flags.
    pub fn connections(segments: &[(bool, u8)]) -> Self {
        let all = (1..=30).flat_map(|host| segments.iter().map(move |&segment| (host, segment)));
        all.fold(Self::new(), |capture, (host, (is_up, flags))| {
            let ends = [([10, 0, 0, host], 40_000), ([10, 0, 1, 1], 443)];
            capture.segment(host.into(), ends[usize::from(!is_up)], ends[usize::from(is_up)], flags)
        })
    }

    /// Frames of a kind that no decoder knows.
    pub fn undecodable(frames: u64) -> Self {
        (0..frames).fold(Self::ethernet(), |capture, nth| capture.frame(nth, &[0x77; 60]))
    }

    /// The same frames, as a Juniper router mirrors them to this port.
    pub fn mirrored(&self, port: u16) -> Self {
        let (mut rest, mut mirrored) = (&self.0[24..], Self::new());
        for nth in 0.. {
            let Some(header) = rest.split_off(..16) else { break };
            let inner = rest.split_off(..usize::from(header[8])).unwrap();
            let [ip_len, udp_len] = [36, 16].map(|more| (more + inner.len() as u16).to_be_bytes());
            let ip =
                [&[0x45, 0][..], &ip_len, &[0, 0, 0, 0, 64, 17, 0, 0, 10, 9, 9, 1, 10, 9, 9, 2]]
                    .concat();
            let udp = [port.to_be_bytes(), port.to_be_bytes(), udp_len, [0; 2]].concat();
            mirrored = mirrored.frame(nth * 1000, &[&ip, &udp, &[0; 8][..], inner].concat());
        }
        mirrored
    }

    pub fn syn(self, after_us: u64, host: u8) -> Self {
        self.segment(after_us, (SCANNER, 40_000), (server(host), 22), SYN)
    }

    pub fn reset(self, after_us: u64, host: u8) -> Self {
        self.segment(after_us, (server(host), 22), (SCANNER, 40_000), RST_ACK)
    }

    pub fn segment(
        self,
        after_us: u64,
        from: ([u8; 4], u16),
        to: ([u8; 4], u16),
        flags: u8,
    ) -> Self {
        self.segment_with(after_us, from, to, flags, &[])
    }

    pub fn segment_with(
        self,
        after_us: u64,
        from: ([u8; 4], u16),
        to: ([u8; 4], u16),
        flags: u8,
        data: &[u8],
    ) -> Self {
        let ip = [0x45, 0, 0, 40 + data.len() as u8, 0, 0, 0, 0, 64, 6, 0, 0];
        let tcp = [0, 0, 0, 1, 0, 0, 0, 0, 0x50, flags, 1, 0, 0, 0, 0, 0];
        let ports = [from.1, to.1].map(u16::to_be_bytes).concat();
        self.frame(after_us, &[&ip[..], &from.0, &to.0, &ports, &tcp, data].concat())
    }

    pub fn frame(mut self, after_us: u64, data: &[u8]) -> Self {
        let (time, len) = (START_US + after_us, data.len() as u64);
        let header = [time / SECOND_US, time % SECOND_US, len, len];
        self.0.extend(header.map(|word| (word as u32).to_le_bytes()).concat());
        self.0.extend(data);
        self
    }

    /// [`START_US`] may lie after the present, where a cluster refuses a source's only frame.
    pub fn years_earlier(mut self) -> Self {
        let mut rest = &mut self.0[24..];
        while let Some(header) = rest.split_off_mut(..16) {
            let word = |at: usize| u32::from_le_bytes(header[at..][..4].try_into().unwrap());
            let (second, len) = (word(0) - 3 * 365 * 86_400, word(8) as usize);
            header[..4].copy_from_slice(&second.to_le_bytes());
            rest = &mut rest[len..];
        }
        self
    }
}

/// The contents of all files in a folder and below it. A running node may remove one meanwhile.
pub fn files_under(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for path in std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        match path.is_dir() {
            true => files.extend(files_under(&path)),
            false => files.extend(std::fs::read(&path).ok().map(|bytes| (path, bytes))),
        }
    }
    files
}

pub fn files_with(folder: &Path, bytes: &[u8]) -> Vec<PathBuf> {
    let holds = |contents: &[u8]| memchr::memmem::find(contents, bytes).is_some();
    files_under(folder).into_iter().filter(|file| holds(&file.1)).map(|file| file.0).collect()
}

pub fn server(host: u8) -> [u8; 4] {
    [198, 51, 100, host]
}

/// The folder of public captures beside the repository.
pub fn shared_captures() -> PathBuf {
    let ancestors = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    let folder = ancestors.map(|dir| dir.join("shared/captures")).find(|folder| folder.is_dir());
    folder.expect("shared/captures is beside the repository")
}

/// A working directory.
pub struct Dir(TempDir);

impl Dir {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn with(self, name: &str, contents: impl AsRef<[u8]>) -> Self {
        let path = self.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, contents).unwrap();
        self
    }

    pub fn path(&self) -> &Path {
        self.0.path()
    }

    pub fn json(&self, name: &str) -> Value {
        serde_json::from_slice(&std::fs::read(self.path().join(name)).unwrap()).unwrap()
    }

    /// `arguments` is split at spaces.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_seine"));
        command.current_dir(self.path()).args(arguments.split(' '));
        command
    }

    pub fn seine(&self, arguments: &str) -> Run {
        Run::of(&mut self.command(arguments))
    }
}

#[derive(Debug)]
pub struct Run {
    pub code: i32,
    pub stdout: String,
    pub stderr: String,
}

impl Run {
    pub fn of(command: &mut Command) -> Self {
        let output = command.output().unwrap();
        let text = |bytes| String::from_utf8(bytes).unwrap();
        let code = output.status.code().expect("no signal ends it");
        Self { code, stdout: text(output.stdout), stderr: text(output.stderr) }
    }

    #[track_caller]
    pub fn exits(self, code: i32) -> Self {
        assert_eq!(self.code, code, "{}", self.stderr);
        self
    }

    #[track_caller]
    pub fn says(self, text: &str) -> Self {
        assert!(self.stderr.contains(text), "no {text:?} in {}", self.stderr);
        self
    }

    pub fn records(&self) -> Vec<Value> {
        self.stdout.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Each as `RULE SUBJECT`.
    pub fn alerts(&self) -> Vec<String> {
        let name = |record| format!("{} {}", metadata(record, "rule"), metadata(record, "subject"));
        self.records().iter().map(name).collect()
    }
}

pub fn metadata<'a>(record: &'a Value, name: &str) -> &'a str {
    record["alert"]["metadata"][name][0].as_str().unwrap()
}
