//! What a segment's ports say of it, whatever the rules. Either may be the server's.

use std::sync::LazyLock;

use crate::Service;

#[derive(Clone, Copy, Default)]
#[repr(align(4))]
struct Port {
    /// It reads every flow to this port.
    service: Option<Service>,
    is_encrypted: bool,
    /// Whether it is that of a protocol with logins, or of DNS.
    is_served: bool,
}

/// By port. The last stands for all higher ones, which spares the cache.
pub(super) struct PortTable(Box<[Port]>);

pub(super) static PORTS: LazyLock<PortTable> = LazyLock::new(|| {
    let mut table = Vec::new();
    let mut change = |port: &u16, change: &dyn Fn(&mut Port)| {
        table.resize(table.len().max(usize::from(*port) + 2), Port::default());
        change(&mut table[usize::from(*port)]);
    };
    for &service in Service::ALL {
        let Some(tcp) = &service.registration().tcp else { continue };
        for port in tcp.ports {
            change(port, &|it| assert!(it.service.replace(service).is_none(), "{port} is shared"));
        }
        for port in tcp.ports.iter().chain(tcp.usual_ports) {
            change(port, &|it| it.is_served = true);
        }
        tcp.encrypted_ports.iter().for_each(|port| change(port, &|it| it.is_encrypted = true));
    }
    PortTable(table.into())
});

/// Those of a segment's source and its destination.
#[derive(Clone, Copy)]
pub(super) struct Ports([Port; 2]);

impl PortTable {
    #[inline(always)]
    pub fn of(&self, ports: [u16; 2]) -> Ports {
        let last = self.0.len().wrapping_sub(1);
        Ports(ports.map(|port| self.0.get(last.min(port.into())).copied().unwrap_or_default()))
    }
}

impl Ports {
    /// Those that have a say in what is kept of a segment.
    #[inline(always)]
    pub fn services(self, is_full: bool) -> impl Iterator<Item = Service> {
        let [source, destination] = self.0.map(|port| port.service);
        source.filter(|it| !(is_full && it.serves_files())).into_iter().chain(destination)
    }

    #[inline(always)]
    pub fn is_encrypted(self) -> bool {
        self.0[0].is_encrypted | self.0[1].is_encrypted
    }

    /// Whether one is a port of TLS, and neither is another reader's.
    #[inline(always)]
    pub fn is_only_tls(self) -> bool {
        self.is_encrypted() & !(self.0[0].is_served | self.0[1].is_served)
    }

    #[inline(always)]
    pub fn is_upload(self) -> bool {
        self.is_only_tls() & self.0[1].is_encrypted
    }

    /// Whether only its source is such a port.
    #[inline(always)]
    pub fn is_download(self) -> bool {
        self.is_only_tls() & !self.0[1].is_encrypted
    }
}

/// Whether only its source is a port of TLS, and neither is another reader's.
#[inline]
pub fn is_download(ports: [u16; 2]) -> bool {
    PORTS.of(ports).is_download()
}
