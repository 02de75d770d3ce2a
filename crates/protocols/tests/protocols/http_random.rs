//! Random well-formed HTTP, whose logins are known from how it was made.

use fastrand::Rng;

use crate::harness::*;

const DECOYS: &[&str] = &[
    "HTTP/1.1 401 No\r\nContent-Length: 0\r\n\r\n",
    "GET / HTTP/1.1\r\nAuthorization: Basic ZmFrZTp4\r\n\r\n",
    "\r\n0\r\n\r\n",
    "Content-Length: 7\r\n",
    "Transfer-Encoding: chunked\r\n",
    "<p>Plain text, of the kind that most pages hold.</p>\n",
    "HTT",
    "cafe",
];

const OTHER_HEADERS: &[&str] = &[
    "Date: Mon, 04 Jan 2027 12:00:00 GMT",
    "X-Content-Length: 3",
    "Content-Length-Hint: 3",
    "X-Note: HTTP/1.1 200 OK, chunked",
    "X-Authorization: Basic ZmFrZTp4",
    "Accept: */*",
    "ab:cd",
];

struct Writer {
    rng: Rng,
    bytes: Vec<u8>,
}

impl Writer {
    fn pick<'a>(&mut self, options: &[&'a str]) -> &'a str {
        options[self.rng.usize(..options.len())]
    }

    fn line(&mut self, text: &str) {
        self.bytes.extend(text.as_bytes());
        self.bytes.extend(if self.rng.u8(..16) == 0 { "\n" } else { "\r\n" }.as_bytes());
    }

    /// Usually short, and sometimes longer than a segment.
    fn padding(&mut self) -> String {
        let max = if self.rng.u8(..8) == 0 { 3000 } else { 20 };
        self.pick(&["a", "x", "0"]).repeat(self.rng.usize(1..max))
    }

    fn content(&mut self) -> Vec<u8> {
        let mut content = Vec::new();
        for _ in 0..self.rng.usize(1..8) {
            match self.rng.u8(..3) {
                0 => content.extend((0..self.rng.usize(1..600)).map(|_| self.rng.u8(..))),
                1 => content.extend(self.padding().as_bytes()),
                _ => content.extend(self.pick(DECOYS).as_bytes()),
            }
        }
        content
    }

    fn message(&mut self, start: &str, mut headers: Vec<String>, framed: bool, has_body: bool) {
        let (content, chunked) = (self.content(), self.rng.bool());
        let (before, after) = (self.pick(&[" ", "", " \t "]), self.pick(&["", "", " "]));
        if framed && chunked {
            let codings = self.pick(&["chunked", "gzip, Chunked"]);
            headers.push(format!("Transfer-Encoding:{before}{codings}{after}"));
        } else if framed {
            let name = self.pick(&["Content-Length", "content-length", "CONTENT-LENGTH"]);
            headers.push(format!("{name}:{before}{}{after}", content.len()));
        }
        for _ in 0..self.rng.u8(..5) {
            headers.push(self.pick(OTHER_HEADERS).into());
        }
        headers.push(format!("Cookie: {}", self.padding()));
        self.rng.shuffle(&mut headers);
        self.line(start);
        headers.iter().for_each(|header| self.line(header));
        self.line("");
        match (framed && has_body, chunked) {
            (true, true) => self.chunks(&content),
            (true, false) => self.bytes.extend(content),
            _ => {}
        }
    }

    fn chunks(&mut self, mut content: &[u8]) {
        loop {
            let chunk = content.split_off(..self.rng.usize(1..900).min(content.len())).unwrap();
            let extension = match self.rng.u8(..4) {
                0 => format!("{};note={}", self.pick(&["", " "]), self.padding()),
                _ => String::new(),
            };
            let zeros = self.pick(&["", "", "000"]);
            self.line(&format!("{zeros}{:X}{extension}", chunk.len()));
            if chunk.is_empty() {
                break;
            }
            self.bytes.extend(chunk);
            self.line("");
        }
        for _ in 0..self.rng.u8(..3) {
            let trailer = self.pick(OTHER_HEADERS);
            self.line(trailer);
        }
        self.line("");
    }
}

/// Pipelined requests, their responses, and the logins among them.
pub fn connection(seed: u64) -> (Vec<Step>, Vec<String>) {
    let mut rng = Rng::with_seed(seed);
    let [mut client, mut server] = [(); 2].map(|()| Writer { rng: rng.fork(), bytes: Vec::new() });
    let mut logins = Vec::new();
    for index in 0..rng.u8(1..10) {
        let method = client.pick(&["GET", "HEAD", "POST", "PROPFIND", "M-SEARCH"]);
        let target = client.pick(&["/", "/", "http://a/", "*"]);
        let start = format!("{method} {target}{} HTTP/1.1", client.padding());
        let mut user = format!("{index}{}", client.padding());
        let credentials = base64(format!("{user}:{}", client.padding()));
        let scheme = client.pick(&["Basic", "basic ", "Basic", "Bearer"]);
        client.message(
            &start,
            vec![format!("Authorization: {scheme} {credentials}")],
            rng.bool(),
            true,
        );
        if rng.u8(..8) == 0 {
            client.line("");
        }

        if rng.u8(..8) == 0 {
            server.message("HTTP/1.1 100 Continue", Vec::new(), false, false);
        }
        let status = server.pick(&["200", "204", "206", "304", "401", "401", "404"]);
        let start = format!("HTTP/1.1 {status} {}", server.padding());
        let has_body = method != "HEAD" && !["204", "304"].contains(&status);
        server.message(&start, Vec::new(), has_body || rng.bool(), has_body);
        if scheme != "Bearer" && status != "404" {
            user.truncate(256);
            logins.push(format!("{}{user}", if status == "401" { '-' } else { '+' }));
        }
    }
    (vec![up(client.bytes), down(server.bytes)], logins)
}

#[test]
fn every_login_is_found_however_it_is_split_thinned_and_saved() {
    let readers = readers(&[]);
    for seed in 0..3000 {
        let (script, logins) = connection(seed);
        let mut player = Player { is_proven: true, ..Player::varied(seed) };
        player.reloads &= seed % 7 == 0;
        let found = player.play(&readers, 80, &script);
        assert!(are_same_logins(&found, &logins), "seed {seed}: {found:?}, not {logins:?}");
        let may_cut = player.thins && player.max_segment > Some(128);
        assert!(may_cut || names(&found) == logins, "seed {seed}");
    }
}

/// A retransmission that is cut differently fills in for part of a stream.
#[test]
fn bytes_from_different_thinnings_can_be_mixed() {
    let readers = readers(&[]);
    for seed in 0..3000 {
        let (mut script, logins) = connection(seed);
        let mut rng = Rng::with_seed(seed);
        for step in &mut script {
            let Step::Data { from_client, bytes } = step else { continue };
            let [first, second] = [rng.usize(81..300), rng.usize(81..1500)].map(|size| {
                let mut tap = Tap::new();
                let thin = |piece| tap.thin(segment(80, *from_client, piece));
                bytes.chunks(size).flat_map(thin).collect::<Vec<u8>>()
            });
            *bytes = first
                .into_iter()
                .zip(second)
                .map(|(a, b)| if rng.bool() { a } else { b })
                .collect();
        }
        let found = Player { is_proven: true, ..Player::plain() }.play(&readers, 80, &script);
        assert!(are_same_logins(&found, &logins), "seed {seed}: {found:?}, not {logins:?}");
    }
}

/// Pieces of HTTP, whole and broken, and what could be mistaken for them.
const PIECES: &str = "\r\n|\r\n|\r\n|\n|\r|\r\n\r\n| |\t|   |:|;|+|0|000|1|2|a|1f|i|x|/|\"|\x01|HT|Author\rization:|Content-\rLength: 1|HEAD|HEAD /|\
    CONNECT |GET|GET /|get  h|PUT *|Authorization|Authorization: Basic YTpi|Proxy-Authorization: Basic Yjpj|\
    Basic |YzpkZQ==|Digest username=d,response=1|Content-Length|Content-Length: |content-length: 3|\
    Transfer-Encoding:|Transfer-Encoding: chunked\r\n|HTTP/1.1 401|HTTP/1.1 200|HTTP/1.1 407|stale=|true|stale=true";

const WHOLE: [&str; 2] = [
    "HTTP/1.1 401 No\r\nContent-Length: 2\r\n\r\n..",
    "GET / HTTP/1.1\r\nAuthorization: Basic ZTpm\r\nContent-Length: 2\r\n\r\n..",
];

#[test]
fn thinning_changes_nothing_in_any_jumble_of_http() {
    let (readers, pieces) = (readers(&[]), Vec::from_iter(PIECES.split('|')));
    let cases = std::env::var("SEINE_CASES").map_or(20_000, |cases| cases.parse().unwrap());
    let mut found = 0;
    for seed in 0..cases {
        let rng = &mut Rng::with_seed(seed);
        let (jumbled, mut script) = (rng.bool(), Vec::new());
        for from_client in [true, false].repeat(4) {
            let mut bytes = Vec::new();
            for _ in 0..rng.u8(2..30) {
                match rng.u8(..12) {
                    // The other side stays whole, so that any slip in this one shows.
                    _ if from_client != jumbled => {
                        bytes.extend(WHOLE[usize::from(from_client)].bytes())
                    }
                    0 => bytes.extend(WHOLE[usize::from(from_client)].bytes()),
                    1 => bytes.extend(vec![*rng.choice(b"~\x02 0a\r").unwrap(); rng.usize(..100)]),
                    2 => bytes.extend(vec![b'~'; 90]),
                    _ => bytes.extend(rng.choice(&pieces).unwrap().bytes()),
                }
            }
            let mut rest = &bytes[..];
            while let Some(segment) =
                rest.split_off(..rng.usize(81..200).min(rest.len())).filter(|it| !it.is_empty())
            {
                script.push(Step::Data { from_client, bytes: segment.to_vec() });
                script.extend((rng.u8(..60) == 0).then_some(Step::Gap { from_client, len: 1 }));
            }
        }
        let [whole, thinned] = [false, true]
            .map(|thins| Player { thins, ..Player::plain() }.play(&readers, 80, &script));
        assert!(whole == thinned, "seed {seed}: {whole:?} {thinned:?}");
        found += whole.len() as u64;
    }
    assert!(found > cases, "{found}");
}
