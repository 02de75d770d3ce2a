//! A private network with one link that can be slowed or cut.
//!
//! The link is a TUN device that works as a mirror: what is sent to `FAR` comes back from `FAR`,
//! later or not at all. The kernel's own TCP runs at both ends.

use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use seine_net::{ConnectionId, Role};

use super::{Cluster, Party};

const NEAR: &str = "192.0.2.1";
const FAR: &str = "192.0.2.2";

/// What happens to each packet, in each direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Shape {
    pub delay_ms: u64,
    pub loss_percent: u64,
}

impl Shape {
    pub const CUT: Self = Self { delay_ms: 0, loss_percent: 100 };
}

/// A keeper, and a worker that has dialed it over the link.
pub struct Network {
    pub keeper: Party,
    pub worker: Party,
    pub dialed: ConnectionId,
    shape: Arc<Mutex<Shape>>,
}

impl Network {
    /// Moves the calling thread to a new network. Needs root, iproute2 and `/dev/net/tun`.
    pub fn enter(shape: Shape) -> Option<Self> {
        // SAFETY: no memory is involved.
        (unsafe { libc::unshare(libc::CLONE_NEWNET) } == 0).then_some(())?;
        let shape = Arc::new(Mutex::new(shape));
        mirror(open_device()?, shape.clone());
        let cluster = Cluster::new();
        let keeper = cluster.start(Role::Keeper, Some(&format!("{NEAR}:7000")));
        let worker = cluster.client(Role::Worker);
        let dialed = worker.endpoint.dial(&format!("{FAR}:7000"));
        Some(Self { keeper, worker, dialed, shape })
    }

    pub fn shape(&self, shape: Shape) {
        *self.shape.lock().unwrap() = shape;
    }

    /// From the worker to the keeper.
    pub fn send(&self, frame: impl Into<bytes::Bytes>) {
        self.worker.endpoint.send(self.dialed, vec![frame.into()]);
    }
}

fn open_device() -> Option<Arc<File>> {
    let device = File::options().read(true).write(true).open("/dev/net/tun").ok()?;
    // SAFETY: `ifreq` is plain data, and it outlives the call. An empty name gives `tun0`.
    let status = unsafe {
        let mut request: libc::ifreq = std::mem::zeroed();
        request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as _;
        libc::ioctl(device.as_raw_fd(), libc::TUNSETIFF, &mut request)
    };
    let ip = |words: &[&str]| Command::new("ip").args(words).status().is_ok_and(|s| s.success());
    let ready = status == 0
        && ip(&["address", "add", NEAR, "peer", FAR, "dev", "tun0"])
        && ip(&["link", "set", "tun0", "up"]);
    ready.then(|| Arc::new(device))
}

fn mirror(device: Arc<File>, shape: Arc<Mutex<Shape>>) {
    let (delay, delayed) = mpsc::channel::<(Instant, Vec<u8>)>();
    let output = device.clone();
    thread::spawn(move || {
        for (due, packet) in delayed {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            (&*output).write_all(&packet).unwrap();
        }
    });
    thread::spawn(move || {
        let (mut buffer, mut random) = ([0; 2048], 1u64);
        while let Ok(length) = (&*device).read(&mut buffer) {
            let Shape { delay_ms, loss_percent } = *shape.lock().unwrap();
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let is_ipv4 = buffer[0] >> 4 == 4;
            if is_ipv4 && (random >> 33) % 100 >= loss_percent {
                buffer[12..20].rotate_left(4); // swaps the addresses; the checksums stay right
                let due = Instant::now() + Duration::from_millis(delay_ms);
                delay.send((due, buffer[..length].to_vec())).unwrap();
            }
        }
    });
}
