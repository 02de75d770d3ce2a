//! Fuzz targets for the parsers that Seine has of its own. No input may make one panic.

#[cfg(test)]
mod mutants;
mod parts;
mod pipeline;
mod targets;
mod traffic;

pub use targets::TARGETS;

pub struct Target {
    pub name: &'static str,
    /// Returns whether the parser made sense of the input.
    pub run: fn(&[u8]) -> bool,
    /// Sound inputs for the fuzzer to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

#[cfg(test)]
mod tests {
    use super::TARGETS;

    /// A change of format would otherwise leave a target fuzzing its first error.
    #[test]
    fn each_target_understands_most_of_its_seeds_and_no_noise() {
        for target in TARGETS {
            let seeds = (target.seeds)();
            let understood = seeds.iter().filter(|seed| (target.run)(seed)).count();
            assert!(
                understood * 2 > seeds.len(),
                "{}: {understood} of {}",
                target.name,
                seeds.len()
            );
            assert!(!(target.run)(&[0xff; 9]), "{}", target.name);
        }
    }
}
