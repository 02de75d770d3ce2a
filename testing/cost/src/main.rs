//! Searches for the traffic that costs most for its size, for each reader and each resource, and
//! fails if any passes its limit. The same arguments always give the same result.

mod meter;
mod origins;
mod traffic;

use std::process::ExitCode;

use fastrand::Rng;

use crate::meter::Resource;
use crate::origins::Origin;
use crate::traffic::Traffic;

/// Each climb starts from another place in a conversation.
const CLIMBS: usize = 4;
/// It spends one in this many of its steps on choosing that place.
const SCOUTING_SHARE: usize = 4;
/// A climb may step down this far, since a costly burst often needs a cheap one before it.
const TOLERANCE: f64 = 0.8;

fn dearest(origin: &Origin, resource: Resource, steps: usize, seed: u64) -> (f64, Traffic) {
    let rng = &mut Rng::with_seed(seed);
    let mut best = (0.0, Traffic::of(origin, rng));
    for _ in 0..CLIMBS {
        let (mut summit, mut current) = (0.0, Traffic::of(origin, rng));
        for step in 0..steps / CLIMBS {
            let is_scouting = step < steps / CLIMBS / SCOUTING_SHARE;
            let mutant =
                if is_scouting { Traffic::of(origin, rng) } else { current.mutant(rng, origin) };
            let mut price = resource.price(&mutant);
            // What a process builds once, at its first use, is no price of this traffic.
            if price > summit {
                price = resource.price(&mutant);
            }
            if price > best.0 {
                best = (price, mutant.clone());
            }
            if price >= TOLERANCE * summit {
                (summit, current) = (price.max(summit), mutant);
            }
        }
    }
    best
}

/// Searches from one origin, since the count of work depends on what the process has run before.
/// With no arguments it prints how many origins there are.
fn main() -> ExitCode {
    let numbers: Result<Vec<usize>, _> = std::env::args().skip(1).map(|arg| arg.parse()).collect();
    let origins = origins::all();
    match numbers.as_deref() {
        Ok([]) => println!("{}", origins.len()),
        Ok(&[steps, seed, nth]) if nth < origins.len() && meter::counts_work() => {
            return search(&origins[nth], steps, seed as u64);
        }
        _ => {
            eprintln!("usage: testing/cost/run [STEPS [SEED]]");
            return ExitCode::from(2);
        }
    }
    ExitCode::SUCCESS
}

fn search(origin: &Origin, steps: usize, seed: u64) -> ExitCode {
    let mut report = format!("{:9}{:>5}/{:<3}", origin.name, origin.port, origin.proto);
    let mut faults = String::new();
    for resource in Resource::ALL {
        let (price, traffic) = dearest(origin, resource, steps, seed);
        report += &format!("  {resource:?} {price:6.1}");
        if price > resource.limit() {
            faults += &format!("{resource:?} is over {}:\n{traffic}", resource.limit());
        }
    }
    print!("{report}\n{faults}");
    if faults.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

#[cfg(test)]
mod tests {
    use seine_protocols::Service;

    use super::*;

    #[test]
    fn every_protocol_is_searched() {
        let origins = origins::all();
        for service in Service::ALL {
            assert!(origins.iter().any(|origin| origin.name == service.name()), "{service:?}");
        }
    }

    /// This seed climbs to lines that take a place in the queues of four readers at once.
    #[test]
    fn pipelined_commands_keep_the_bound_on_memory() {
        let ftp = origins::all().into_iter().find(|origin| origin.name == "ftp").unwrap();
        let (price, traffic) = dearest(&ftp, Resource::Memory, 1000, 3);
        assert!(price <= Resource::Memory.limit(), "{price}:\n{traffic}");
    }

    #[test]
    fn the_search_finds_traffic_that_is_held_in_more_bytes_than_it_has() {
        let (price, _) = dearest(&origins::all()[0], Resource::Memory, 400, 1);
        assert!(price > 3.0, "{price}");
    }
}
