//! The independent capture: tcpdump on each tap, and the reference's alerts on what it saw.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use seine_capture::Next;

use super::network::Cable;
use super::traffic::Load;
use crate::{Error, Process, wait_for};

/// A larger capture goes to the reference through pipes, and is never stored.
const MOST_FILE_BYTES: u64 = 1 << 30;
/// The least and the most for tcpdump's ring, which should hold several seconds of traffic.
const RING_BYTES: [u64; 2] = [32 << 20, 1_500 << 20];
/// About how long a case sends before and after its fault.
const CALM_S: u64 = 30;

pub fn make_pipe(path: &Path) -> Result<(), Error> {
    Process::run(Command::new("mkfifo").arg(path)).map(drop)
}

/// With nanosecond stamps, tcpdump has the kernel stamp each frame once for all who capture it.
pub fn tcpdump(interface: &str, flags: &[&str], to: &Path) -> Result<Process, Error> {
    let mut command = Command::new("tcpdump");
    command.args(["-Z", "root", "--time-stamp-precision=nano", "-s", "2048", "-i", interface]);
    Process::start(command.args(flags).arg("-w").arg(to))
}

pub fn wait_until_listening(tcpdump: &mut Process) -> Result<(), Error> {
    wait_for("tcpdump to listen", || match tcpdump.is_running() {
        true => Ok(tcpdump.stderr().contains("listening on").then_some(())),
        false => Err(Error::Other(tcpdump.stderr())),
    })
}

fn path_of(cable: &Cable, dir: &Path) -> PathBuf {
    dir.join(format!("{}.pcap", cable.name))
}

/// When each of a tap's frames passed, in Unix seconds. The capture must be finished, and no pipe.
pub fn times(cable: &Cable, dir: &Path) -> Result<Vec<f64>, Error> {
    let unread = |why: seine_capture::ReadError| Error::Other(why.to_string());
    let (mut frames, mut times) =
        (seine_pcap::open(&path_of(cable, dir)).map_err(unread)?, Vec::new());
    while let Next::Frame(frame) = frames.next().map_err(unread)? {
        times.push(frame.time as f64 / 1e9);
    }
    Ok(times)
}

/// Removes the captures from a case's folder.
pub fn discard(dir: &Path) {
    for path in fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path()) {
        if path.extension().is_some_and(|extension| extension == "pcap") {
            let _ = fs::remove_file(path);
        }
    }
}

pub struct Capture {
    tcpdumps: Vec<Process>,
    detect: Command,
    /// The reference, where it reads from pipes.
    reading: Option<Process>,
}

impl Capture {
    /// Each source is named after its cable.
    pub fn start(
        taps: &[Arc<Cable>],
        load: Load,
        (program, has_oracle): (&Path, bool),
        dir: &Path,
    ) -> Result<Self, Error> {
        let piped = load.bytes_per_s() * (load.hold_s + CALM_S) > MOST_FILE_BYTES;
        let ring_kib = (8 * load.bytes_per_s()).clamp(RING_BYTES[0], RING_BYTES[1]) >> 10;
        let (mut tcpdumps, mut detect) = (Vec::new(), Command::new(program));
        // The oracle also shows what thinning hides, but cannot keep up with a pipe.
        detect.arg("detect").args((has_oracle && !piped).then_some("--whole"));
        for cable in taps {
            let path = path_of(cable, dir);
            if piped {
                make_pipe(&path)?;
            }
            // Where the clock is wrong, only the sending end still has the true times.
            let end = if cable.clock_ahead_s().is_some() { &cable.far_end } else { &cable.name };
            tcpdumps.push(tcpdump(end, &["-B", &ring_kib.to_string()], &path)?);
            detect.arg("-r").arg(format!("{}={}", cable.name, path.display()));
        }
        let reading = piped.then(|| Process::start(&mut detect)).transpose()?;
        // tcpdump says that it listens once it has opened its output, as the reference has by now.
        tcpdumps.iter_mut().try_for_each(wait_until_listening)?;
        Ok(Self { tcpdumps, detect, reading })
    }

    /// Once the cables are removed, tcpdump writes what it holds and ends. Returns how many frames
    /// each captured.
    pub fn finish(&mut self) -> Result<Vec<u64>, Error> {
        let count = |tcpdump: &mut Process| {
            let said = tcpdump.finish()?.stderr;
            let line = said.lines().find(|line| line.ends_with(" captured"));
            line.and_then(|line| line.split(' ').next()?.parse().ok()).ok_or(Error::Other(said))
        };
        self.tcpdumps.iter_mut().map(count).collect()
    }

    /// The reference's alerts. A capture that was piped can be read only once, with no receipt.
    pub fn reference(&mut self, receipt: Option<&Path>) -> Result<String, Error> {
        let mut detect = Command::new(self.detect.get_program());
        detect.args(self.detect.get_args());
        if let Some(receipt) = receipt {
            if self.reading.is_some() {
                return Err(Error::Other("the capture is too large to judge by a receipt".into()));
            }
            detect.arg("--receipt").arg(receipt);
        }
        let mut reference = self.reading.take().map_or_else(|| Process::start(&mut detect), Ok)?;
        reference.finish()?.expect(&[0, 3])
    }
}
