//! The figures of one turn for each detector.

use std::collections::BTreeSet;
use std::fmt;
use std::path::PathBuf;

use serde_json::Value;

use crate::taps::traffic::Replay;
use crate::{Delays, Limits};

pub struct Round {
    pub suricata: Option<Cost>,
    pub clusters: Vec<Watch>,
}

/// What one frame cost in the timed part of a run.
pub struct Cost {
    /// Frames a second.
    pub rate: f64,
    /// By the whole machine's clock, which any other work disturbs.
    pub machine_ns: f64,
    pub capture_ns: f64,
    /// The detector's processes.
    pub roles_ns: Vec<(&'static str, f64)>,
    /// To all disks.
    pub written_bytes: f64,
    /// Frames of the whole run that the detector did not inspect.
    pub lost: u64,
}

/// One cluster's run.
pub struct Watch {
    pub program: PathBuf,
    pub cost: Cost,
    /// Until it has been judged.
    pub(super) wire: Option<Replay>,
    pub delays: Option<Delays>,
    /// Those that were still to be applied 2 s after the last was sent.
    pub late_frames: u64,
    /// The subjects that only the cluster or only the reference names.
    pub disputed: BTreeSet<String>,
    /// At its end.
    pub status: Value,
}

impl Cost {
    /// By the processes' own clocks.
    pub fn total_ns(&self) -> f64 {
        self.capture_ns + self.roles_ns.iter().map(|role| role.1).sum::<f64>()
    }
}

impl Round {
    /// Whether no cluster lost a frame, was late, or named other subjects than the reference.
    pub fn is_sound(&self) -> bool {
        self.clusters.iter().all(|Watch { cost, delays, late_frames, disputed, .. }| {
            let is_late = delays.is_some_and(|all| all.slowest_s > Limits::PROMISED.healthy_s);
            cost.lost == 0 && disputed.is_empty() && !is_late && *late_frames == 0
        })
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self { machine_ns, capture_ns, lost, .. }, total) = (self, self.total_ns());
        write!(f, "machine {machine_ns:.0}, processes {total:.0} (capture {capture_ns:.0}")?;
        self.roles_ns.iter().try_for_each(|(role, ns)| write!(f, ", {role} {ns:.0}"))?;
        write!(f, "); sent at {:.3} Mpps, {lost} lost", self.rate / 1e6)
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.suricata.iter().try_for_each(|cost| writeln!(f, "suricata: {cost}"))?;
        for Watch { program, cost, delays, late_frames, disputed, .. } in &self.clusters {
            writeln!(f, "{}: {cost}", program.display())?;
            if let Some(peer) = &self.suricata {
                let machine = peer.machine_ns / cost.machine_ns;
                let total = peer.total_ns() / cost.total_ns();
                writeln!(f, "  against suricata: machine {machine:.2}x, processes {total:.2}x")?;
            }
            delays.iter().try_for_each(|delays| writeln!(f, "  alerts: {delays}"))?;
            if *late_frames > 0 {
                writeln!(f, "  {late_frames} frames were late")?;
            }
            if let Some(first) = disputed.first() {
                writeln!(f, "  {} subjects differ, first {first}", disputed.len())?;
            }
        }
        Ok(())
    }
}
