//! A live ingress cannot pause to change its build. On SIGHUP it starts a successor from the
//! installed program, and both capture until the successor has taken over.

use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::Context;
use rustix::process::{Pid, Signal, getppid, kill_process};
use seine_ingest::{Roster, Signals, check_predecessor};
use seine_interfaces::share_frames;
use seine_node::program;
use signal_hook::consts::SIGHUP;

use crate::args::Input;

/// Set for a successor, whose standard input then leads to its predecessor. Every build must
/// keep to this, since the two are of different builds.
const IS_SUCCESSOR: &str = "SEINE_SUCCESSOR";
/// The predecessor's [`Roster`] as JSON.
const PREDECESSOR: &str = "SEINE_PREDECESSOR";
/// The successor's [`Roster`] follows in the same write.
const CAPTURING: &[u8; 10] = b"capturing\n";

const LOOK_EVERY: Duration = Duration::from_millis(50);
const START_WITHIN: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(5);

pub struct Succession {
    is_over: Arc<AtomicBool>,
    watcher: Option<JoinHandle<Option<Child>>>,
}

impl Succession {
    /// Starts a successor at each SIGHUP, and when the cluster has switched to the installed build.
    pub fn watch(signals: &Signals, own: Roster) -> io::Result<Self> {
        let (hung_up, is_over) = (Arc::<AtomicBool>::default(), Arc::<AtomicBool>::default());
        signal_hook::flag::register(SIGHUP, hung_up.clone())?;
        let (signals, ends) = (signals.clone(), is_over.clone());
        let watcher = thread::spawn(move || watch(&signals, &own, &hung_up, &ends));
        Ok(Self { is_over, watcher: Some(watcher) })
    }
}

/// A successor that goes on becomes the service's main process.
impl Drop for Succession {
    fn drop(&mut self) {
        self.is_over.store(true, Relaxed);
        let Some(Ok(Some(successor))) = self.watcher.take().map(JoinHandle::join) else { return };
        if let Err(error) = notify_systemd(&format!("MAINPID={}", successor.id())) {
            eprintln!("warning: cannot name the successor to systemd: {error}");
        }
        eprintln!("The successor {} goes on.", successor.id());
    }
}

pub fn roster(inputs: &[Input], is_standby: bool) -> Roster {
    let tap = |input: &Input| Some((input.name.clone(), input.interface_name()?.into()));
    let taps = inputs.iter().filter_map(tap).collect();
    Roster { build: program::build().into(), is_standby, taps }
}

/// Keeps of the inputs what this process may take over, if it is a successor.
pub fn inherit(inputs: &mut Vec<Input>) -> anyhow::Result<()> {
    if env::var_os(IS_SUCCESSOR).is_none() {
        return Ok(());
    }
    let told = env::var(PREDECESSOR).ok().map(|it| serde_json::from_str::<Roster>(&it));
    let told = told.transpose()?;
    check_predecessor(told.as_ref().map(|it| &*it.build))?;
    for file in inputs.extract_if(.., |input| !input.live) {
        eprintln!("warning: {}: a successor takes only the taps, and reads no file", file.name);
    }
    anyhow::ensure!(!inputs.is_empty(), "a successor needs an interface");
    let (ours, theirs) = (roster(inputs, false).taps, told.unwrap_or_default().taps);
    for (was, interface) in theirs.iter().filter(|(name, its)| ours.get(*name) != Some(its)) {
        let is_renamed = |(name, its): &(&String, &String)| {
            *name != was && share_frames(its, interface) && theirs.get(*name) != Some(its)
        };
        if let Some((name, _)) = ours.iter().find(is_renamed) {
            anyhow::bail!(
                "{interface} is being captured as `{was}`, so its frames would count twice as \
                 `{name}`; to rename a tap, restart the ingress instead of reloading it"
            );
        }
    }
    Ok(())
}

/// Tells the predecessor, if there is one, that this process captures every interface.
pub fn announce_capture(own: &Roster) {
    if env::var_os(IS_SUCCESSOR).is_some() {
        let predecessor = io::stdin().as_fd().try_clone_to_owned().map(fs::File::from);
        let word = [&CAPTURING[..], &serde_json::to_vec(own).expect("it is plain data")].concat();
        // One that has gone needs no word.
        let _ = predecessor.and_then(|mut predecessor| predecessor.write_all(&word));
    }
}

/// Returns the successor, if one is running when this process is over.
fn watch(
    signals: &Signals,
    own: &Roster,
    hung_up: &AtomicBool,
    is_over: &AtomicBool,
) -> Option<Child> {
    let predecessor = env::var_os(IS_SUCCESSOR).and_then(|_| getppid());
    let had_terminal = io::stderr().is_terminal();
    let (mut successor, mut retry_at, mut has_crashed) = (None::<Child>, Instant::now(), false);
    loop {
        let is_last_look = is_over.load(Relaxed);
        // One that ends in good order has stopped the taps on purpose, or handed them on.
        if let Some(mut ended) = successor.take_if(|child| !matches!(child.try_wait(), Ok(None)))
            && let code = ended.wait().ok().and_then(|status| status.code())
            && !matches!(code, Some(0 | 3))
        {
            eprintln!("warning: the successor {} has ended", ended.id());
            (*signals.successor.lock(), has_crashed) = (None, code.is_none());
        }
        if is_last_look {
            return successor;
        }
        let is_asked = hung_up.swap(false, Relaxed);
        // The supervisor restarts only this process, and the successor may have had more taps.
        let is_needed =
            (signals.superseded.swap(false, Relaxed) || has_crashed) && successor.is_none();
        if is_asked && had_terminal && !io::stderr().is_terminal() {
            // This SIGHUP says that the terminal has closed.
            signals.stop.store(true, Relaxed);
        } else if (is_asked || is_needed) && must_restart(signals, predecessor) {
            eprintln!(
                "The cluster has never admitted this build, so the installed one takes its place."
            );
            signals.restarts.store(true, Relaxed);
            signals.stop.store(true, Relaxed);
        } else if (is_asked || is_needed && retry_at <= Instant::now())
            && !signals.stop.load(Relaxed)
        {
            // An earlier successor still captures too.
            let mut captured = own.clone();
            captured.taps.extend(signals.successor.lock().iter().flat_map(|it| it.taps.clone()));
            match start(&captured) {
                Ok((started, its)) => {
                    eprintln!("The successor {} is capturing.", started.id());
                    (*signals.successor.lock(), has_crashed) = (Some(its.into()), false);
                    if let Some(earlier) = successor.replace(started) {
                        dismiss(earlier);
                    }
                }
                Err(error) => eprintln!("error: {error:#}; this process goes on"),
            }
            retry_at = Instant::now() + RETRY_AFTER;
        }
        thread::sleep(LOOK_EVERY);
    }
}

/// A cluster knows nothing of the spool of an ingress that it has never admitted, and would let a
/// successor of its own build pass over that. So that one must find the spool free when it starts.
/// A predecessor that still runs has all those frames.
fn must_restart(signals: &Signals, predecessor: Option<Pid>) -> bool {
    !(signals.was_admitted.load(Relaxed) || signals.stop.load(Relaxed))
        && predecessor.is_none_or(|it| getppid() != Some(it))
        && program::installed_build().is_some_and(|it| !it.is_empty() && it != program::build())
}

/// Returns once the successor captures.
fn start(own: &Roster) -> anyhow::Result<(Child, Roster)> {
    let (mut ours, theirs) = UnixStream::pair()?;
    ours.set_read_timeout(Some(START_WITHIN))?;
    let mut successor = Command::new(program::path())
        .args(env::args_os().skip(1))
        .env(IS_SUCCESSOR, "1")
        .env(PREDECESSOR, serde_json::to_string(own)?)
        .stdin(OwnedFd::from(theirs))
        .spawn()
        .with_context(|| format!("cannot start {} as a successor", program::path().display()))?;
    if ours.read_exact(&mut [0; CAPTURING.len()]).is_err() {
        successor.kill()?;
        anyhow::bail!("the successor did not begin to capture ({})", successor.wait()?);
    }
    let mut rest = Vec::new();
    // It ends with an error, since the successor keeps its end open.
    let _ = ours.set_nonblocking(true).and_then(|()| ours.read_to_end(&mut rest));
    let alike = |_| Roster { build: String::new(), ..own.clone() };
    Ok((successor, serde_json::from_slice(&rest).unwrap_or_else(alike)))
}

/// Stops an earlier successor, which a later one has replaced before it could take over.
fn dismiss(mut successor: Child) {
    let _ = kill_process(Pid::from_child(&successor), Signal::TERM);
    thread::spawn(move || successor.wait());
}

fn notify_systemd(message: &str) -> io::Result<()> {
    let Some(socket) = env::var_os("NOTIFY_SOCKET") else { return Ok(()) };
    let address = match socket.as_bytes().strip_prefix(b"@") {
        Some(name) => SocketAddr::from_abstract_name(name)?,
        None => SocketAddr::from_pathname(socket)?,
    };
    UnixDatagram::unbound()?.send_to_addr(message.as_bytes(), &address).map(drop)
}
