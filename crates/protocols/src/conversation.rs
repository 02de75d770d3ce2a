//! The state of one TCP flow's readers.

use seine_model::Service;
use serde::{Deserialize, Serialize};

use crate::dns::Dns;
use crate::ftp::Ftp;
use crate::http::Http;
use crate::mail::{Imap, Pop3, Smtp};
use crate::patterns::Searches;
use crate::protocol::Protocol;
use crate::ssh::Ssh;
use crate::telnet::Telnet;
use crate::tls::Tls;
use crate::{Finding, Readers};

/// Reads both directions of one TCP flow. It outlives a change of [`Readers`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conversation {
    server_port: u16,
    /// Whether the server, and the client, have sent anything yet.
    started: [bool; 2],
    reader: Option<Reader>,
    /// Runs beside the port's own reader, so that a false banner hides nothing from that.
    ssh: Option<Box<Ssh>>,
    searches: Option<Box<Searches>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Reader {
    Ftp(Box<Ftp>),
    Http(Box<Http>),
    Telnet(Box<Telnet>),
    Smtp(Box<Smtp>),
    Pop3(Box<Pop3>),
    Imap(Box<Imap>),
    Dns(Box<Dns>),
    Tls(Box<Tls>),
}

/// Evaluates `$body` with `$protocol` bound to whichever protocol `$reader` holds.
macro_rules! dispatch {
    ($reader:expr, $protocol:ident => $body:expr) => {
        match $reader {
            Reader::Ftp($protocol) => $body,
            Reader::Http($protocol) => $body,
            Reader::Telnet($protocol) => $body,
            Reader::Smtp($protocol) => $body,
            Reader::Pop3($protocol) => $body,
            Reader::Imap($protocol) => $body,
            Reader::Dns($protocol) => $body,
            Reader::Tls($protocol) => $body,
        }
    };
}

impl Conversation {
    pub(crate) fn new(server_port: u16, service: Service, has_patterns: bool) -> Self {
        let reader = match service {
            Service::None | Service::Ssh => None,
            Service::Ftp => Some(Reader::Ftp(Box::default())),
            Service::Http => Some(Reader::Http(Box::default())),
            Service::Telnet => Some(Reader::Telnet(Box::default())),
            Service::Smtp => Some(Reader::Smtp(Box::default())),
            Service::Pop3 => Some(Reader::Pop3(Box::default())),
            Service::Imap => Some(Reader::Imap(Box::default())),
            Service::Dns => Some(Reader::Dns(Box::default())),
            Service::Tls => Some(Reader::Tls(Box::default())),
        };
        let ssh = (service == Service::Ssh).then(Box::default);
        let searches = has_patterns.then(Box::default);
        Self { server_port, started: [false; 2], reader, ssh, searches }
    }

    /// Reads the next bytes of one direction: a segment, or the part of one that is new.
    pub fn data(
        &mut self,
        readers: &Readers,
        from_client: bool,
        bytes: &[u8],
        emit: &mut impl FnMut(Finding),
    ) {
        let Some(&first) = bytes.first() else { return };
        let emit = &mut readers.only_wanted(emit);
        if let Some(reader) = &mut self.reader
            && dispatch!(reader, protocol => {
                protocol.data(from_client, bytes, emit);
                protocol.is_done()
            })
        {
            self.reader = None;
        }

        if self.is_fresh() && first == b'S' && readers.reads_logins() {
            self.ssh.get_or_insert_default();
        }
        if let Some(ssh) = &mut self.ssh {
            ssh.data(from_client, bytes, emit);
            self.ssh.take_if(|ssh| ssh.is_done());
        }

        if readers.has_patterns(self.server_port) {
            let searches = self.searches.get_or_insert_default();
            searches.align(readers.patterns(), self.server_port, self.started);
            searches.data(readers.patterns(), self.server_port, from_client, bytes, emit);
        } else {
            self.searches = None;
        }
        self.started[usize::from(from_client)] = true;
    }

    /// Passes over `len` bytes that were not captured.
    pub fn gap(&mut self, from_client: bool, len: u32) {
        if len == 0 {
            return;
        }
        if let Some(reader) = &mut self.reader {
            dispatch!(reader, protocol => protocol.gap(from_client, len));
        }
        if let Some(ssh) = &mut self.ssh {
            ssh.gap(from_client, len);
        }
        if let Some(searches) = &mut self.searches {
            searches.gap(from_client);
        }
        self.started[usize::from(from_client)] = true;
    }

    /// Says that the server's stream starts without its SYN, so perhaps in mid-session.
    pub fn missed_greeting(&mut self) {
        if let Some(reader) = &mut self.reader {
            dispatch!(reader, protocol => protocol.missed_greeting());
        }
    }

    /// Settles the SSH tries that were held back. Call it at every FIN and RST, after that
    /// segment's data. Reading can go on afterwards, so a forged one hides nothing.
    pub fn end(&mut self, readers: &Readers, emit: &mut impl FnMut(Finding)) {
        if let Some(ssh) = &mut self.ssh {
            ssh.end(&mut readers.only_wanted(emit));
        }
    }

    /// Takes the next `len` bytes of one direction unseen, if they lie inside an HTTP body that
    /// nothing searches. Most bytes on the ports that are read do.
    #[inline]
    pub fn pass_over(&mut self, readers: &Readers, from_client: bool, len: u32) -> bool {
        let Self { reader: Some(Reader::Http(http)), ssh: None, searches: None, .. } = self else {
            return false;
        };
        !readers.has_patterns(self.server_port) && http.pass_over(from_client, len)
    }

    /// How many of this direction's next bytes will be counted but not looked at.
    #[inline]
    pub fn skips(&self, from_client: bool) -> u64 {
        match &self.reader {
            Some(reader) if self.ssh.is_none() && self.searches.is_none() && !self.is_fresh() => {
                dispatch!(reader, protocol => protocol.skips(from_client))
            }
            _ => 0,
        }
    }

    /// Whether nothing more can be found, so that the streams need no more reassembly.
    pub fn is_done(&self) -> bool {
        self.reader.as_ref().is_none_or(|reader| dispatch!(reader, protocol => protocol.is_done()))
            && self.ssh.as_ref().is_none_or(|ssh| ssh.is_done())
            && self.searches.as_ref().is_none_or(|searches| searches.is_done())
    }

    /// The memory that it holds beyond its own size.
    pub fn memory_bytes(&self) -> usize {
        fn boxed(protocol: &impl Protocol) -> usize {
            size_of_val(protocol) + protocol.heap_bytes()
        }
        self.reader.as_ref().map_or(0, |reader| dispatch!(reader, protocol => boxed(&**protocol)))
            + self.ssh.as_deref().map_or(0, boxed)
            + self.searches.as_ref().map_or(0, |all| size_of::<Searches>() + all.heap_bytes())
    }

    fn is_fresh(&self) -> bool {
        self.started == [false; 2]
    }
}
