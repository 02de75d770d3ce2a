//! Starts, signals and stops a case's ingresses.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;

use super::{EAST, Rig, TAPS, WEST};
use crate::outside::{self, within};
use crate::record::{self, read_json};
use crate::taps::{capture, network};
use crate::{Error, Process, Signal, wait_for};

/// The default rings of all the cases that run side by side would fill a small machine.
const SHORT_FORM_RING: &str = "96MiB";

/// The time for an ingress to exit, and for the reader to print what is saved.
pub(super) const EXIT_WITHIN: Duration = Duration::from_secs(20);

/// One of a rig's `seine ingest` processes.
#[derive(Clone, Copy)]
pub struct Ingress(usize);

fn forbid_ebpf(command: &mut Command) {
    const SYS_ADMIN_AND_BPF: [libc::c_ulong; 2] = [21, 39];

    // SAFETY: the calls take no pointer and no lock. A kernel that lacks a capability refuses.
    unsafe {
        command.pre_exec(|| {
            SYS_ADMIN_AND_BPF.iter().for_each(|&each| _ = libc::prctl(libc::PR_CAPBSET_DROP, each));
            Ok(())
        });
    }
}

impl Rig<'_> {
    /// Starts an ingress for each of two taps, and waits until the cluster has both sources.
    pub fn attach(&mut self, flags: &[&str]) -> Result<[Ingress; 2], Error> {
        let ingresses = [self.ingest(EAST, flags)?, self.ingest(WEST, flags)?];
        self.wait_for_sources().map(|()| ingresses)
    }

    pub fn wait_for_sources(&mut self) -> Result<(), Error> {
        wait_for("the taps to join", || {
            for ingress in &mut self.ingresses {
                if !ingress.is_running() {
                    ingress.finish()?.expect(&[])?;
                }
            }
            let sources = self.cluster.status()?["sources"].as_array().map(Vec::len);
            Ok((sources == Some(self.taps().len())).then_some(()))
        })
    }

    /// Starts an ingress on a cable, with that machine's clock.
    pub fn ingest(&mut self, cable: usize, flags: &[&str]) -> Result<Ingress, Error> {
        let cable = self.cables[cable].clone();
        let source = format!("{}={}", TAPS[cable.tap], cable.name);
        let mut command = self.cluster.command(&["ingest", "-i", &source]);
        if self.has_small_rings && !flags.contains(&"--ring") && self.takes_ring()? {
            command.args(["--ring", SHORT_FORM_RING]);
        }
        cable.lend_clock(command.args(flags).gid(network::group(cable.tap)))?;
        if self.is_next_on_a_socket() {
            forbid_ebpf(&mut command);
        }
        self.start_ingress(command)
    }

    /// Both ways to capture are in every case, and the seed picks which takes over from which.
    pub fn is_next_on_a_socket(&self) -> bool {
        let number = self.ingresses.len() as u32;
        (self.plan.seed.rotate_right(number / 2) ^ u64::from(number)) & 1 == 1
    }

    /// 0.1.0 does not, and its ring is small.
    fn takes_ring(&self) -> Result<bool, Error> {
        Ok(self.cluster.run(&["ingest", "--help"])?.contains("--ring"))
    }

    /// Starts one ingress that reads each tap from a tcpdump of its own.
    pub fn ingest_pipes(&mut self) -> Result<Ingress, Error> {
        let mut command = self.cluster.command(&["ingest"]);
        for name in TAPS {
            let pipe = self.dir.join(format!("{name}-pipe.pcap"));
            capture::make_pipe(&pipe)?;
            let flags = ["--immediate-mode", "-U", "-B", "65536"];
            self.pipes.push(capture::tcpdump(name, &flags, &pipe)?);
            command.arg("-r").arg(format!("{name}={}", pipe.display()));
        }
        let ingress = self.start_ingress(command)?;
        self.pipes.iter_mut().try_for_each(capture::wait_until_listening).map(|()| ingress)
    }

    fn start_ingress(&mut self, mut command: Command) -> Result<Ingress, Error> {
        let ingress = Ingress(self.ingresses.len());
        let receipt = self.receipt_path(ingress);
        self.ingresses.push(Process::start(command.arg("--receipt").arg(receipt))?);
        Ok(ingress)
    }

    fn receipt_path(&self, Ingress(number): Ingress) -> PathBuf {
        self.dir.join(format!("{}-{number}.json", record::RECEIPT))
    }

    pub fn process(&mut self, Ingress(number): Ingress) -> &mut Process {
        &mut self.ingresses[number]
    }

    /// An ingress that has a successor must leave by itself, with 0.
    pub fn expect_to_leave(&mut self, old: Ingress) -> Result<(), Error> {
        let process = self.process(old);
        let left = within(EXIT_WITHIN, || Ok((!process.is_running()).then_some(())))?;
        let ended = left.map(|()| process.finish()).transpose()?;
        if ended.and_then(|ended| ended.code) != Some(0) {
            let told = format!("ingress {} has a successor", old.0);
            self.note("steps", told, Some("it did not exit with 0"));
        }
        Ok(())
    }

    /// Signals an ingress that should still be running.
    pub fn signal(&mut self, ingress: Ingress, signal: Signal) -> Result<(), Error> {
        let process = self.process(ingress);
        match process.is_running() {
            true => process.signal(signal),
            false => process.finish()?.expect(&[]).map(drop),
        }
    }

    /// The running processes that the ingresses have started in their own place.
    fn successors(&self) -> Vec<u32> {
        let said: String = self.ingresses.iter().map(Process::stderr).collect();
        let named = said.lines().filter_map(|line| {
            line.strip_prefix("The successor ")?.strip_suffix(" is capturing.")?.parse().ok()
        });
        // The command line tells one from a process that has since got its id.
        let is_ours = |pid: &u32| {
            let line = fs::read_to_string(format!("/proc/{pid}/cmdline"));
            line.is_ok_and(|line| line.contains(&*self.dir.to_string_lossy()))
        };
        named.filter(is_ours).collect()
    }

    fn signal_successors(&self, signal: Signal) {
        // One may have just ended.
        self.successors().into_iter().for_each(|pid| drop(outside::signal(pid, signal)));
    }

    /// Returns their receipts. One that was killed has none.
    pub(super) fn stop_ingresses(&mut self) -> Result<Vec<Value>, Error> {
        self.signal_successors(Signal::TERM);
        self.ingresses.iter_mut().try_for_each(|ingress| ingress.signal(Signal::TERM))?;
        let all_ended = || {
            let any_runs = self.ingresses.iter_mut().any(Process::is_running);
            Ok((!any_runs && self.successors().is_empty()).then_some(()))
        };
        if within(EXIT_WITHIN, all_ended)?.is_none() {
            self.note("steps", "SIGTERM to every ingress".into(), Some("one did not exit"));
        }
        let paths = (0..self.ingresses.len()).map(|number| self.receipt_path(Ingress(number)));
        Ok(paths.filter_map(|path| read_json(&path).ok()).collect())
    }
}

impl Drop for Rig<'_> {
    fn drop(&mut self) {
        self.signal_successors(Signal::KILL);
        for (number, ingress) in self.ingresses.iter().enumerate() {
            let _ = fs::write(self.dir.join(format!("ingress-{number}.log")), ingress.stderr());
        }
    }
}
