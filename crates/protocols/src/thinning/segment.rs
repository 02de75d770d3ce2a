//! What is read of a TCP segment with data, unless a pattern has one of its ports.
//!
//! | By the first row that fits | It gives |
//! |---|---|
//! | [Ciphertext on a port of TLS](is_bulk), but for an upload that [`shows_login`] | Nothing, not even its numbers |
//! | It may [go on with a hello](may_go_on_with_hello), and rules read names | Everything |
//! | Its port's protocol, or one that knows its start, needs every byte | Everything |
//! | It is short, and no ciphertext | Everything |
//! | One of its later lines is [part of a login](has_login_line), or it [starts a reply](starts_reply) | Everything |
//! | Any other | Its [edges], what those protocols keep, and what any keeps of every segment |
//!
//! A new pick is one of the three functions of a protocol's [`Tcp`](crate::protocol::Tcp), with its marks.

use std::ops::Range;
use std::sync::LazyLock;

use seine_model::Packet;

use super::ports::Ports;
use super::{FILLER, Kept, Scan, Scanner, edges, is_control};
use crate::lines::LaterLines;
use crate::probe::PROBE_BYTES;
use crate::registry::Sides;
use crate::signature::{OF_STREAMS, Prefilter};
use crate::windows::has_window;
use crate::{Service, http, ssh, tls};

/// The last of the four kinds of TLS's records.
const DATA_RECORD: u8 = 23;
const RECORD_HEADER_BYTES: usize = 5;
/// A download fills its segments, and no path makes them shorter.
const FULL_BYTES: u32 = 1200;
/// Nearly every message of a login is as short as this.
const SHORT_BYTES: usize = 256;
/// Up to this length a binary one cannot be told from noise.
const TINY_BYTES: usize = 128;
/// This many bytes in a row with no high bit are not ciphertext, but for one place in 65,536.
const PLAIN_BYTES: usize = 16;

/// Says yes for nearly all [bulk](is_bulk) of a download, with no branch, by its first four bytes.
#[inline(always)]
pub(super) fn is_surely_bulk(probes: &Prefilter, ports: Ports, start: [u8; 4], len: u32) -> bool {
    let is_noise = (len >= FULL_BYTES) & (probes.marks(start) == 0);
    let is_data = is_record(start) & (start[0] == DATA_RECORD) & !is_measured(ports, len);
    ports.is_download() & (is_noise | is_data)
}

/// Whether a record on a port of TLS keeps its numbers, by which a session is judged. Each turn of one end does,
/// and acknowledges the other's.
#[inline(always)]
fn is_measured(ports: Ports, len: u32) -> bool {
    len < if ports.is_download() { SHORT_BYTES as u32 } else { FULL_BYTES }
}

/// Whether the record that it starts with ends in a later segment, so that it ends no turn.
#[inline]
fn record_goes_on(payload: &[u8], len: u32) -> bool {
    let [_, _, _, high, low, ..] = *payload else { return true };
    RECORD_HEADER_BYTES as u32 + u32::from(u16::from_be_bytes([high, low])) > len
}

/// Whether it is ciphertext on a port of TLS. That is not shipped, unless it is an upload and [`shows_login`].
#[inline]
pub(super) fn is_bulk(ports: Ports, segment: &Packet, wants_names: bool) -> bool {
    let Packet { payload, len, is_thinned, .. } = *segment;
    if !ports.is_only_tls() {
        false
    } else if payload.is_empty() {
        len > 0
    } else if payload.first_chunk().is_some_and(|&start| is_record(start)) {
        // The server's hello shows where the client's ended.
        tls::starts_hello(payload)
            .unwrap_or(!is_measured(ports, len) || record_goes_on(payload, len))
            && !(wants_names && may_hold_name(ports, segment))
    } else if is_thinned || !ports.is_download() {
        false
    } else {
        let is_known = || !OF_STREAMS.signature(payload).known.is_empty();
        let is_plain = || is_text(payload) || payload.starts_with(&[0, 0]) || is_known();
        match len {
            FULL_BYTES.. => OF_STREAMS.candidates(payload).is_empty() || !is_plain(),
            _ if len as usize <= TINY_BYTES => false,
            _ => !(len.is_multiple_of(ssh::SIZE_STEP) || is_plain() || has_small_number(payload)),
        }
    }
}

#[inline]
fn may_hold_name(ports: Ports, record: &Packet) -> bool {
    match ports.is_download() {
        true => tls::may_start_hello(record.payload),
        false => record.is_thinned || tls::may_hold_name(record.payload),
    }
}

/// Whether it starts a record on a port of TLS, of which only a dialogue can have any use. It may have been thinned.
#[inline]
pub(super) fn is_mere_record(ports: Ports, segment: &Packet, wants_names: bool) -> bool {
    let starts_record = match *segment.payload {
        [DATA_RECORD, FILLER, ..] => ports.is_download(),
        [kind, major, minor, ..] => is_record([kind, major, minor, 0]),
        _ => false,
    };
    let may_be_of_hello = || {
        ports.is_upload() && tls::may_hold_name(segment.payload)
            || tls::may_start_hello(segment.payload)
    };
    starts_record && ports.is_only_tls() && !(wants_names && may_be_of_hello())
}

/// Whether it may go on with a hello. Off the ports of TLS, small numbers are too common to tell by.
#[inline]
pub(super) fn may_go_on_with_hello(ports: Ports, payload: &[u8]) -> bool {
    !ports.is_download()
        && !matches!(payload, [DATA_RECORD, 3, 1..=4, ..])
        && match ports.is_upload() {
            true => tls::may_be_of_hello(payload),
            false => tls::starts_hello(payload).is_none() && tls::has_handshake_record(payload),
        }
        && OF_STREAMS.signature(payload).known.is_empty()
}

/// Whether some bulk has a sign of a login, which any client can put behind a record's header.
#[inline(never)]
pub(super) fn shows_login(
    payload: &[u8],
    scanner: &mut Scanner,
    ranges: &mut Vec<Range<u32>>,
) -> bool {
    let (scan, kept) = (&scanner.scan(payload), &mut Kept::new(ranges, payload.len()));
    !payload.is_empty() && {
        keep_anywhere(scan, kept);
        kept.has_all() || has_login_line(scan) || http::has_credentials(scan)
    }
}

/// Says whether it may be the first that a server with logins sends.
#[inline(never)]
pub(super) fn keep(ports: Ports, payload: &[u8], scanner: &mut Scanner, kept: &mut Kept) -> bool {
    let keep_for = |service: Service, kept: &mut Kept| {
        service.registration().tcp.iter().for_each(|tcp| (tcp.keep)(payload, kept));
    };
    let is_full = payload.len() >= FULL_BYTES as usize;
    ports.services(is_full).for_each(|service| keep_for(service, kept));
    if kept.has_all() {
        return true;
    }
    let signature = OF_STREAMS.signature(payload);
    signature.known.services().for_each(|service| keep_for(service, kept));
    let is_known = !signature.known.is_empty();
    let is_data = matches!(payload, [DATA_RECORD, 3, 1..=4, ..]);
    let is_record = is_data
        || ports.is_only_tls()
            && !is_known
            && payload.first_chunk().is_some_and(|&it| is_record(it));
    let is_ciphertext = is_record || ports.is_encrypted() && !is_text(payload);
    if kept.has_all()
        || payload.len() <= TINY_BYTES && !(is_record || is_ciphertext && !ports.is_only_tls())
        || !is_known && !is_record && payload.len() <= SHORT_BYTES && is_text(payload)
        || !is_full && starts_reply(payload)
    {
        kept.all();
        return true;
    }
    let scan = &scanner.scan(payload);
    // Small numbers are another sign of cleartext.
    if !is_known && !is_record && payload.len() <= SHORT_BYTES && scan.has_small_number
        || has_login_line(scan)
    {
        kept.all();
        return true;
    }
    if is_data {
        kept.add(0..if ports.is_upload() { RECORD_HEADER_BYTES } else { 1 });
    } else {
        edges::keep_headers(payload, is_known, kept);
    }
    match is_ciphertext {
        true => edges::keep_cut_words(scan, kept),
        false => edges::keep_lines(scan, is_known, kept),
    }
    edges::keep_last_words(payload, kept);
    kept.add(payload.len() - crate::ntlm::begun_bytes(payload)..payload.len());
    // Such a probe gets a stream that starts so.
    if signature.wants_more != Sides::NONE {
        kept.add(0..PROBE_BYTES);
    }
    keep_anywhere(scan, kept);
    // Joined ranges widen over each byte once.
    kept.finish();
    kept.mark_bounds(payload);
    kept.has_all() || !signature.known.sent_by(false).is_empty()
}

/// What protocols keep of any bytes that may lie in a stream.
#[inline]
pub(super) fn keep_anywhere(scan: &Scan, kept: &mut Kept) {
    Service::for_each(
        #[inline(always)]
        |service| {
            let Some(tcp) = &service.registration().tcp else { return };
            tcp.keep_text.into_iter().for_each(|keep| keep(scan, kept));
            tcp.keep_headers
                .filter(|_| scan.has_small_number)
                .into_iter()
                .for_each(|keep| keep(scan.bytes, kept));
        },
    );
}

/// Whether these begin the header of any record of TLS.
#[inline(always)]
fn is_record([kind, major, minor, _]: [u8; 4]) -> bool {
    (DATA_RECORD.wrapping_sub(kind) < 4) & (major == 3) & (minor <= 4)
}

#[inline]
fn has_small_number(payload: &[u8]) -> bool {
    has_window(payload, |[high, low]| high | low == 0)
}

#[inline]
fn is_text(payload: &[u8]) -> bool {
    let all_text = |bytes: &[u8]| {
        bytes.iter().fold(true, |all, &byte| all & byte.is_ascii() & !is_control(byte))
    };
    match payload.first_chunk::<PLAIN_BYTES>() {
        Some(start) => all_text(start),
        None => all_text(payload),
    }
}

/// Whether it starts as a reply of FTP or SMTP with several lines does.
#[inline]
fn starts_reply(payload: &[u8]) -> bool {
    matches!(payload, [b'1'..=b'5', b'0'..=b'5', b'0'..=b'9', b'-', b' '..=b'/' | b':'..=b'~', ..])
}

/// Those that start as one does in or around a login, in a protocol that needs every byte.
pub(super) static LOGIN_LINES: LazyLock<LaterLines> = LazyLock::new(|| {
    const COMMANDS: &str = r"%(_%)*(U%S%E%R|P%A%S%S|A%P%O%P|A%U%T%H|BDAT|EHLO|HELO|STARTTLS|STLS|NOOP|CAPA)%\s|DATA\r?\n";
    const REPLIES: &str = r"(2[1235]|33|53)\d[ -]|\+OK|-ERR|-WRONGPASS|-NOAUTH";
    const SIP: &str = r"CSEQ_*:|CALL-ID_*:|(WWW-|PROXY-)?AUTH(ORIZATION|ENTICATE)_*:_*DIGEST";
    const TELNET: &str = "LAST LOGIN|LOGIN INCORRECT|WELCOME";
    const END_OF_MAIL: &str = r"\.\r?\n";
    LaterLines::new(&[COMMANDS, REPLIES, SIP, TELNET, END_OF_MAIL, crate::redis::LOGIN_LINE])
});

/// Whether a line after its first is one of those.
#[inline]
fn has_login_line(scan: &Scan) -> bool {
    scan.line_ends().any(|end| LOGIN_LINES.fits(&scan.bytes[end + 1..]))
}
