//! An FTP server on Linux's own TCP, whose client writes raw packets. It has a network to itself.

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::time::Duration;

pub const SERVER: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);
pub const CLIENT: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 9);
pub const PORT: u16 = 21;
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Server {
    device: File,
    listener: TcpListener,
}

impl Server {
    /// Moves the calling thread to a new network.
    pub fn start() -> Self {
        // SAFETY: it takes no pointer.
        assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0, "this test needs root");
        let device = File::options().read(true).write(true).open("/dev/net/tun").unwrap();
        // SAFETY: `ifreq` is plain data, and it outlives the call. An empty name gives `tun0`.
        unsafe {
            let mut request: libc::ifreq = std::mem::zeroed();
            request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
            assert_eq!(libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request), 0);
        }
        for words in [&format!("address add {SERVER}/24 dev tun0"), "link set tun0 up"] {
            assert!(Command::new("ip").args(words.split(' ')).status().unwrap().success());
        }
        Self { device, listener: TcpListener::bind((SERVER, PORT)).unwrap() }
    }

    /// With cookies it answers each SYN, and remembers none.
    pub fn use_cookies(&self, always: bool) {
        std::fs::write("/proc/sys/net/ipv4/tcp_syncookies", if always { "2" } else { "0" })
            .unwrap();
    }

    pub fn deliver(&self, packet: &[u8]) {
        (&self.device).write_all(packet).unwrap();
    }

    pub fn next_packet(&self) -> Vec<u8> {
        let mut ready =
            libc::pollfd { fd: self.device.as_raw_fd(), events: libc::POLLIN, revents: 0 };
        // SAFETY: one entry, which outlives the call.
        assert_ne!(unsafe { libc::poll(&mut ready, 1, PATIENCE.as_millis() as _) }, 0, "no answer");
        let mut packet = vec![0; 2048];
        let len = (&self.device).read(&mut packet).unwrap();
        packet.truncate(len);
        packet
    }

    pub fn accept(&self) -> Socket {
        let (stream, _) = self.listener.accept().unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Socket { stream, user: Vec::new(), read: Vec::new(), refused: Vec::new() }
    }
}

pub struct Socket {
    stream: TcpStream,
    user: Vec<u8>,
    pub read: Vec<u8>,
    /// The user of each password that it has read.
    pub refused: Vec<Vec<u8>>,
}

impl Socket {
    pub fn say(&mut self, line: &str) {
        self.stream.write_all(line.as_bytes()).unwrap();
    }

    /// Reads a command of this length, and replies.
    pub fn serve(&mut self, len: usize) {
        let mut line = vec![0; len];
        self.stream.read_exact(&mut line).unwrap();
        self.read.extend(&line);
        if let Some(user) = line.strip_prefix(b"USER ") {
            self.user = user.trim_ascii_end().into();
            self.say("331 Password, please\r\n");
        } else if line.starts_with(b"PASS ") {
            self.refused.push(self.user.clone());
            self.say("530 Login incorrect\r\n");
        } else {
            self.say("500 Unknown command\r\n");
        }
    }
}
