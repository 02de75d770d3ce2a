//! `seine forward` loses no alert on its way to standard output, syslog or HTTP.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};

use seine_drill::{Process, Signal};
use seine_local::free_address;
use serde_json::Value;

use crate::fixture::{Lab, finish, until};
use crate::offline::{Dir, Run};

/// A cluster with several pages of alerts, and those alerts.
fn lab_with_alerts() -> (Lab, String) {
    let lab = Lab::up(Dir::new(), "--workers 2 --set address_scan.threshold=1");
    lab.seine("ingest -r gen:rate=100,seconds=5,start=1800000000,flood=1k --wait").exits(0);
    let alerts = lab.seine("alerts").exits(0).stdout;
    assert!(alerts.len() > 2 << 20);
    (lab, alerts)
}

#[test]
fn standard_output_gets_again_what_its_reader_left() {
    let (lab, alerts) = lab_with_alerts();
    let mut first = lab.command("forward --to -").stdout(Stdio::piped()).spawn().unwrap();
    first.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    assert!(first.wait().unwrap().success());
    assert_eq!(lab.seine("forward --to - --once").exits(0).stdout, alerts);
    assert_eq!(lab.seine("forward --to - --once").exits(0).stdout, "");

    // One line fits in the pipe, so only the confirmation can show that it was not read.
    let last = format!("forward --to - --once --state other --from {}", alerts.lines().count() - 1);
    let mut unread = lab.command(&last).stdout(Stdio::piped()).spawn().unwrap();
    unread.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
    unread.wait().unwrap();
    assert_eq!(lab.seine(&last).exits(0).stdout.trim_end(), alerts.lines().last().unwrap());

    lab.seine("forward --to kafka://127.0.0.1").exits(2).says("a target is a file");
    lab.seine("forward --to - --ca ca.pem").exits(2).says("--ca needs");
}

#[test]
fn an_incident_is_sent_once_and_again_when_it_changes() {
    let lab = Lab::up(Dir::new(), "--workers 2");
    lab.seine("ingest -r gen:rate=100,seconds=60,start=1800000000,attacks=light --wait").exits(0);
    let listed = || -> Vec<Value> {
        serde_json::from_str(&lab.seine("incidents --json").exits(0).stdout).unwrap()
    };
    let news = || lab.seine("forward --incidents --once --to -").exits(0).records();
    let first = listed();
    assert!(first.len() > 1);
    assert_eq!(news(), first);
    assert!(news().is_empty());

    fs::write(lab.path("out.json"), "{\"torn").unwrap();
    let _follower = lab.spawn("forward --incidents --to out.json");
    let written = || -> Vec<Value> {
        let text = fs::read_to_string(lab.path("out.json")).unwrap();
        text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()
    };
    until("the file has them", || written() == first);
    lab.seine(&format!("incidents handle {}", first[1]["id"].as_str().unwrap())).exits(0);
    let handled = Vec::from_iter(listed().into_iter().filter(|it| it["handled"] == true));
    assert_eq!((handled.len(), &news()), (1, &handled));
    let all = [first, handled].concat();
    until("the file has the change", || written() == all);

    let actor = all.iter().find(|it| it["active"] == true && it["source"] != "many").unwrap();
    let source = actor["source"].as_str().unwrap();
    lab.seine(&format!("silence add --client {source} --for 1h --why pentest")).exits(0);
    let ended = news().into_iter().find(|it| it["id"] == actor["id"]).unwrap();
    assert!(ended["active"] == false && ended["withdrawn"] == true && ended["source"] == source);
    assert!(news().is_empty());
}

/// Returns the request's head and body.
fn next_request(server: &TcpListener) -> (TcpStream, String, String) {
    let mut client = BufReader::new(server.accept().unwrap().0);
    let lines = client.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty());
    let head: Vec<_> = lines.collect();
    let length = head.iter().find_map(|line| line.strip_prefix("content-length: ")).unwrap();
    let body = io::read_to_string(client.by_ref().take(length.parse().unwrap())).unwrap();
    (client.into_inner(), head.join("\n"), body)
}

#[test]
fn http_gets_again_what_it_did_not_confirm() {
    let (lab, alerts) = lab_with_alerts();
    fs::write(lab.path("token"), "\u{feff}Bearer sesame\r\n").unwrap();
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let line =
        format!("forward --to http://{}/in --authorization token", server.local_addr().unwrap());
    let answer = |status: &str| {
        let (mut client, head, body) = next_request(&server);
        assert!(head.starts_with("POST /in ") && head.contains("authorization: Bearer sesame"));
        let headers = "location: /out\r\nconnection: close\r\ncontent-length: 0";
        client.write_all(format!("HTTP/1.1 {status}\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
        body
    };
    let killed = lab.spawn(&line);
    let refused = answer("503 Busy");
    assert_eq!(answer("302 Found"), refused);
    let (_unanswered, _, body) = next_request(&server);
    assert_eq!(body, refused);
    drop(killed);

    let successor = lab.spawn(&format!("{line} --once"));
    let mut taken = String::new();
    while taken.len() < alerts.len() {
        taken += &answer("200 OK");
    }
    finish(successor).exits(0);
    assert_eq!(taken, alerts);
}

#[test]
fn an_incident_that_was_sent_but_not_confirmed_is_withdrawn_after_a_restart() {
    let lab = Lab::up(Dir::new(), "--workers 2");
    lab.seine("ingest -r gen:rate=100,seconds=60,start=1800000000,attacks=light --wait").exits(0);
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("forward --incidents --once --to http://{}/", server.local_addr().unwrap());
    let lines = |body: &str| -> Vec<Value> {
        body.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    };
    let killed = lab.spawn(&line);
    let (_unanswered, _, body) = next_request(&server);
    drop(killed);
    let sent = lines(&body);
    let actor = sent.iter().find(|it| it["active"] == true && it["source"] != "many").unwrap();
    let source = actor["source"].as_str().unwrap();
    lab.seine(&format!("silence add --client {source} --for 1h --why pentest")).exits(0);

    let successor = lab.spawn(&line);
    let (mut client, _, body) = next_request(&server);
    client.write_all(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n").unwrap();
    finish(successor).exits(0);
    let again = lines(&body);
    assert_eq!(again.len(), sent.len());
    assert!(again.iter().any(|it| it["id"] == actor["id"] && it["withdrawn"] == true));
}

/// Writes `siem.pem` and `siem.key`.
fn certify(lab: &Lab, host: &str) {
    certify_as(lab, host, "CA:FALSE");
}

fn certify_as(lab: &Lab, host: &str, constraint: &str) {
    let line = format!(
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=siem -keyout siem.key -out siem.pem \
         -addext basicConstraints={constraint} -addext subjectAltName=IP:{host}"
    );
    Run::of(Command::new("openssl").args(line.split(' ')).current_dir(lab.dir.path())).exits(0);
}

/// Its TLS is OpenSSL's, and so shares nothing with the forwarder's.
const HTTPS_SERVER: &str = "
import http.server, os, pathlib, ssl
class Receiver(http.server.BaseHTTPRequestHandler):
    protocol_version = 'HTTP/1.1'
    def do_POST(self):
        with open('got', 'ab') as got:
            got.write(self.rfile.read(int(self.headers['content-length'])))
        self.send_response_only(204)
        self.end_headers()
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
tls.load_cert_chain('siem.pem', 'siem.key')
server = http.server.HTTPServer(('127.0.0.1', 0), Receiver)
server.socket = tls.wrap_socket(server.socket, server_side=True)
pathlib.Path('port.new').write_text(str(server.server_port))
os.rename('port.new', 'port')
server.serve_forever()
";

/// Also returns the command that forwards to it.
fn https_server(lab: &Lab) -> (Process, String) {
    let mut python = Command::new("python3");
    let server =
        Process::start(python.args(["-c", HTTPS_SERVER]).current_dir(lab.dir.path())).unwrap();
    until("the server listens", || lab.path("port").exists());
    let port = fs::read_to_string(lab.path("port")).unwrap();
    (server, format!("forward --to https://127.0.0.1:{port}/in --once"))
}

#[test]
fn a_certificate_with_openssls_default_constraint_is_explained() {
    let (lab, _) = lab_with_alerts();
    certify_as(&lab, "127.0.0.1", "CA:TRUE");
    let (_server, line) = https_server(&lab);
    lab.seine(&format!("{line} --ca siem.pem")).exits(1).says("basicConstraints=CA:FALSE");
}

#[test]
fn https_gets_every_alert_only_if_it_is_trusted() {
    let (lab, alerts) = lab_with_alerts();
    certify(&lab, "127.0.0.1");
    let (_server, line) = https_server(&lab);
    lab.seine(&line).exits(1).says("invalid peer certificate");
    assert!(!lab.path("got").exists());
    lab.seine(&format!("{line} --ca siem.pem")).exits(0);
    let got = fs::read_to_string(lab.path("got")).unwrap();
    assert!(BTreeSet::from_iter(got.lines()) == alerts.lines().collect());
}

fn rsyslog(lab: &Lab, address: &str, driver: &str) -> Process {
    let (folder, (host, port)) = (lab.dir.path().display(), address.rsplit_once(':').unwrap());
    let settings = format!(
        r#"global(defaultNetstreamDriverCAFile="{folder}/siem.pem" defaultNetstreamDriverCertFile="{folder}/siem.pem"
                  defaultNetstreamDriverKeyFile="{folder}/siem.key")
           module(load="imtcp" {driver})
           input(type="imtcp" address="{host}" port="{port}")
           template(name="line" type="string" string="%msg%\n")
           if $app-name == "seine" then action(type="omfile" file="{folder}/got-{port}" template="line")"#
    );
    fs::write(lab.path("rsyslog.conf"), settings).unwrap();
    let mut command = Command::new("rsyslogd");
    command.args(["-n", "-iNONE", "-f"]).arg(lab.path("rsyslog.conf"));
    let server = Process::start(&mut command).unwrap();
    until("rsyslog listens", || TcpStream::connect(address).is_ok());
    server
}

/// rsyslog's threads can swap lines.
fn await_lines(lab: &Lab, address: &str, alerts: &str) {
    let file = lab.path(&format!("got-{}", address.rsplit_once(':').unwrap().1));
    let expected: BTreeSet<_> = alerts.lines().collect();
    until("rsyslog has written every alert", || {
        fs::read_to_string(&file).is_ok_and(|got| expected == got.lines().collect())
    });
}

#[test]
#[ignore = "needs rsyslog"]
fn rsyslog_gets_again_what_it_had_not_read_when_it_died() {
    let ((lab, alerts), address) = (lab_with_alerts(), free_address());
    let mut doomed = rsyslog(&lab, &address, "");
    doomed.signal(Signal::STOP).unwrap();
    // So few that the kernel takes them all, and no write fails.
    let from = alerts.lines().count() - 20;
    let _forwarder = lab.spawn(&format!("forward --to syslog://{address} --from {from}"));
    until("they wait in its socket", || {
        let sockets =
            Run::of(Command::new("ss").args(["-Htn", "state", "established", "src", &address]));
        sockets.stdout.lines().any(|line| !line.starts_with("0 "))
    });
    drop(doomed);
    let _successor = rsyslog(&lab, &address, "");
    await_lines(&lab, &address, &alerts.split_inclusive('\n').skip(from).collect::<String>());
}

#[test]
#[ignore = "needs rsyslog"]
fn rsyslog_gets_alerts_over_tls_only_if_it_is_trusted() {
    let ((lab, alerts), address) = (lab_with_alerts(), free_address());
    certify(&lab, address.rsplit_once(':').unwrap().0);
    let tls = r#"streamDriver.name="ossl" streamDriver.mode="1" streamDriver.authMode="anon""#;
    let _server = rsyslog(&lab, &address, tls);
    let strangers = ["syslog+tls", "https"].map(|scheme| {
        lab.spawn(&format!("forward --to {scheme}://{address} --once --state {scheme}"))
    });
    lab.seine(&format!("forward --to syslog+tls://{address} --once --ca siem.pem")).exits(0);
    await_lines(&lab, &address, &alerts);
    for stranger in strangers {
        finish(stranger).exits(1).says("invalid peer certificate");
    }
}

#[test]
#[ignore = "needs rsyslog and HAProxy"]
fn a_proxy_confirms_nothing_until_rsyslog_is_behind_it() {
    let ((lab, alerts), front, back) = (lab_with_alerts(), free_address(), free_address());
    let settings = format!(
        "listen syslog\n mode tcp\n timeout connect 5s\n timeout client 50s\n timeout server 50s\n \
         bind {front}\n server siem {back}\n"
    );
    fs::write(lab.path("haproxy.cfg"), settings).unwrap();
    let mut haproxy = Command::new("haproxy");
    haproxy.args(["-db", "-n", "100", "-f"]).arg(lab.path("haproxy.cfg"));
    let _proxy = Process::start(&mut haproxy).unwrap();
    until("HAProxy listens", || TcpStream::connect(&front).is_ok());
    // So few that the proxy reads them all.
    let from = alerts.lines().count() - 10;
    let forwarder = lab.spawn(&format!("forward --to syslog://{front} --from {from}"));
    until("the proxy has given up", || forwarder.stderr().contains("waiting for the receiver"));
    let _server = rsyslog(&lab, &back, "");
    await_lines(&lab, &back, &alerts.split_inclusive('\n').skip(from).collect::<String>());
}
