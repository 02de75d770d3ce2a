//! The live benchmark's own checks. Its figures are no matter for a test.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use crate::offline::Dir;

#[test]
#[ignore = "needs root"]
fn the_live_benchmark_counts_every_frame_and_notices_other_alerts() {
    let _alone = crate::alone();
    let seine = env!("CARGO_BIN_EXE_seine");
    let wrong = format!(
        "#!/bin/sh\n[ $1 = detect ] && set -- \"$@\" --set all.enabled=false\nexec {seine} \"$@\"\n"
    );
    let dir = Dir::new().with("wrong", wrong);
    fs::set_permissions(dir.path().join("wrong"), Permissions::from_mode(0o755)).unwrap();
    let source = "gen:rate=2k,seconds=2,carrier,ipv6=0,attacks=light,alerts=4";
    let programs = format!("--program {seine} --program wrong");
    for manner in ["", "--side-by-side "] {
        let run =
            dir.seine(&format!("bench live -r {source} --rounds 1 {manner}{programs}")).exits(1);
        let (right, wrong) = run.stdout.split_once("/wrong:").unwrap();
        assert!(right.contains(" 0 lost") && !right.contains("differ"), "{right}");
        assert!(!right.contains("were late"), "{right}");
        assert!(wrong.contains("subjects differ"), "{wrong}");
        assert_eq!(wrong.contains("against the first: own"), !manner.is_empty(), "{wrong}");
    }
}
