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
    /// Then the costs of the machine and of capture are those of all detectors together.
    pub is_side_by_side: bool,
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
        self.capture_ns + self.own_ns()
    }

    /// Without the kernel's part of capture.
    fn own_ns(&self) -> f64 {
        self.roles_ns.iter().map(|role| role.1).sum()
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

    fn describe(&self, cost: &Cost) -> String {
        let Cost { machine_ns, capture_ns, lost, .. } = cost;
        let roles = cost.roles_ns.iter().map(|(role, ns)| format!("{role} {ns:.0}"));
        let (roles, total) = (Vec::from_iter(roles).join(", "), cost.total_ns());
        let times = match self.is_side_by_side {
            true => format!("own {:.0} ({roles})", cost.own_ns()),
            false => format!(
                "machine {machine_ns:.0}, processes {total:.0} (capture {capture_ns:.0}, {roles})"
            ),
        };
        format!("{times}; sent at {:.3} Mpps, {lost} lost", cost.rate / 1e6)
    }

    /// How many times cheaper than `other` it is.
    fn compare(&self, cost: &Cost, other: &Cost) -> String {
        let (machine, total) =
            (other.machine_ns / cost.machine_ns, other.total_ns() / cost.total_ns());
        match self.is_side_by_side {
            true => format!("own {:.2}x", other.own_ns() / cost.own_ns()),
            false => format!("machine {machine:.2}x, processes {total:.2}x"),
        }
    }
}

impl fmt::Display for Round {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if let Some(Watch { cost, .. }) = self.clusters.first().filter(|_| self.is_side_by_side) {
            writeln!(
                f,
                "all together: machine {:.0}, capture {:.0}",
                cost.machine_ns, cost.capture_ns
            )?;
        }
        self.suricata.iter().try_for_each(|it| writeln!(f, "suricata: {}", self.describe(it)))?;
        for (place, watch) in self.clusters.iter().enumerate() {
            let Watch { program, cost, delays, late_frames, disputed, .. } = watch;
            writeln!(f, "{}: {}", program.display(), self.describe(cost))?;
            if let Some(peer) = &self.suricata {
                writeln!(f, "  against suricata: {}", self.compare(cost, peer))?;
            }
            if place > 0 {
                writeln!(f, "  against the first: {}", self.compare(cost, &self.clusters[0].cost))?;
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
