//! With other people's programs: an S3 server on loopback, and DuckDB.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use super::*;

const KEYS: [&str; 2] = ["test-key", "test-secret"];

struct S3Server {
    process: Child,
    port: u16,
    folder: Arc<TempDir>,
    prefixes: AtomicU64,
}

impl S3Server {
    fn start() -> Self {
        let folder = Arc::new(tempfile::tempdir().unwrap());
        let [access_key, secret_key] = KEYS;
        let keys = serde_json::json!([{"accessKey": access_key, "secretKey": secret_key}]);
        let identity =
            serde_json::json!({"name": "test", "credentials": keys, "actions": ["Admin"]});
        let config = serde_json::json!({"identities": [identity]}).to_string();
        fs::write(folder.path().join("s3.json"), config).unwrap();
        let mut command = Command::new("weed");
        command.current_dir(folder.path()).stdout(Stdio::null()).stderr(Stdio::null());
        command.args(
            "server -dir=. -ip=127.0.0.1 -master.telemetry=false -s3 -s3.config=s3.json".split(' '),
        );
        command.args("-s3.port.iceberg=0 -master.volumeSizeLimitMB=16 -volume.max=32".split(' '));
        let listeners = [(); 8].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let ports = listeners.map(|listener| listener.local_addr().unwrap().port());
        for (part, ports) in ["s3", "master", "volume", "filer"].iter().zip(ports.chunks(2)) {
            command.arg(format!("-{part}.port={}", ports[0]));
            command.arg(format!("-{part}.port.grpc={}", ports[1]));
        }
        let process = command.spawn().expect("it needs SeaweedFS's `weed`");
        let server = Self { process, port: ports[0], folder, prefixes: 0.into() };
        let make_bucket = || {
            let mut curl = Command::new("curl");
            curl.args(["--noproxy", "*", "-sfX", "PUT", "--aws-sigv4", "aws:amz:us-east-1:s3"]);
            curl.args(["-u", &KEYS.join(":"), &format!("{}/history", server.endpoint())]);
            curl.output().unwrap().status.success()
        };
        let began = Instant::now();
        while !make_bucket() {
            assert!(began.elapsed() < Duration::from_secs(120), "the server does not start");
            std::thread::sleep(Duration::from_millis(200));
        }
        server
    }

    fn endpoint(&self) -> String {
        format!("http://127.0.0.1:{}", self.port)
    }

    /// With nothing from the environment.
    fn place(&self, [key, secret]: [&str; 2]) -> Place {
        let settings = [
            ("AWS_ENDPOINT_URL", &*self.endpoint()),
            ("AWS_ACCESS_KEY_ID", key),
            ("AWS_SECRET_ACCESS_KEY", secret),
        ]
        .map(|(name, value)| (name.into(), value.into()));
        let prefix = format!("site/{}", self.prefixes.fetch_add(1, Ordering::Relaxed));
        Place::Bucket { name: "history".into(), prefix, settings: settings.into() }
    }

    fn site(&self) -> Site {
        Site::at(&self.place(KEYS), self.folder.clone())
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

#[test]
#[ignore = "needs SeaweedFS"]
fn a_bucket_stores_each_record_once_through_races_crashes_and_pauses() {
    let server = S3Server::start();
    faults::races(&server.site());
    faults::crashes(&|| server.site(), 3);
    faults::pauses(&|| server.site(), 5);

    let site = server.site();
    save_each(&mut site.archiver(), &minutes(0, 0..3));
    site.archiver().save(ONE_SHARD, &minutes(0, 1440..1441)).unwrap();
    let since = Filter { since: Some(NOON - HOUR), ..Filter::default() };
    assert_eq!(site.search(since).0.len(), 80);
    site.entries().iter().rev().take(2).for_each(|key| site.objects.delete(key).unwrap());
    assert_eq!(site.all().0.len(), 80);
    site.wait(200 * HOUR);
    assert_eq!((site.archiver().tidy(WEEK).unwrap().files, site.all().0.len()), (0, 0));

    let refusal = Archive::open(&server.place([KEYS[0], "wrong"])).err().unwrap().to_string();
    assert!(refusal.starts_with("s3://history/site/") && refusal.contains("403"), "{refusal}");
}

#[test]
fn a_place_is_a_folder_or_a_bucket_with_credentials() {
    let shown = |text: &str| text.parse::<Place>().ok().map(|place| place.to_string());
    assert_eq!(shown("s3://history/a/b/").unwrap(), "s3://history/a/b");
    assert_eq!(["", "s3://", "s3://a b", "gs://history"].map(shown), [const { None }; 4]);
    // It is refused before any client exists.
    let place = Place::Bucket { name: "history".into(), prefix: "".into(), settings: vec![] };
    assert!(Objects::open(&place).err().unwrap().to_string().contains("set AWS_ACCESS_KEY_ID"));
}

const READ_WITH_DUCKDB: &str = r#"
import duckdb, sys
db = duckdb.connect(config={"autoinstall_known_extensions": False})
db.execute("set enable_progress_bar = false")
def address(end):
    return f"coalesce({end}_ip4::uhugeint + 281470681743360::uhugeint, ({end}_ip6_high::uhugeint << 64::uhugeint) + {end}_ip6_low::uhugeint)"
for row in db.execute(f"""
    select {address("client")}, {address("server")}, client_port, server_port, proto, zone, epoch_us(start), duration_us,
        pkts_toserver, bytes_toserver, pkts_toclient, bytes_toclient, outcome, tap, name
    from read_parquet(?) where {sys.argv[2]}""", [sys.argv[1] + "/**/*.parquet"]).fetchall():
    print(*row)
"#;

#[test]
#[ignore = "needs DuckDB"]
fn duckdb_reads_each_record_once_also_beside_a_merge() {
    let (site, start) = (Site::new(), NOON + HOUR + 240 * SECOND);
    let many = Synthetic::new(1).delivery(0, start..start + HOUR, 100_000);
    let deliveries = [vec![super::damage::odd_records()], minutes(0, 60..64), vec![many]].concat();
    let mut archive = site.archiver();
    save_each(&mut archive, &deliveries[..5]);
    site.wait(2 * HOUR);
    save_each(&mut archive, &deliveries[5..]);
    assert_eq!((archive.tidy(WEEK).unwrap().files, site.keys("retired").len()), (2, 5));
    let server = Synthetic::server(77, true);
    for condition in ["true", &format!("server_ip4 = {}", server.0 as u32)] {
        let python = std::env::var("DUCKDB_PYTHON").unwrap_or("python3".into());
        let mut command = Command::new(python);
        command.args(["-c", READ_WITH_DUCKDB]).arg(site.folder.path()).arg(condition);
        let output = command.env("PYTHONUTF8", "1").stderr(Stdio::inherit()).output().unwrap();
        let mut read = Vec::from_iter(str::from_utf8(&output.stdout).unwrap().lines());
        let records = deliveries.iter().flat_map(|it| it.records.iter());
        let records = records.filter(|it| condition == "true" || it.ends.server == server);
        let mut expected = Vec::from_iter(records.map(|it| {
            let (ends, [start, end]) = (it.ends, [it.start, it.end].map(|time| time / 1000));
            let keys =
                [ends.client.0, ends.server.0, ends.client_port.into(), ends.server_port.into()];
            let (sent, got) = (it.to_server, it.to_client);
            let rest = [ends.proto.into(), ends.zone.into(), start, end - start];
            let rest = [rest, [sent.packets, sent.bytes, got.packets, got.bytes]].concat();
            let numbers = keys.into_iter().chain(rest.into_iter().map(u128::from));
            let numbers = String::from_iter(numbers.map(|number| format!("{number} ")));
            format!("{numbers}{} {} {}", it.outcome.name(), it.tap, it.name)
        }));
        read.sort();
        expected.sort();
        assert!(!read.is_empty() && read == expected, "{} of {}", read.len(), expected.len());
    }
}
