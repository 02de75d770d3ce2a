//! Plays a scripted connection to the readers, in every way that must give the same findings.

use std::ops::Range;

use base64::prelude::{BASE64_STANDARD, Engine};
use fastrand::Rng;
use seine_model::EventKind::*;
use seine_model::{Direction, Needs, Packet, Pattern, proto};
use seine_protocols::{Context, Conversation, FILLER, Finding, Readers, Thinner};

const CLIENT_PORT: u16 = 50_000;

#[derive(Clone, Debug)]
pub enum Step {
    Data { from_client: bool, bytes: Vec<u8> },
    Gap { from_client: bool, len: u32 },
    Close,
    Wait { milliseconds: u64 },
}

pub fn up(bytes: impl AsRef<[u8]>) -> Step {
    Step::Data { from_client: true, bytes: bytes.as_ref().to_vec() }
}

pub fn down(bytes: impl AsRef<[u8]>) -> Step {
    Step::Data { from_client: false, bytes: bytes.as_ref().to_vec() }
}

pub fn gap_up(len: u32) -> Step {
    Step::Gap { from_client: true, len }
}

pub fn gap_down(len: u32) -> Step {
    Step::Gap { from_client: false, len }
}

pub fn base64(text: impl AsRef<[u8]>) -> String {
    BASE64_STANDARD.encode(text)
}

pub fn readers(patterns: &[Pattern]) -> Readers {
    Readers::new(&needs(patterns)).unwrap()
}

/// Those that only say which users exist.
pub fn user_readers() -> Readers {
    readers_of(&[UserAccepted, UserRefused])
}

pub fn readers_of(events: &[seine_model::EventKind]) -> Readers {
    Readers::new(&Needs { events: events.iter().copied().collect(), ..Needs::default() }).unwrap()
}

pub fn needs(patterns: &[Pattern]) -> Needs {
    // Ordinary logins and datagrams raise these too, so they have tests of their own.
    let is_wanted = |kind: &_| {
        ![
            UserAccepted,
            UserRefused,
            LoginPutOff,
            ChallengeMet,
            UdpMessage,
            HttpRequest,
            DnsResolved,
            MailBegun,
        ]
        .contains(kind)
    };
    let events = seine_model::EventKind::ALL.iter().copied().filter(is_wanted).collect();
    Needs { events, patterns: patterns.to_vec(), ..Needs::default() }
}

pub fn segment(server_port: u16, from_client: bool, payload: &[u8]) -> Packet<'_> {
    let (src_port, dst_port) =
        if from_client { (CLIENT_PORT, server_port) } else { (server_port, CLIENT_PORT) };
    let len = payload.len() as u32;
    Packet { proto: proto::TCP, src_port, dst_port, len, payload, ..Packet::default() }
}

/// `-user` and `+user` for logins, and words for the rest.
pub fn describe(finding: Finding) -> String {
    let text = |name| finding.data.field(name).unwrap().text().escape_ascii();
    let number = |name| finding.data.field(name).unwrap().number();
    match finding.data.kind() {
        UserRefused if number("doubtful") == 1 => format!("??{}", text("user")),
        UserRefused => format!("?{}", text("user")),
        UserAccepted if number("doubtful") == 1 => format!("=?{}", text("user")),
        LoginPutOff => format!("~{}", text("user")),
        ChallengeMet if number("withdrawn") == 1 => format!("!^{}", text("user")),
        ChallengeMet => format!("^{}", text("user")),
        UserAccepted => format!("={}", text("user")),
        LoginFailed | SnmpRefused => format!("-{}", text("user")),
        LoginSucceeded => format!("+{}", text("user")),
        LoginUnpaired => format!("+?{}", text("user")),
        Nxdomain => format!("no {} [{}]", text("name"), text("domain")),
        DnsQuery => format!("ask {} [{}] {}", text("name"), text("domain"), number("query_type")),
        TlsHello => format!("hello {}", text("name")),
        QuicHello | HttpRequest => text("name").to_string(),
        StreamMatch => {
            format!("{} {}", number("pattern"), if finding.from_client { "up" } else { "down" })
        }
        kind => kind.name().into(),
    }
}

pub fn saved(conversation: &Conversation) -> Vec<u8> {
    postcard::to_stdvec(conversation).unwrap()
}

/// One way to play a script.
pub struct Player {
    /// Segments are 1 to this many bytes long. With `None`, each step is one segment.
    pub max_segment: Option<usize>,
    pub thins: bool,
    pub reloads: bool,
    /// Whether the client may be accused of an anomaly.
    pub is_proven: bool,
    pub rng: Rng,
    pub tap: Tap,
}

impl Player {
    pub fn plain() -> Self {
        Self {
            max_segment: None,
            thins: false,
            reloads: false,
            is_proven: false,
            rng: Rng::with_seed(0),
            tap: Tap::new(),
        }
    }

    pub fn varied(seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let max_segment = [None, Some(1), Some(7), Some(200), Some(1500)][seed as usize % 5];
        Self { max_segment, thins: rng.u8(..4) > 0, reloads: rng.bool(), rng, ..Self::plain() }
    }

    /// Gives each finding with the index of the step that completed it.
    pub fn play(&mut self, readers: &Readers, port: u16, script: &[Step]) -> Vec<(usize, String)> {
        let mut conversation = readers.open(port);
        self.resume(readers, &mut conversation, port, script)
    }

    pub fn resume(
        &mut self,
        readers: &Readers,
        conversation: &mut Conversation,
        port: u16,
        script: &[Step],
    ) -> Vec<(usize, String)> {
        if readers.has_patterns(port) {
            self.tap.patterns = vec![Pattern {
                proto: proto::TCP,
                regex: "x".into(),
                server_ports: vec![port],
                direction: Direction::Either,
            }];
        }
        let (mut found, mut context) =
            (Vec::new(), Context { is_proven: self.is_proven, ..Context::default() });
        for (index, step) in script.iter().enumerate() {
            let emit = &mut |finding: Finding| found.push((index, describe(finding)));
            match *step {
                Step::Wait { milliseconds } => context.now += milliseconds * 1_000_000,
                Step::Close => {
                    conversation.end(readers, context, emit);
                    conversation.settle(readers, true, emit);
                }
                Step::Gap { from_client, len } => conversation.gap(from_client, len),
                Step::Data { from_client, ref bytes } => {
                    let mut rest = &bytes[..];
                    while !rest.is_empty() {
                        let len =
                            self.max_segment.map_or(usize::MAX, |max| self.rng.usize(1..=max));
                        let piece = rest.split_off(..len.min(rest.len())).unwrap();
                        let bytes = self.as_shipped(segment(port, from_client, piece));
                        conversation.data(readers, from_client, &bytes, context, emit);
                        if self.reloads {
                            *conversation = postcard::from_bytes(&saved(conversation)).unwrap();
                        }
                    }
                }
            }
        }
        found
    }

    fn as_shipped(&mut self, packet: Packet) -> Vec<u8> {
        let mut bytes = if self.thins { self.tap.thin(packet) } else { packet.payload.to_vec() };
        // Another reader may have had more shipped. That must change nothing either.
        let rng = &mut Rng::with_seed(bytes.len() as u64);
        let start = rng.usize(..bytes.len()) * rng.usize(..2);
        let more = start..bytes.len().min(start + rng.usize(..10).pow(2));
        bytes[more.clone()].copy_from_slice(&packet.payload[more]);
        bytes
    }
}

pub struct Tap {
    readers: Option<Readers>,
    pub patterns: Vec<Pattern>,
}

impl Tap {
    pub fn new() -> Self {
        Self { readers: None, patterns: Vec::new() }
    }

    pub fn for_events(events: &[seine_model::EventKind]) -> Self {
        Self { readers: Some(readers_of(events)), patterns: Vec::new() }
    }

    /// The next packet's payload as a worker gets it.
    pub fn thin(&mut self, packet: Packet) -> Vec<u8> {
        let mut shipped = vec![FILLER; packet.payload.len()];
        for range in self.kept(packet) {
            let range = range.start as usize..range.end as usize;
            shipped[range.clone()].copy_from_slice(&packet.payload[range]);
        }
        shipped
    }

    /// The ranges of the next packet's payload that are shipped.
    pub fn kept(&mut self, packet: Packet) -> Vec<Range<u32>> {
        let readers =
            self.readers.get_or_insert_with(|| Readers::for_thinning(&needs(&self.patterns)));
        let thinner = &mut Thinner::default();
        let kept = thinner.ship(readers, &packet).map_or(&[][..], |shipment| shipment.ranges);
        assert!(
            kept.iter()
                .all(|range| !range.is_empty() && range.end as usize <= packet.payload.len())
        );
        assert!(kept.windows(2).all(|pair| pair[0].end < pair[1].start));
        kept.to_vec()
    }
}

pub fn names(found: &[(usize, String)]) -> Vec<&str> {
    found.iter().map(|(_, name)| name.as_str()).collect()
}

/// Whether each login is the expected one. Where a segment starts within a long header, thinning may cut a user
/// short, but then there is an anomaly.
pub fn are_same_logins(found: &[(usize, String)], expected: &[String]) -> bool {
    let (anomalies, logins): (Vec<_>, Vec<_>) =
        names(found).into_iter().partition(|&it| it == "stream_anomaly");
    let pairs = || logins.iter().zip(expected);
    logins.len() == expected.len()
        && pairs().all(|(found, expected)| expected.starts_with(found))
        && (logins == expected || !anomalies.is_empty())
}

/// Checks a refusal of a user that is longer than several segments.
#[track_caller]
pub fn check_long_user(script: &[Step], user: &str) {
    let (readers, expected) = (readers(&[]), [format!("-{user}")]);
    for mut player in (0..40).map(Player::varied) {
        player.is_proven = true;
        let found = player.play(&readers, 80, script);
        assert!(are_same_logins(&found, &expected), "{found:?}");
        assert!(player.thins && player.max_segment > Some(256) || names(&found) == expected);
    }
}

#[track_caller]
pub fn check_with(readers: &Readers, port: u16, script: &[Step], expected: &[&str]) {
    let plain = Player::plain().play(readers, port, script);
    assert_eq!(names(&plain), expected);
    for seed in 0..40 {
        assert_eq!(Player::varied(seed).play(readers, port, script), plain, "seed {seed}");
    }
}

#[track_caller]
pub fn check(port: u16, script: &[Step], expected: &[&str]) {
    check_with(&readers(&[]), port, script, expected);
}

/// Checks that no state on the way through `script` holds `secret`.
#[track_caller]
pub fn check_forgets(port: u16, script: &[Step], secret: &str) {
    let readers = readers(&[]);
    let mut conversation = readers.open(port);
    for step in script {
        let Step::Data { from_client, bytes } = step else { continue };
        for byte in bytes.chunks(1) {
            conversation.data(&readers, *from_client, byte, Context::default(), &mut |_| {});
            let state = saved(&conversation);
            assert!(memchr::memmem::find(&state, secret.as_bytes()).is_none(), "at {step:?}");
        }
    }
}

/// Checks the findings with each of the first `steps` cut in two at each place, and thinned.
#[track_caller]
pub fn check_every_cut(port: u16, script: &[Step], steps: usize, expected: &[&str]) {
    let readers = readers(&[]);
    for (index, step) in script.iter().enumerate().take(steps) {
        let Step::Data { from_client, ref bytes } = *step else { continue };
        for at in 0..bytes.len() {
            let halves = [&bytes[..at], &bytes[at..]];
            let halves = halves.map(|half| Step::Data { from_client, bytes: half.to_vec() });
            let cut = [&script[..index], &halves, &script[index + 1..]].concat();
            let found = Player { thins: true, ..Player::plain() }.play(&readers, port, &cut);
            assert_eq!(names(&found), expected, "step {index} cut at {at}");
        }
    }
}
