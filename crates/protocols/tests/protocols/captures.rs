//! Public captures, read through real flows.

use std::path::{Path, PathBuf};

use seine_capture::{Next, Source, Zones};
use seine_flow::{Config, Flows};
use seine_model::EventKind::{self, *};
use seine_model::{Event, Needs};

fn folder() -> PathBuf {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/captures");
    assert!(folder.is_dir(), "there are no public captures in {}", folder.display());
    folder
}

/// The text or name of each event of this kind.
fn events(path: &Path, kind: EventKind) -> Vec<String> {
    let config = Config::new(&Needs { events: [kind].into(), ..Needs::default() }).unwrap();
    let (mut source, mut flows) = (Source::new(Zones::default()), Flows::default());
    let (mut frames, mut found) = (seine_pcap::open(path).unwrap(), Vec::new());
    let mut emit = |event: &Event| {
        let text = event.data.field("name").or(event.data.field("user")).unwrap().text();
        found.push(text.escape_ascii().to_string());
    };
    while let Next::Frame(frame) = frames.next().unwrap() {
        let Ok(time) = source.admit(&frame, 0) else { continue };
        if let (_, Some(packet)) = source.accept(&frame, time) {
            flows.packet(&config, &packet, &mut emit);
        }
    }
    found
}

#[test]
#[ignore = "needs the public captures"]
fn logins_are_counted_as_the_manifest_says() {
    let folder = folder();
    let expected = [
        ("attack-ftp-guess.pcap", 30, false),
        // Zeek counts 28, of which 11 are keys.
        ("attack-ssh-guess.pcap", 17, false),
        ("attack-ssh-hydra.pcapng", 360, false),
        ("auth-http-basic-401.pcap", 3, true),
        ("auth-imap-ok.pcap", 0, true),
        ("auth-pop3-fail.pcap", 1, true),
        ("auth-smtp-ok.pcap", 0, true),
        ("benign-http-ntlm-401.pcapng", 0, false),
        ("oneway-ssh-client.pcap", 0, false),
    ];
    let found = expected.map(|(file, ..)| {
        let count = |kind| events(&folder.join(file), kind).len();
        (file, count(LoginFailed), count(LoginSucceeded) > 0)
    });
    assert_eq!(found, expected);
}

#[test]
#[ignore = "needs the public captures"]
fn names_are_read() {
    let folder = folder();
    let mut names = events(&folder.join("dns-nxdomain-run.pcap"), Nxdomain);
    assert_eq!(names.len(), 117);
    names.sort();
    names.dedup();
    assert_eq!(names.len(), 109);
    assert_eq!(events(&folder.join("tls-hello-split.pcap"), TlsHello).len(), 1);
}
