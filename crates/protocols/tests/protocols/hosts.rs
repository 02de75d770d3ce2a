//! The host of each HTTP request.

use seine_model::EventKind::{HttpRequest, LoginFailed};

use crate::harness::*;

fn request(host: &str, body: &str) -> String {
    let (agent, len) = ("x/1 ".repeat(40), body.len());
    format!(
        "POST /a HTTP/1.1\r\nUser-Agent: {agent}\r\n{host}\r\nX: {agent}\r\nContent-Length: {len}\r\n\r\n{body}"
    )
}

/// With the stream cut in two at each place, and thinned.
#[track_caller]
fn check_hosts(port: u16, stream: &str, expected: &[&str]) {
    let readers = readers_of(&[HttpRequest]);
    let mut player = Player { thins: true, reloads: true, is_proven: true, ..Player::plain() };
    player.tap = Tap::for_events(&[HttpRequest]);
    for (first, second) in (0..stream.len()).map(|at| stream.split_at(at)) {
        let found = player.play(&readers, port, &[up(first), up(second)]);
        assert_eq!(names(&found), expected, "cut after {first:?}");
    }
}

#[test]
fn a_host_is_read_in_each_spelling_wherever_segments_part_it() {
    let long = format!("{}example", "a.".repeat(123));
    for (line, host) in [
        ("Host: www.Evil.example", "www.evil.example"),
        ("hOST \t:\t a.example.:8080 ", "a.example"),
        ("Host:[2001:db8::1]:80", "[2001:db8::1]"),
        ("Host: 192.0.2.1", "192.0.2.1"),
        (&format!("Host: {long}:80"), &long),
    ] {
        for port in [80, 4444] {
            check_hosts(port, &request(line, ""), &[host]);
        }
    }
}

#[test]
fn each_header_of_each_request_counts_and_nothing_else() {
    let first = request("Host: a.example\nHost: b.example", &request("Host: body.example", ""));
    let others = ["X-Host: x.example", "Hostile: y.example", "Host:", "Host: c.example"];
    let stream = first + &others.map(|it| request(it, "")).concat();
    check_hosts(80, &stream, &["a.example", "b.example", "c.example"]);
    let response = down("HTTP/1.1 200 OK\r\nHost: a.example\r\n\r\n");
    assert_eq!(Player::plain().play(&readers_of(&[HttpRequest]), 80, &[response]), []);
}

#[test]
fn it_is_shipped_only_for_rules_that_read_it() {
    let request = request("Host: www.evil.example", "");
    let [without, with] = [LoginFailed, HttpRequest].map(|kind| {
        let kept = Tap::for_events(&[kind]).kept(segment(80, true, request.as_bytes()));
        kept.iter().map(|range| range.len()).sum::<usize>()
    });
    assert_eq!(with - without, "\nHost: www.evil.example\r\n".len());
}
