//! A conversation as version 1 of the saved flows holds it. These shapes never change: a reader
//! whose state does keeps a copy of its old shape, names that here, and converts it with `From`.

use serde::Deserialize;

use crate::attached::Attached;
use crate::patterns::Searches;
use crate::{dns, ftp, http, mail, registry, ssh, telnet, tls};

#[derive(Deserialize)]
pub struct Conversation {
    server_port: u16,
    started: [bool; 2],
    reader: Option<Reader>,
    ssh: Option<ssh::v1::Ssh>,
    searches: Option<Box<Searches>>,
}

#[derive(Deserialize)]
enum Reader {
    Ftp(ftp::v1::Ftp),
    Http(http::v1::Http),
    Telnet(telnet::v1::Telnet),
    Smtp(mail::v1::Smtp),
    Pop3(mail::v1::Pop3),
    Imap(mail::v1::Imap),
    Dns(dns::Dns),
    Tls(tls::Tls),
}

impl From<Conversation> for crate::Conversation {
    fn from(Conversation { server_port, started, reader, ssh, searches }: Conversation) -> Self {
        use registry::Reader as New;
        fn convert<T>(old: impl Into<T>) -> Box<T> {
            Box::new(old.into())
        }
        let reader = reader.map(|reader| match reader {
            Reader::Ftp(old) => New::Ftp(convert(old)),
            Reader::Http(old) => New::Http(convert(old)),
            Reader::Telnet(old) => New::Telnet(convert(old)),
            Reader::Smtp(old) => New::Smtp(convert(old)),
            Reader::Pop3(old) => New::Pop3(convert(old)),
            Reader::Imap(old) => New::Imap(convert(old)),
            Reader::Dns(old) => New::Dns(convert(old)),
            Reader::Tls(old) => New::Tls(convert(old)),
        });
        let readers = reader.into_iter().chain(ssh.map(|old| New::Ssh(convert(old))));
        let readers = readers.map(Attached::throughout).collect();
        Self {
            server_port,
            progress: started.map(Into::into),
            readers,
            searches,
            ..Self::default()
        }
    }
}
