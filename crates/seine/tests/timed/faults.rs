//! Every fault of `seine drill`, under a light load. Delays are for a drill at full size to judge.

use std::fs;

use seine_drill::FAULTS;

use crate::fixture::network::keep_ports_apart;
use crate::offline::Dir;

const LIGHT: &str = "--load rate=5k --hold 2 --every 5 --healthy 600 --recovery 600";
/// Checkpoints, snapshots and trimming all happen within a short run.
const POOL: &str = "--workers 3 --worker-nodes 3 --shards 64 \
                    --tune checkpoint_after_ms=1500 --tune snapshot_after_bytes=100000";

/// Runs one of `SHARES` shares of the faults. The shares mostly sleep, so they run side by side.
fn drill(share: usize, replicas: usize) -> Dir {
    keep_ports_apart();
    let faults: Vec<_> = FAULTS.iter().skip(share).step_by(SHARES).map(|kind| kind.name).collect();
    let (dir, names) = (Dir::new(), faults.join(","));
    let flags = format!("--fault {names} --seed {share} --replicas {replicas} {LIGHT}");
    let run = dir.seine(&format!("drill record {flags} -- {POOL}"));
    assert_eq!(run.stdout.matches("kept").count(), 5, "{}{}", run.stdout, run.stderr);
    assert!(faults.iter().all(|name| run.stdout.contains(name)));
    run.exits(0);
    dir
}

const SHARES: usize = 6;

#[test]
fn every_promise_is_kept_through_every_fault_and_a_doctored_record_fails() {
    let _alone = crate::alone();
    let (replicas, mut dirs): ([_; SHARES], _) = ([3, 5, 3, 3, 5, 3], Vec::new());
    // A drill's load ends by the clock, so with under a core it would end before the last fault.
    let cores = std::thread::available_parallelism().unwrap().get();
    for shares in Vec::from_iter(0..SHARES).chunks(cores) {
        std::thread::scope(|scope| {
            let start = |&share| scope.spawn(move || drill(share, replicas[share]));
            let drills = Vec::from_iter(shares.iter().map(start));
            dirs.extend(drills.into_iter().map(|drill| drill.join().unwrap()));
        });
    }

    let (dir, lenient) = (&dirs[0], "check record --healthy 600 --recovery 600");
    dir.seine(lenient).exits(0);
    let late = dir.seine("check record --recovery 0.001 --healthy 0.001").exits(1);
    assert!(late.stdout.contains("BROKEN  4."));
    let other_traffic = dir.seine(&format!("{lenient} -- -r gen:rate=5k,seconds=3")).exits(1);
    assert!(
        other_traffic.stdout.contains("BROKEN  1.") && other_traffic.stdout.contains("BROKEN  5.")
    );

    let (dir, reader) = (&dirs[1], dirs[1].path().join("record/reader-1.log"));
    let seen = fs::read_to_string(&reader).unwrap();
    fs::write(reader, seen.split_once('\n').unwrap().1).unwrap();
    assert!(dir.seine(lenient).exits(1).stdout.contains("BROKEN  2."));
    dir.seine("drill record").exits(2);
}
