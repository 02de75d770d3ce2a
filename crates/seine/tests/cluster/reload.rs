//! A live ingress that starts its own successor, while datagrams pass its tap without a pause.

use std::fs;
use std::net::UdpSocket;
use std::os::unix::net::UnixDatagram;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, UNIX_EPOCH};

use seine_drill::{Process, Signal};

use crate::fixture::{Earlier, Lab, finish, until};
use crate::live::{in_own_network, ip};
use crate::offline::Dir;

struct Tap<'a> {
    lab: &'a Lab,
    first: Process,
    systemd: UnixDatagram,
    stop: Arc<AtomicBool>,
    sender: JoinHandle<u64>,
}

fn source<'a>(status: &'a serde_json::Value, name: &str) -> &'a serde_json::Value {
    let mut sources = status["sources"].as_array().into_iter().flatten();
    sources.find(|source| source["name"] == name).unwrap_or(&serde_json::Value::Null)
}

/// It is no child of the test, so it has to be stopped by its id.
struct Successor(String);

impl Successor {
    fn of(ingress: &Process) -> Self {
        until("the successor", || ingress.stderr().contains(" is capturing"));
        let said = ingress.stderr();
        Self(said.split(" is capturing").next().unwrap().rsplit(' ').next().unwrap().into())
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        let _ = Command::new("sh").args(["-c", "kill -KILL $0", &self.0]).status();
    }
}

impl<'a> Tap<'a> {
    fn start(lab: &'a Lab, earlier: &Earlier, flags: &str) -> Self {
        earlier.seine("up --workers 2 --shards 16").exits(0);
        assert!(ip("address add 192.0.2.1/24 broadcast + dev dead"));
        let systemd = UnixDatagram::bind(lab.path("notify")).unwrap();
        systemd.set_nonblocking(true).unwrap();
        let taps = if flags.contains("--config") { "" } else { " -i idle" };
        let mut ingest = earlier.command(&format!("ingest{taps}{flags}"));
        let first = Process::start(ingest.env("NOTIFY_SOCKET", lab.path("notify"))).unwrap();
        let status = || earlier.seine("status --json").records().remove(0);
        until("the tap", || source(&status(), "idle")["standing"] == "open");

        let (socket, stop) =
            (UdpSocket::bind("192.0.2.1:0").unwrap(), Arc::<AtomicBool>::default());
        socket.set_broadcast(true).unwrap();
        let stops = stop.clone();
        let send = move |number: &u64| {
            thread::sleep(Duration::from_millis(1));
            !stops.load(Ordering::Relaxed)
                && socket.send_to(&number.to_be_bytes(), "192.0.2.255:9").is_ok()
        };
        let sender = thread::spawn(move || (0..).take_while(send).count() as u64);
        until("frames", || status()["packets"]["accepted"].as_u64() > Some(100));
        Self { lab, first, systemd, stop, sender }
    }

    fn successor(&self) -> Successor {
        Successor::of(&self.first)
    }

    fn expect_a_whole_handover_to(self, successor: &Successor) {
        finish(self.first).exits(0);
        let mut message = [0; 64];
        let length = self.systemd.recv(&mut message).unwrap();
        assert_eq!(message[..length], *format!("MAINPID={}", successor.0).as_bytes());
        expect_every_frame(self.lab, &self.stop, self.sender);
    }
}

fn expect_every_frame(lab: &Lab, stop: &AtomicBool, sender: JoinHandle<u64>) {
    stop.store(true, Ordering::Relaxed);
    let sent = sender.join().unwrap();
    let all = |status: &serde_json::Value| status["packets"]["applied"].as_u64() >= Some(sent);
    let status = lab.status_when("every frame", all);
    let counts = ["accepted", "refused", "kernel_drops", "missed"];
    assert_eq!(counts.map(|count| &source(&status, "idle")[count]), [sent, 0, 0, 0]);
}

#[test]
#[ignore = "needs root"]
fn a_reload_and_an_upgrade_lose_no_frame() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let earlier = Earlier::install(&lab);
        let mut tap = Tap::start(&lab, &earlier, " --wait");
        earlier.replace();
        tap.first.signal(Signal::HUP).unwrap();
        let successor = tap.successor();
        // Longer than an ingress that is leaving waits for the cluster.
        thread::sleep(Duration::from_secs(6));
        lab.seine("upgrade").exits(0);
        tap.expect_a_whole_handover_to(&successor);
    });
}

#[test]
#[ignore = "needs root"]
fn a_standby_is_still_there_after_an_upgrade() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let earlier = Earlier::install(&lab);
        let tap = Tap::start(&lab, &earlier, "");
        let standby = Process::start(&mut earlier.command("ingest -i idle --standby")).unwrap();
        let status = || earlier.seine("status --json").records().remove(0);
        until("the standby", || status()["sources"][0]["standbys"] == 1);
        earlier.replace();
        lab.seine("upgrade").exits(0);
        let successors = [tap.successor(), Successor::of(&standby)];
        finish(standby).exits(0);
        lab.status_when("a new standby", |status| status["sources"][0]["standbys"] == 1);
        tap.expect_a_whole_handover_to(&successors[0]);
    });
}

#[test]
#[ignore = "needs root"]
fn an_ingress_that_was_not_reloaded_follows_the_upgrade() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let earlier = Earlier::install(&lab);
        let tap = Tap::start(&lab, &earlier, "");
        earlier.replace();
        lab.seine("upgrade").exits(0);
        let successor = tap.successor();
        tap.expect_a_whole_handover_to(&successor);
    });
}

#[test]
#[ignore = "needs root"]
fn a_reload_that_fails_costs_nothing() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let program = Earlier::install(&lab);
        program.replace();
        let mut tap = Tap::start(&lab, &program, "");
        fs::remove_file(lab.path("seine")).unwrap();
        std::os::unix::fs::symlink("/bin/false", lab.path("seine")).unwrap();
        tap.first.signal(Signal::HUP).unwrap();
        until("the failure", || tap.first.stderr().contains("did not begin to capture"));

        program.replace();
        tap.first.signal(Signal::HUP).unwrap();
        let successor = tap.successor();
        tap.expect_a_whole_handover_to(&successor);
    });
}

/// Starts this build on these taps. One of them must be `idle`.
fn configured<'a>(lab: &'a Lab, taps: &[&str], flags: &str) -> Tap<'a> {
    let program = Earlier::install(lab);
    program.replace();
    assert!(ip("link add west type veth peer name far") && ip("link set far addrgenmode none"));
    assert!(ip("link set west addrgenmode none") && ip("link set far up"));
    configure(lab, taps);
    Tap::start(lab, &program, &format!(" --config seine.toml{flags}"))
}

fn configure(lab: &Lab, taps: &[&str]) {
    let config = format!("[ingest]\nring = \"96MiB\"\ninterface = {taps:?}\n");
    fs::write(lab.path("seine.toml"), config).unwrap();
}

impl Tap<'_> {
    fn reload(&mut self, taps: &[&str]) {
        configure(self.lab, taps);
        self.first.signal(Signal::HUP).unwrap();
    }
}

fn await_west(lab: &Lab, standing: &str) {
    lab.status_when(standing, |status| source(status, "west")["standing"] == standing);
}

#[test]
#[ignore = "needs root"]
fn a_reload_refuses_a_missing_or_renamed_tap_and_ends_a_removed_one() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let mut tap = configured(&lab, &["idle", "west"], "");
        await_west(&lab, "open");
        let sessions = || ["idle", "west"].map(|it| source(&lab.status(), it)["session"].clone());
        let before = sessions();
        let failures = |tap: &Tap| tap.first.stderr().matches("this process goes on").count();
        tap.reload(&["idle", "west", "x=absent"]);
        until("the failure", || failures(&tap) == 1);
        tap.reload(&["idle", "wide=west"]);
        until("the refusal", || failures(&tap) == 2);
        assert!(tap.first.stderr().contains("would count twice"));
        assert_eq!(sessions(), before);

        tap.reload(&["idle"]);
        let successor = tap.successor();
        tap.expect_a_whole_handover_to(&successor);
        await_west(&lab, "ended");
    });
}

#[test]
#[ignore = "needs root"]
fn a_reload_beside_a_file_hands_over_the_tap() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        // A capture with no frame.
        let header = [0xa1b2c3d4, 0x0004_0002, 0, 0, 65_535, 1].map(u32::to_le_bytes);
        fs::write(lab.path("old.pcap"), header.concat()).unwrap();
        let program = Earlier::install(&lab);
        program.replace();
        let mut tap = Tap::start(&lab, &program, " -r old.pcap");
        tap.first.signal(Signal::HUP).unwrap();
        let successor = tap.successor();
        tap.expect_a_whole_handover_to(&successor);
    });
}

#[test]
#[ignore = "needs root"]
fn a_tap_that_is_displaced_comes_back_and_one_that_is_sealed_ends_alone() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let mut tap = configured(&lab, &["idle", "west"], "");
        let standby = lab.spawn("ingest -i west --standby --ring 96MiB");
        let west = |status: &serde_json::Value, key: &str| source(status, "west")[key].as_u64();
        lab.status_when("the standby", |status| west(status, "standbys") == Some(1));
        let session = west(&lab.status(), "session").unwrap();
        tap.first.signal(Signal::STOP).unwrap();
        let taken =
            lab.status_when("the takeover", |status| west(status, "session") > Some(session));
        tap.first.signal(Signal::CONT).unwrap();
        lab.status_when("its return", |status| west(status, "session") > west(&taken, "session"));
        // While it sends what another capture left, it takes a seal for one that it has waited for.
        let soon = (UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(1)).as_nanos() as u64;
        lab.status_when("its own frames", |status| west(status, "promised_ns") > Some(soon));

        // It would open the source again, perhaps before the first has heard of the seal.
        drop(standby);
        lab.seine("seal west").exits(0);
        until("the seal", || tap.first.stderr().contains("west: this source was sealed"));
        // Longer than an ingress that is stopped goes on.
        thread::sleep(Duration::from_secs(2));
        expect_every_frame(&lab, &tap.stop, tap.sender);
    });
}

#[test]
#[ignore = "needs root"]
fn a_stall_between_a_reload_and_the_switch_ends_no_ingress() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let earlier = Earlier::install(&lab);
        let mut tap = Tap::start(&lab, &earlier, "");
        // The keepers come back with their build, whatever is installed.
        fs::hard_link(lab.path("seine"), lab.path("kept")).unwrap();
        let kept = |line| {
            let mut command = Command::new(lab.path("kept"));
            command.args(lab.command(line).get_args()).current_dir(lab.dir.path());
            finish(Process::start(&mut command).unwrap()).exits(0)
        };
        earlier.replace();
        tap.first.signal(Signal::HUP).unwrap();
        let successor = tap.successor();
        kept("down");
        thread::sleep(Duration::from_secs(6));
        assert!(!tap.first.stderr().contains("goes on"), "{}", tap.first.stderr());
        kept("up");
        lab.seine("upgrade").exits(0);
        tap.expect_a_whole_handover_to(&successor);
    });
}

#[test]
#[ignore = "needs root"]
fn a_harmed_spool_costs_only_its_harmed_frames() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let mut tap = configured(&lab, &["idle"], " --spool-dir spool");
        lab.seine("down").exits(0);
        let long_file = || {
            let files = fs::read_dir(lab.path("spool/idle")).unwrap().flatten();
            let mut files = files.filter(|file| file.path().extension() == Some("spool".as_ref()));
            files.find(|file| file.metadata().is_ok_and(|it| it.len() > 40_000)).map(|it| it.path())
        };
        until("a spool file", || long_file().is_some());
        tap.first.signal(Signal::STOP).unwrap();
        tap.stop.store(true, Ordering::Relaxed);
        let (sent, path) = (tap.sender.join().unwrap(), long_file().unwrap());
        drop(tap.first);
        let mut bytes = fs::read(&path).unwrap();
        bytes[4_000..8_000].fill(0);
        fs::write(&path, bytes).unwrap();

        lab.seine("up").exits(0);
        let next = lab.spawn("ingest -i idle --ring 96MiB --spool-dir spool");
        let count = |status: &serde_json::Value, key: &str| status["sources"][0][key].as_u64();
        let status = lab.status_when("every frame in a count", |status| {
            ["accepted", "missed"].iter().flat_map(|key| count(status, key)).sum::<u64>() == sent
        });
        let (accepted, missed) = (count(&status, "accepted"), count(&status, "missed"));
        assert!(accepted > missed, "{accepted:?} accepted and {missed:?} missed");
        assert!(next.stderr().contains("damaged") && path.exists());
    });
}

#[test]
#[ignore = "needs root"]
fn only_the_ingress_that_refused_frames_exits_with_3() {
    in_own_network(|| {
        let lab = Lab::new(Dir::new());
        let tap = configured(&lab, &["idle"], " --spool 64KiB");
        lab.seine("down").exits(0);
        let spooled = || {
            let files = fs::read_dir(lab.cluster.dir.join("data/spool/idle")).unwrap().flatten();
            let files = files.filter(|file| file.path().extension() == Some("spool".as_ref()));
            files.flat_map(|file| file.metadata()).map(|it| it.len()).sum::<u64>()
        };
        until("a full spool", || spooled() >= 64 << 10);
        // The frames of this time find no room.
        thread::sleep(Duration::from_secs(1));
        tap.stop.store(true, Ordering::Relaxed);
        let sent = tap.sender.join().unwrap();
        lab.seine("up").exits(0);
        lab.status_when("every frame", |status| status["packets"]["offered"] == sent);
        let mut next = lab.spawn("ingest -i idle --ring 96MiB");
        finish(tap.first).exits(3);
        next.signal(Signal::TERM).unwrap();
        finish(next).exits(0);
    });
}
