//! A reader's place counts only in the log that gave it.

use std::fs;

use crate::fixture::Lab;
use crate::http::{get, url};
use crate::offline::{Dir, Run};
use crate::restore::{flood, shell};

fn up(flags: &str) -> Lab {
    Lab::up(Dir::new(), &format!("--keepers 1 --workers 1 --set address_scan.threshold=1{flags}"))
}

fn length(lab: &Lab) -> u64 {
    let last = lab.seine("alerts").exits(0).records().pop().unwrap();
    last["alert"]["metadata"]["log_offset"][0].as_str().unwrap().parse::<u64>().unwrap() + 1
}

/// The status, and the next request's `from` and `mark`. It asks again at a 503, as the manual says.
fn read(lab: &Lab, query: &str) -> (u16, String, String) {
    read_at(&url(lab, &lab.nodes("keeper")[0], &format!("/api/alerts?{query}")))
}

fn read_at(address: &str) -> (u16, String, String) {
    let mut answers = std::iter::repeat_with(|| get(address, &["-D", "-", "-o", "/dev/null"]));
    let answer = answers.by_ref().take(20).find(|it| it.code != 503).unwrap();
    let header = |name| answer.body.lines().find_map(|it| it.strip_prefix(name)).unwrap_or("");
    let [from, mark] = ["seine-next-offset: ", "seine-log-mark: "].map(header);
    (answer.code, format!("from={from}"), format!("mark={mark}"))
}

/// To a file and to standard output, both with their state in `home`.
fn forward(lab: &Lab, home: &Lab, flags: &str) -> [Run; 2] {
    let [file, state] = ["eve.json", "state"].map(|it| home.path(it).display().to_string());
    [&*file, "-"].map(|to| lab.seine(&format!("forward --once --to {to} --state {state}{flags}")))
}

#[test]
fn retention_hides_neither_another_cluster_nor_a_copy_of_the_own() {
    let (own, other) = (up(" --retain-alerts 20"), up(" --retain-alerts 20"));
    shell(&own, "$SEINE down --dir cluster; cp -a cluster/data copy; $SEINE up --dir cluster");
    flood(&own, 1, 1);
    let (_, from, mark) = read(&own, "");
    _ = forward(&own, &own, "").map(|run| run.exits(0));
    let written = fs::read(own.path("eve.json")).unwrap();
    let overtake = |lab: &Lab| (2..=4).for_each(|nth| flood(lab, nth, 1));
    let assert_refused = |lab: &Lab| {
        overtake(lab);
        assert_eq!(read(lab, &format!("{from}&{mark}")).0, 409);
        for run in forward(lab, &own, "") {
            assert_eq!(run.exits(1).says("another cluster's").stdout, "");
        }
        assert!(fs::read(own.path("eve.json")).unwrap() == written);
    };
    assert_refused(&other);

    shell(&own, "$SEINE down --dir cluster; $SEINE up --dir cluster");
    overtake(&own);
    assert_eq!(read(&own, &format!("{from}&{mark}")).0, 200);
    shell(&own, "$SEINE down --dir cluster; rm -r cluster/data; mv copy cluster/data");
    own.seine("up").exits(0);
    assert_refused(&own);
}

#[test]
fn no_offset_of_the_lost_log_passes_beyond_a_copy_that_is_marked_as_restored() {
    let lab = up("");
    flood(&lab, 1, 1);
    let copied = length(&lab);
    shell(&lab, "$SEINE down --dir cluster; cp -a cluster/data copy; $SEINE up --dir cluster");
    flood(&lab, 2, 1);
    let ((.., early), (_, lost, last)) = (read(&lab, "limit=1"), read(&lab, "limit=10000"));
    let early = early.split('.').next().unwrap();
    shell(&lab, "! $SEINE keepers mark-restored cluster/data/*");
    shell(&lab, "$SEINE down --dir cluster; rm -r cluster/data; mv copy cluster/data");
    shell(&lab, "$SEINE keepers mark-restored cluster/data/*; $SEINE up --dir cluster");
    flood(&lab, 3, 3);
    assert_eq!(["", &last].map(|mark| read(&lab, &format!("{lost}&{mark}")).0), [400, 409]);
    let (_, given, mark) = read(&lab, &format!("from={copied}&{early}&limit=7"));
    assert_eq!([read(&lab, &given).0, read(&lab, &format!("{given}&{mark}")).0], [400, 200]);
}

#[test]
fn a_console_stops_its_readers_at_any_restore_of_a_copy() {
    let (lab, address) = (up(""), seine_local::free_address());
    let _console = lab.spawn(&format!("console --http {address}"));
    crate::fixture::until("the console", || {
        get(&format!("http://{address}/healthz"), &[]).code > 0
    });
    let read = |query: &str| read_at(&format!("http://{address}/api/alerts?{query}"));
    let marking = "$SEINE keepers mark-restored cluster/data/*";
    for (nth, mark) in [(1, "true"), (3, marking), (5, marking)] {
        shell(&lab, "$SEINE down --dir cluster; cp -a cluster/data copy; $SEINE up --dir cluster");
        let behind = read("limit=10000");
        flood(&lab, nth, 1);
        let lost = read("limit=10000");
        shell(&lab, "$SEINE down --dir cluster; rm -r cluster/data; mv copy cluster/data");
        shell(&lab, &format!("{mark}; $SEINE up --dir cluster"));
        flood(&lab, nth + 1, 2);
        let codes = [&lost, &behind].map(|(_, from, mark)| read(&format!("{from}&{mark}")).0);
        assert_eq!((codes, read(&lost.1).0), ([409, 200], 400), "round {nth}");
    }
}

#[test]
fn an_offset_past_the_end_is_refused_and_not_kept() {
    let lab = up("");
    flood(&lab, 1, 1);
    lab.seine("alerts --from 5000").exits(0).says("past the end");
    _ = forward(&lab, &lab, " --from 5000").map(|run| run.exits(1).says("past the end"));
    let all = lab.seine("alerts").exits(0).stdout;
    let [_, printed] = forward(&lab, &lab, "").map(|run| run.exits(0).stdout);
    assert!(printed == all && fs::read_to_string(lab.path("eve.json")).unwrap() == all);
}

#[test]
fn a_restore_stops_exactly_the_readers_that_had_passed_its_backup() {
    let (old, new) = (up(""), Lab::new(Dir::new()));
    flood(&old, 1, 1);
    let backed_up = length(&old);
    old.seine("backup --to backup").exits(0);
    flood(&old, 2, 1);
    let (behind, ahead) = (read(&old, "limit=10"), read(&old, "limit=10000"));
    let cursor_at = |lab: &Lab, query: &str| {
        let address = url(lab, &lab.nodes("keeper")[0], &format!("/api/provisional?{query}"));
        get(&address, &["-D", "-", "-o", "/dev/null", "--retry", "5"])
    };
    let head = cursor_at(&old, "").body;
    let cursor = head.lines().find_map(|it| it.strip_prefix("seine-cursor: ")).unwrap();
    assert_eq!(cursor_at(&old, &format!("cursor={cursor}")).code, 200);
    let at_the_end = format!(" --from {}", length(&old));
    _ = forward(&old, &old, &at_the_end).map(|run| run.exits(0));

    new.seine(&format!("restore --workers 1 --from {}", old.path("backup").display())).exits(0);
    flood(&new, 3, 3);
    _ = forward(&new, &old, &at_the_end).map(|it| it.exits(1).says(&format!("--from {backed_up}")));
    assert_eq!(cursor_at(&new, &format!("cursor={cursor}")).code, 409);
    assert_eq!(read(&new, &format!("{}&{}", behind.1, behind.2)).0, 200);
    assert_eq!(read(&new, &format!("{}&{}", ahead.1, ahead.2)).0, 409);
    assert_eq!(read(&new, &ahead.1).0, 400);
    assert_eq!(read(&new, &format!("{}&mark=current", ahead.1)).0, 200);
    let (_, given, mark) = read(&new, &format!("from={backed_up}&mark=current&limit=7"));
    assert_eq!(read(&new, &format!("{given}&{mark}")).0, 200);
}
