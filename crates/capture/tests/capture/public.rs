//! Real captures, against the counts that tshark gives for them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use seine_capture::{Next, Source, Zones};
use seine_model::Packet;
use seine_pcap::open;

fn folder() -> PathBuf {
    let mut above = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors();
    let found = above.find_map(|dir| Some(dir.join("shared/captures")).filter(|dir| dir.is_dir()));
    found.expect("shared/captures is beside the repository")
}

/// Accepts every frame, whatever its time. Returns their number and the source.
fn read(path: &Path, zones: Zones, mut on_packet: impl FnMut(Packet)) -> (u64, Source) {
    let (mut frames, mut source, mut count) = (open(path).unwrap(), Source::new(zones), 0);
    while let Next::Frame(frame) = frames.next().unwrap() {
        count += 1;
        let time = frame.time.max(source.latest().unwrap_or(0));
        source.accept(&frame, time).1.map(&mut on_packet);
    }
    (count, source)
}

#[test]
#[ignore = "needs the public captures"]
fn every_capture_has_the_manifests_counts() {
    let folder = folder();
    let manifest = std::fs::read_to_string(folder.join("manifest.tsv")).unwrap();
    assert!(manifest.lines().count() > 40);
    for row in manifest.lines().skip(1) {
        let row: Vec<&str> = row.split('\t').collect();
        let (frames, source) = read(&folder.join(row[0]), Zones::None, |_| {});
        let expected = (row[7].parse().unwrap(), row[8].parse().unwrap());
        assert_eq!((frames, source.counts().ip_frames), expected, "{}", row[0]);
    }
}

#[test]
#[ignore = "needs the public captures"]
fn zones_part_equal_flows_under_different_ids() {
    let folder = folder();
    for (name, parting) in
        [("vlan-same-tuple.pcap", Zones::Vlan), ("tun-vxlan-same-tuple.pcap", Zones::Tunnel)]
    {
        for (zones, expected) in [(Zones::None, 1), (parting, 3), (Zones::Both, 3)] {
            let mut flows = BTreeSet::new();
            read(&folder.join(name), zones, |packet| {
                if packet.dst_port == 80 {
                    flows.insert((packet.zone, packet.src, packet.src_port));
                }
            });
            assert_eq!(flows.len(), expected, "{name} with {zones}");
        }
    }
}
