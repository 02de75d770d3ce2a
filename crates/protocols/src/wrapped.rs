//! Protocols that are encrypted before any login: RDP, and mail and FTP on their ports for TLS.

use serde::{Deserialize, Serialize};

use crate::encrypted::{Encrypted, Limits, SESSIONS};
use crate::protocol::{Context, Emit, Protocol, Registration, Segment, Tcp};
use crate::{Probe, Service};

const RDP_PROBED_BYTES: usize = 8;
/// Enough for a handshake and the limits.
const RDP_DEPTH_BYTES: u32 = 32_768;

/// A TPKT header, and in it X.224's Connection Request or Confirm (MS-RDPBCGR, 2.2.1.1).
fn probe_rdp(Segment { bytes, from_client, is_start }: Segment) -> Probe {
    let code = if from_client { 0xe0 } else { 0xd0 };
    match *bytes {
        _ if !is_start => Probe::No,
        [3, 0, high, low, len, kind, 0, 0, ..] => {
            let fits = kind == code && u16::from_be_bytes([high, low]) == u16::from(len) + 5;
            if fits { Probe::Yes(RDP_DEPTH_BYTES) } else { Probe::No }
        }
        [3] | [3, 0, ..] if bytes.len() < RDP_PROBED_BYTES => Probe::More,
        _ => Probe::No,
    }
}

const RDP: Tcp = Tcp { usual_ports: &[3389], probe: probe_rdp, ..Tcp::SIZES };

const fn lengths_on(ports: &'static [u16]) -> Tcp {
    Tcp { ports, ..Tcp::SIZES }
}

macro_rules! wrapped {
    ($($reader:ident $name:literal $limits:expr, $tcp:expr;)*) => {$(
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        pub(crate) struct $reader(Encrypted);

        impl $reader {
            pub const REGISTRATION: Registration =
                Registration { name: $name, events: SESSIONS, tcp: Some($tcp), udp: None };
        }

        impl Protocol for $reader {
            fn data(&mut self, from_client: bool, bytes: &[u8], context: Context, emit: Emit) {
                self.0.look_at(from_client, bytes, &$limits);
                let sent = (from_client, bytes.len(), context.now);
                self.0.data(sent, Service::$reader, &$limits, emit);
            }

            fn gap(&mut self, from_client: bool, len: u32) {
                self.0.gap(from_client, len, &$limits);
            }

            fn missed_greeting(&mut self) {
                self.0 = Encrypted::done();
            }

            fn missed_start(&mut self, _from_client: bool) {
                self.missed_greeting();
            }

            fn reads_sizes(&self) -> bool {
                true
            }

            fn end(&mut self, _: Context, emit: Emit) {
                self.0.end(Service::$reader, &$limits, emit);
            }

            fn is_done(&self) -> bool {
                self.0.is_done()
            }

            fn heap_bytes(&self) -> usize {
                self.0.heap_bytes()
            }
        }
    )*};
}

wrapped! {
    Rdp "rdp" Limits::RDP, RDP;
    Smtps "smtps" Limits::SMTP, lengths_on(&[465]);
    Imaps "imaps" Limits::IMAP, lengths_on(&[993]);
    Pop3s "pop3s" Limits::POP3, lengths_on(&[995]);
    Ftps "ftps" Limits::FTP, lengths_on(&[990]);
}
