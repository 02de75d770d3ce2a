//! Public captures, which are kept beside the repository, give their manifest's counts and alerts.

mod offline;

use std::collections::{BTreeMap, BTreeSet};

use offline::{Dir, Run, metadata, shared_captures};

/// The captures that pass a default threshold. All others must raise nothing.
const EXPECTED: [(&str, &str); 6] = [
    ("attack-addr-scan-icmp.pcap", "icmp_sweep"),
    ("attack-addr-scan-udp.pcap", "udp_sweep"),
    ("attack-ftp-guess.pcap", "password_guessing"),
    ("attack-port-scan-syn.pcap", "port_scan slow_scan"),
    ("attack-ssh-guess.pcap", "password_guessing"),
    ("attack-ssh-hydra.pcapng", "flow_guessing password_guessing slow_guessing"),
];

#[test]
#[ignore = "needs the public captures"]
fn every_capture_gives_its_counts_and_names_its_attacker() {
    let folder = shared_captures();
    let manifest = std::fs::read_to_string(folder.join("manifest.tsv")).unwrap();
    let mut rows = manifest.lines().map(|line| line.split('\t'));
    let columns = rows.next().unwrap();
    let mut faults = Vec::new();
    for row in rows {
        let row: BTreeMap<_, _> = columns.clone().zip(row).collect();
        let (file, dir) = (row["file"], Dir::new());
        let run = Run::of(dir.command("detect --summary s.json -r").arg(folder.join(file)));
        let summary = dir.json("s.json");
        let mut check = |what: &str, found: String, expected: &str| {
            if found != expected {
                faults.push(format!("{file}: {what} is {found:?}, not {expected:?}"));
            }
        };
        check(
            "the exit code",
            run.code.to_string(),
            if summary["refused"] == 0 { "0" } else { "3" },
        );
        for count in ["frames", "ip_frames"] {
            check(count, summary[count].to_string(), row[count]);
        }
        let records = run.records();
        let rules: BTreeSet<_> = records.iter().map(|record| metadata(record, "rule")).collect();
        let expected = EXPECTED.iter().find(|(name, _)| *name == file).map_or("", |found| found.1);
        check("what fired", Vec::from_iter(rules).join(" "), expected);
        for record in &records {
            check("the client", record["src_ip"].as_str().unwrap().into(), row["attacker"]);
        }
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
}

/// For each sender and receiver, with their ports: packets and IP bytes.
type Counts = BTreeMap<[String; 2], [u64; 2]>;

fn add(counts: &mut Counts, ends: [String; 2], [packets, bytes]: [u64; 2]) {
    if packets > 0 {
        let sum = counts.entry(ends).or_default();
        *sum = [sum[0] + packets, sum[1] + bytes];
    }
}

/// Of the innermost packets, but for those that ICMP quotes.
fn counted_by_tshark(file: &std::path::Path, has_ports: bool) -> Counts {
    let fields = "frame.protocols ip.src ip.dst ip.len ipv6.src ipv6.dst ipv6.plen \
                  tcp.srcport tcp.dstport udp.srcport udp.dstport";
    let mut tshark = std::process::Command::new("tshark");
    tshark.args("-n -o ip.defragment:FALSE -o ipv6.defragment:FALSE -T fields -r".split(' '));
    let output =
        tshark.arg(file).args(fields.split(' ').flat_map(|it| ["-e", it])).output().unwrap();
    let mut counts = Counts::new();
    // Its first frame lies alone, minutes after all others, so Seine refuses it for its time.
    let refused = usize::from(file.ends_with("attack-addr-scan-445.pcap"));
    for line in String::from_utf8(output.stdout).unwrap().lines().skip(refused) {
        let columns = Vec::from_iter(line.split('\t'));
        let layers = Vec::from_iter(columns[0].split(':').take_while(|it| !it.starts_with("icmp")));
        let Some(ip) = layers.iter().rposition(|it| ["ip", "ipv6"].contains(it)) else { continue };
        let innermost = |layer: &str, column: usize| {
            columns[column].split(',').take(layers.iter().filter(|it| **it == layer).count()).last()
        };
        let (first, header) = if layers[ip] == "ip" { (1_usize, 0) } else { (4, 40) };
        let [from, to, len] = [0_usize, 1, 2].map(|at| innermost(layers[ip], first + at).unwrap());
        let transport = [("tcp", 7_usize), ("udp", 9)]
            .into_iter()
            .find(|it| has_ports && layers[ip..].contains(&it.0));
        let port =
            |at| transport.and_then(|(layer, first)| innermost(layer, first + at)).unwrap_or("0");
        let ends = [format!("{from} {}", port(0)), format!("{to} {}", port(1))];
        add(&mut counts, ends, [1, header + len.parse::<u64>().unwrap()]);
    }
    counts
}

#[test]
#[ignore = "needs the public captures, and tshark"]
fn flow_records_have_the_counts_that_tshark_finds() {
    let files = std::fs::read_dir(shared_captures()).unwrap().map(|it| it.unwrap().path());
    let mut compared = 0;
    for file in files.filter(|it| it.extension().is_some_and(|it| it == "pcap" || it == "pcapng")) {
        let name = file.file_name().unwrap().to_str().unwrap();
        // There tshark counts the tunnel's fragments, and Seine the packets inside.
        let is_tunnel = name == "tun-gtpu-fragmented.pcap";
        // Of each of these Seine reads one frame less: a repeat in a later section, and one from 2061.
        let odd = ["ng-sections-mixed-endian.pcapng", "ng-two-linktypes-two-resolutions.pcapng"];
        if is_tunnel || odd.contains(&name) {
            continue;
        }
        // Only a first fragment shows tshark its ports.
        let (has_ports, mut counts) = (!name.starts_with("frag-"), Counts::new());
        let run = Run::of(Dir::new().command("detect --flows --sort -r").arg(&file));
        for record in run.records() {
            let end = |side: &str| {
                let port = record[format!("{side}_port")].as_u64().filter(|_| has_ports);
                format!("{} {}", record[format!("{side}_ip")].as_str().unwrap(), port.unwrap_or(0))
            };
            for (way, ends) in [("toserver", ["src", "dest"]), ("toclient", ["dest", "src"])] {
                let count = |what| record["flow"][format!("{what}_{way}")].as_u64().unwrap();
                add(&mut counts, ends.map(end), ["pkts", "bytes"].map(count));
            }
        }
        assert_eq!(counts, counted_by_tshark(&file, has_ports), "{name}");
        compared += 1;
    }
    assert!(compared >= 40);
}
