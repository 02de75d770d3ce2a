use std::time::Duration;

use anyhow::Context;

/// User and system time together.
pub struct Cpu {
    pub own: Duration,
    pub finished_children: Duration,
}

pub fn process_cpu(pid: &str) -> anyhow::Result<Cpu> {
    let stat =
        std::fs::read_to_string(format!("/proc/{pid}/stat")).context("a node has stopped")?;
    let after_name = stat.rsplit(')').next().unwrap_or_default();
    let ticks: Vec<u32> =
        after_name.split_whitespace().skip(11).take(4).map(str::parse).collect::<Result<_, _>>()?;
    let tick = Duration::from_secs(1) / rustix::param::clock_ticks_per_second() as u32;
    Ok(Cpu { own: tick * (ticks[0] + ticks[1]), finished_children: tick * (ticks[2] + ticks[3]) })
}
