//! A live ingress cannot pause to change its build. On SIGHUP it starts a successor from the
//! installed program, and both capture until the successor has taken over.

use std::collections::BTreeMap;
use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};
use std::os::unix::process::parent_id;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use seine_capture::share_frames;
use seine_cluster::status::Standing;
use seine_ingress::host::{Roster, Signals, taps_of};
use seine_node::{Client, program};
use signal_hook::consts::SIGHUP;

use crate::args::Input;

/// Set for a successor, whose standard input then leads to its predecessor. Every build must
/// keep to this, since the two are of different builds.
const IS_SUCCESSOR: &str = "SEINE_SUCCESSOR";
/// The predecessor's [`Roster`] as JSON. Builds up to 0.4.0 set none.
const PREDECESSOR: &str = "SEINE_PREDECESSOR";
/// The successor's [`Roster`] follows in the same write, except from builds up to 0.4.0.
const CAPTURING: &[u8; 10] = b"capturing\n";

const LOOK_EVERY: Duration = Duration::from_millis(50);
const START_WITHIN: Duration = Duration::from_secs(30);
const RETRY_AFTER: Duration = Duration::from_secs(5);

/// The taps that only a predecessor has, as [`taps_of`] gives them.
pub type Dropped = BTreeMap<String, Option<String>>;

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

/// Whether it is the successor of a build up to 0.4.0.
pub fn follows_early_release() -> bool {
    env::var_os(IS_SUCCESSOR).is_some() && env::var_os(PREDECESSOR).is_none()
}

/// Keeps of the inputs what this process may take over, if it is a successor. Returns the taps that
/// it must also take over and end, since builds up to 0.4.0 do not end what their successor lacks.
pub fn inherit(inputs: &mut Vec<Input>) -> anyhow::Result<Dropped> {
    if env::var_os(IS_SUCCESSOR).is_none() {
        return Ok(Dropped::new());
    }
    for file in inputs.extract_if(.., |input| !input.live) {
        eprintln!("warning: {}: a successor takes only the taps, and reads no file", file.name);
    }
    anyhow::ensure!(!inputs.is_empty(), "a successor needs an interface");
    let told = env::var(PREDECESSOR).ok().map(|it| serde_json::from_str::<Roster>(&it));
    let (ours, mut dropped) = (roster(inputs, false).taps, Dropped::new());
    let theirs = told.transpose()?.map(|told| told.taps).unwrap_or_else(|| {
        dropped = taps_of(parent_id(), &ours);
        let kept = |name: &String| Some((name.clone(), dropped.remove(&Roster::folder_of(name))?));
        let kept = Vec::from_iter(ours.keys().filter_map(kept));
        let all = kept.into_iter().chain(dropped.clone());
        all.filter_map(|(name, interface)| Some((name, interface?))).collect()
    });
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
    Ok(dropped)
}

/// Waits for the cluster's switch to this build, since only the cluster knows what these taps are
/// called. Returns those that are still open, each with the settings of `like`.
pub fn name_dropped(
    dropped: &Dropped,
    like: &Input,
    client: &mut Client,
    is_over: impl Fn() -> bool,
) -> anyhow::Result<Vec<Input>> {
    let status = client.status_unless(&|| match is_over() {
        true => Err(seine_node::Error::Other("the ingress ends before the switch".into())),
        false => Ok(()),
    })?;
    let open = status.sources.iter().filter(|source| source.standing == Standing::Open);
    let input = |name: &String| {
        let interface = dropped.get(&Roster::folder_of(name))?.as_ref();
        if interface.is_none() {
            eprintln!(
                "warning: {name}: the new settings have no such tap, but its interface cannot be \
                 told; end it with `seine seal {name}`, and stop the old process"
            );
        }
        Some(like.on_interface(name, interface?))
    };
    Ok(open.filter_map(|source| input(&source.name)).collect())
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
