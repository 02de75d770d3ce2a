use crate::harness::*;

const REFUSED: &str = "HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n";
const GRANTED: &str = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n";

fn request(method: &str, user: &str, more: &str) -> Step {
    let credentials = base64(format!("{user}:hunter2hunter2"));
    up(format!(
        "{method} / HTTP/1.1\r\nHost: a\r\nAuthorization: Basic {credentials}\r\n{more}\r\n"
    ))
}

fn get(user: &str) -> Step {
    request("GET", user, "")
}

#[test]
fn only_credentials_for_whoever_refuses_are_judged() {
    let script = [
        up("GET / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\nAuthorization: NTLM TlRMTVNTUA==\r\n\r\n"),
        up("GET / HTTP/1.1\r\nProxy-Authorization: Basic YTpi\r\n\r\n"),
        up("get / HTTP/1.1\r\nAUTHORIZATION:\tbAsIc   YTpiOmM=  \r\n\r\n"),
        get(""),
        get("moved"),
        down(REFUSED.repeat(5)),
        down("HTTP/1.0 302 Found\r\nContent-Length: 0\r\n\r\n"),
    ];
    check(8080, &script, &["-a", "-", "login_redirected"]);
}

#[test]
fn the_password_is_not_held() {
    check_forgets(
        80,
        &[request("GET", "ab", "Accept: text/html\r\n")],
        &base64("ab:hunter2")[4..8],
    );
    check_forgets(80, &[request("GET", "ab", "Accept: text/html\r\n")], "hunt");
}

#[test]
fn a_request_is_read_as_the_most_lenient_server_reads_it() {
    let pad = " ".repeat(3000);
    let credentials = "Authorization: Basic YTpi";
    for request in [
        format!("GET  / HTTP/1.1\r\n{credentials}\r\n\r\n"),
        format!("GET\t/\tHTTP/1.1\n{credentials}\n\n"),
        format!("\r\r\n\nGET{pad}/ HTTP/1.1\r\n{credentials}\r\r\n\r\n"),
        format!("{} / HTTP/1.1\r\n{credentials}\r\n\r\n", "G".repeat(3000)),
        "GET / HTTP/1.1\r\n\rAuthor\rization: Ba\rsicYTpi\r\n\r\r\n".into(),
        format!("f.r!b index.html HTTP/1.0\r\n{credentials}\r\n\r\n"),
        format!("GET / HTTP/1.1\r\nAuthorization{pad}:{pad}Basic\t{pad}YTpi{pad}\r\n\r\n"),
        "GET / HTTP/1.1\r\nAuthorization:\r\n Basic\r\n\tYTpi\r\nHost: a\r\n\r\n".into(),
        format!("GET / HTTP/1.1\r\nAuthorization: Bearer x\r\n{credentials}\r\n\r\n"),
        format!(
            "PUT / HTTP/1.1\r\nContent-Length:{pad}+{}2\r\n{credentials}\r\n\r\n\n\n",
            "0".repeat(3000)
        ),
        format!(
            "PUT / HTTP/1.1\r\nTransfer-Encoding:{pad}chunked\r\n{credentials}\r\n\r\n{}2\r\n\n\n\r\n0\r\n\r\n",
            "0".repeat(3000)
        ),
    ] {
        for port in [80, 8081] {
            check(port, &[up(&request), up(&request), down(REFUSED.repeat(2))], &["-a", "-a"]);
        }
    }
}

#[test]
fn credentials_that_cannot_be_read_still_count() {
    let script = [
        authorized("Authorization:\x0cBasic YTpi"),
        authorized("Authorization: Basic YTpi\x01Yg=="),
        down(REFUSED.repeat(2)),
    ];
    check(80, &script, &["-", "-a"]);
}

#[test]
fn a_request_of_any_form_keeps_its_place_in_the_order() {
    let script = [get("a"), up("?\r\n\r\n"), get("b"), down([REFUSED, GRANTED, REFUSED].concat())];
    check(80, &script, &["-a", "-b"]);
}

#[test]
fn a_server_that_ignores_a_length_is_followed_again() {
    let script = [
        request("GET", "a", "Content-Length: 999999999\r\n"),
        down(REFUSED),
        get("swallowed"),
        down(REFUSED),
        get("b"),
        down(REFUSED),
    ];
    check(80, &script, &["-a", "-b"]);
}

#[test]
fn nothing_after_an_upgrade_is_http() {
    let script =
        [get("a"), down("HTTP/1.1 101 Switching\r\n\r\n"), get("b"), gap_down(5), down(REFUSED)];
    check(80, &script, &[]);
}

fn authorized(header: &str) -> Step {
    up(format!("GET / HTTP/1.1\r\n{header}\r\n\r\n"))
}

#[test]
fn a_digest_fails_unless_only_its_nonce_was_stale() {
    let digest = |user: &str, response: &str| {
        authorized(&format!(
            r#"Authorization: Digest realm="username=x", username="{user}", response="{response}""#
        ))
    };
    let challenge = |stale: &str| {
        let nonce = "n".repeat(200);
        down(format!(
            "HTTP/1.1 401 No\r\nWWW-Authenticate: Digest nonce=\"{nonce}\", stale={stale}, opaque=\"{nonce}\"\r\nContent-Length: 0\r\n\r\n"
        ))
    };
    let script = [
        digest("announced", ""),
        challenge("false"),
        digest("a", "4e47"),
        challenge("FALSE"),
        digest("late", "4e47"),
        challenge("TRUE"),
        digest("late", "4e47"),
        challenge("\"true\""),
        digest("b", "4e47"),
        down(GRANTED),
    ];
    check(80, &script, &["-a", "+b"]);
    check_every_cut(80, &script, script.len(), &["-a", "+b"]);
    check_long_user(&[digest(&"u".repeat(5000), "4e47"), down(REFUSED)], &"u".repeat(256));
}

#[test]
fn only_the_last_leg_of_ntlm_is_judged() {
    let mut authenticate = [&b"NTLMSSP\0\x03\0\0\0"[..], &[0; 52], b"a\0n\0n\0"].concat();
    (authenticate[36], authenticate[40], authenticate[60]) = (6, 64, 1);
    let wrapped = [&b"\xa1\x82\x01\x00"[..], &authenticate].concat();
    let leg = |scheme, message: &[u8]| {
        authorized(&format!("Authorization: {scheme} {}", base64(message)))
    };
    let script = [
        leg("NTLM", b"NTLMSSP\0\x01\0\0\0"),
        leg("NTLM", &authenticate),
        leg("Negotiate", &wrapped),
        down([REFUSED, REFUSED, GRANTED].concat()),
    ];
    check(80, &script, &["-ann", "+ann"]);
}

#[test]
fn a_proxy_refuses_with_407() {
    let connect = || up("CONNECT a:443 HTTP/1.1\r\nProxy-Authorization: Basic YTpi\r\n\r\n");
    let refusal = || down(REFUSED.replace("401", "407"));
    check(
        3128,
        &[connect(), refusal(), connect(), down("HTTP/1.1 200 Connected\r\n\r\n")],
        &["-a", "+a"],
    );
    check(3128, &[get("a"), refusal()], &[]);
}

#[test]
fn some_responses_have_no_body() {
    let script = [
        request("HEAD", "a", ""),
        get("b"),
        get("c"),
        get("d"),
        down("HTTP/1.1 401 No\r\nContent-Length: 500\r\n\r\nHTTP/1.1 100 Continue\r\n\r\n"),
        down("HTTP/1.1 204 Empty\r\nContent-Length: 9\r\n\r\n"),
        down("HTTP/1.1 304 Same\r\nTransfer-Encoding: chunked\r\n\r\n"),
        down("HTTP/1.1 401\r\nContent-Length: 500\r\n\r"),
        down("\n"),
    ];
    check(80, &script, &["-a", "+b", "+c", "-d"]);
    assert_eq!(Player::plain().play(&readers(&[]), 80, &script)[3].0, 8);
}

#[test]
fn a_tunnel_has_no_body_either() {
    let credentials = format!("Authorization: Basic {}\r\n\r\n", base64("a:b"));
    let connect = format!("CONNECT example.org:80 HTTP/1.1\r\n{credentials}");
    let script = [
        up(format!("PUT / HTTP/1.1\r\nContent-Length: 200\r\n\r\n{}{connect}", ".".repeat(200))),
        get("b"),
        down(format!("{GRANTED}HTTP/1.1 200 Connected\r\n\r\n{REFUSED}")),
    ];
    check(80, &script, &["+a", "-b"]);
}

#[test]
fn a_body_without_a_length_runs_to_the_end() {
    check(80, &[get("a"), get("b"), down("HTTP/1.0 200 OK\r\n\r\n"), down(REFUSED)], &["+a"]);
}

#[test]
fn long_users_are_cut() {
    let long = "u".repeat(3000);
    check_long_user(&[get(&long), down(REFUSED)], &long[..256]);
}

#[test]
fn a_gap_inside_a_body_or_chunk_is_skipped() {
    let script = [
        request("POST", "a", "Content-Length: 100\r\n"),
        gap_up(100),
        get("b"),
        get("c"),
        down("HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nab"),
        gap_down(8),
        down("HTTP/1.1 401 No\r\nTransfer-Encoding: chunked\r\n\r\n10\r\n"),
        gap_down(15),
        down("x\r\n0\r\n\r\n"),
        down(GRANTED),
    ];
    check(80, &script, &["+a", "-b", "+c"]);
}

#[test]
fn any_other_gap_drops_requests_and_reading_resumes() {
    let script = [
        get("a"),
        get("dropped"),
        down("HTTP/1.1 200 OK\r\nContent-Length: 10\r\n\r\nab"),
        gap_down(9),
        down(REFUSED),
        get("b"),
        down("HTTP/1.1 401 No\r\n\r\nuntil the end"),
        gap_down(1),
        get("c"),
        down(format!("{} HTTP/1.1 200 not a line's start\r\n\r\n{REFUSED}", "text ".repeat(40))),
        get("dropped"),
        gap_up(1),
        up("ET / HTTP/1.1\r\nAuthorization: Basic YTpi\r\n\r\n"),
        get("d"),
    ];
    let with = |response| [&script[..], &[down(response), Step::Close]].concat();
    check(80, &with(REFUSED), &["+a", "-b", "-c", "-d"]);
    // This may be the answer to either of the two requests before.
    check(80, &with(GRANTED), &["+a", "-b", "-c", "+?d"]);
    // Once those have had theirs, the next is its own.
    let answered_first = [
        &script[..script.len() - 1],
        &[down(REFUSED.repeat(2)), get("d"), down(GRANTED), Step::Close],
    ];
    check(80, &answered_first.concat(), &["+a", "-b", "-c", "+?d", "+d"]);
}

#[test]
fn a_stream_is_picked_up_at_its_next_message() {
    let script =
        [up("the host\r\nAccept: */*\r\n\r\n"), down("</html>\r\n"), get("a"), down(REFUSED)];
    let readers = readers(&[]);
    let mut conversation = readers.open(80);
    [true, false].into_iter().for_each(|from_client| conversation.miss_start(from_client, false));
    assert_eq!(names(&Player::plain().resume(&readers, &mut conversation, 80, &script)), ["-a"]);
}

#[test]
fn thinning_survives_every_cut() {
    let text = "~".repeat(100);
    let decoy = format!("\r\n0\r\n\r\n{GRANTED}{text}");
    let decoy = format!("{decoy:~<171}"); // 0xab bytes
    let body = format!("{:x};{text}\r\n{decoy}\r\n0\r\n\r\n", decoy.len());
    let script = [
        gap_up(1),
        gap_down(1),
        up(format!("~\n{text}\nGET /{text}\r\nAuthorization: Basic YTpi\r\nX: {text}\r\n\r\n")),
        get("b"),
        down(format!(
            "~\n{text}\nHTTP/1.1 401 {text}\r\nTransfer-Encoding: chunked\r\n\r\n{body}{REFUSED}{text}"
        )),
    ];
    check_every_cut(80, &script, script.len(), &["-a", "-b"]);
}

#[test]
fn little_of_a_body_is_shipped() {
    let mut rng = fastrand::Rng::with_seed(1);
    let random: Vec<u8> = (0..1_448_000).map(|_| rng.u8(..)).collect();
    let html = "<li><a href=\"/a/b\">A bad cafe, and 12 more</a></li>\n  <p>Then text.</p>\n";
    let mut tap = Tap::new();
    let text = [html.repeat(1000).into(), vec![b'A'; 14_480]];
    for (body, share) in
        [random, vec![0; 14_480]].map(|it| (it, 60)).into_iter().chain(text.map(|it| (it, 18)))
    {
        let mut kept_bytes = 0;
        for payload in body.chunks(1448) {
            let ranges = tap.kept(segment(80, false, payload));
            kept_bytes += ranges.iter().map(|range| range.len()).sum::<usize>();
        }
        assert!(kept_bytes * share < body.len(), "{kept_bytes} of {}", body.len());
    }
}
