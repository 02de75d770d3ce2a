//! Commands that cannot hang their caller or outlive it.

use std::fs;
use std::path::Path;
use std::process::{Child, Command};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use tempfile::NamedTempFile;

use crate::error::{At, Error};

const GIVE_UP_AFTER: Duration = Duration::from_secs(120);
pub const LOOK_EVERY: Duration = Duration::from_millis(50);

/// Setting `stop` ends it with an error.
pub fn sleep(time: Duration, stop: &AtomicBool) -> Result<(), Error> {
    let end = Instant::now() + time;
    while let Some(left) = end.checked_duration_since(Instant::now()) {
        if stop.load(Ordering::Relaxed) {
            return Err(Error::Other("interrupted".into()));
        }
        std::thread::sleep(left.min(LOOK_EVERY));
    }
    Ok(())
}

/// Asks until there is an answer.
pub fn wait_for<T>(what: &str, ask: impl FnMut() -> Result<Option<T>, Error>) -> Result<T, Error> {
    let gave_up = || Error::Other(format!("gave up waiting for {what} after {GIVE_UP_AFTER:?}"));
    within(GIVE_UP_AFTER, ask)?.ok_or_else(gave_up)
}

/// Asks until there is an answer or the time is up, less often as time passes.
pub fn within<T>(
    limit: Duration,
    mut ask: impl FnMut() -> Result<Option<T>, Error>,
) -> Result<Option<T>, Error> {
    let began = Instant::now();
    while began.elapsed() < limit {
        match ask()? {
            Some(answer) => return Ok(Some(answer)),
            None => std::thread::sleep((began.elapsed() / 10).min(Duration::from_millis(200))),
        }
    }
    Ok(None)
}

pub fn signal(pid: u32, signal: Signal) -> Result<(), Error> {
    let sent = Pid::from_raw(pid as i32).is_some_and(|pid| kill_process(pid, signal).is_ok());
    sent.then_some(()).ok_or_else(|| Error::Other(format!("cannot signal the process {pid}")))
}

/// Dropping it kills it.
pub struct Process {
    pub child: Child,
    line: String,
    stdout: NamedTempFile,
    stderr: NamedTempFile,
}

#[derive(Debug)]
pub struct Ended {
    pub line: String,
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Process {
    pub fn start(command: &mut Command) -> Result<Self, Error> {
        let words = command.get_args().map(|word| word.to_string_lossy());
        let program = Path::new(command.get_program()).file_name().unwrap_or_default();
        let line = format!("`{} {}`", program.display(), words.collect::<Vec<_>>().join(" "));
        let temporary = std::env::temp_dir();
        let [stdout, stderr] = [(); 2].map(|()| NamedTempFile::new().at(&temporary));
        let (stdout, stderr) = (stdout?, stderr?);
        command.stdout(stdout.reopen().at(&temporary)?).stderr(stderr.reopen().at(&temporary)?);
        let child = command.spawn().at(Path::new(command.get_program()))?;
        Ok(Self { child, line, stdout, stderr })
    }

    /// Returns the command's output if it exits with 0.
    pub fn run(command: &mut Command) -> Result<String, Error> {
        Self::start(command)?.finish()?.expect(&[0])
    }

    /// What it has printed so far.
    pub fn stdout(&self) -> String {
        text(&self.stdout)
    }

    pub fn stderr(&self) -> String {
        text(&self.stderr)
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    pub fn signal(&mut self, signal: Signal) -> Result<(), Error> {
        if self.is_running() { self::signal(self.child.id(), signal) } else { Ok(()) }
    }

    /// An ingress's children hold its rings, so a crash then costs what a loss of power does.
    pub fn kill_children(&self) {
        let threads = fs::read_dir(format!("/proc/{}/task", self.child.id()));
        let lists = threads.into_iter().flatten().flatten().map(|it| it.path().join("children"));
        let children: String = lists.flat_map(fs::read_to_string).collect();
        for child in children.split_whitespace().flat_map(str::parse) {
            // It may have just ended.
            let _ = signal(child, Signal::KILL);
        }
    }

    pub fn finish(&mut self) -> Result<Ended, Error> {
        let status = wait_for(&self.line, || self.child.try_wait().at(Path::new("seine")));
        let code = status.map_err(|error| Error::Other(format!("{error}\n{}", self.stderr())))?;
        let (line, code) = (self.line.clone(), code.code());
        Ok(Ended { line, code, stdout: self.stdout(), stderr: self.stderr() })
    }
}

fn text(file: &NamedTempFile) -> String {
    String::from_utf8_lossy(&fs::read(file).unwrap_or_default()).into_owned()
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

impl Ended {
    /// Returns its output if it exited with one of these codes.
    pub fn expect(self, codes: &[i32]) -> Result<String, Error> {
        let Self { line, code, stdout, stderr } = self;
        let end = match code {
            Some(code) if codes.contains(&code) => return Ok(stdout),
            Some(code) => format!("exited with {code}"),
            None => "was ended by a signal".into(),
        };
        Err(Error::Other(format!("{line} {end}: {}", stderr.trim_end())))
    }
}
