//! The `bpf` system call. What it makes lasts until its last descriptor is closed.

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::{fs, io, mem};

use aya_obj::generated::bpf_attach_type::{BPF_TCX_EGRESS, BPF_TCX_INGRESS};
use aya_obj::generated::{
    BPF_F_BEFORE, bpf_attr, bpf_cmd, bpf_insn, bpf_map_type, bpf_prog_info, bpf_prog_type,
};
use memmap2::{Advice, MmapOptions, MmapRaw};

const MAPPABLE: u32 = 1 << 10;
/// Other threads cannot get memory meanwhile.
const MAPPED_AT_ONCE_BYTES: usize = 1 << 20;
/// At one of an interface's hooks.
const MOST_PROGRAMS: usize = 64;
/// As `bpftool` shows it.
const NAME: &[u8] = b"seine";

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Direction {
    Received,
    Sent,
}

impl Direction {
    fn hook(self) -> u32 {
        (if self == Self::Received { BPF_TCX_INGRESS } else { BPF_TCX_EGRESS }) as u32
    }
}

/// An array that a program and this process share.
pub struct Array {
    pub map: OwnedFd,
    pub memory: MmapRaw,
}

/// Trying is not enough, since a service manager's filter may kill the process for that.
pub fn is_permitted() -> bool {
    const SYS_ADMIN_OR_BPF: u64 = 1 << 21 | 1 << 39;

    let status = fs::read_to_string("/proc/thread-self/status").unwrap_or_default();
    let effective = status.lines().find_map(|line| line.strip_prefix("CapEff:"));
    let effective = effective.and_then(|bits| u64::from_str_radix(bits.trim(), 16).ok());
    effective.is_some_and(|bits| bits & SYS_ADMIN_OR_BPF != 0)
}

fn map(
    kind: bpf_map_type,
    element_bytes: usize,
    count: usize,
    more: impl FnOnce(&mut bpf_attr),
) -> io::Result<OwnedFd> {
    make(bpf_cmd::BPF_MAP_CREATE, |request| {
        request.__bindgen_anon_1.map_type = kind as u32;
        request.__bindgen_anon_1.key_size = size_of::<u32>() as u32;
        request.__bindgen_anon_1.value_size = element_bytes as u32;
        request.__bindgen_anon_1.max_entries = count as u32;
        request.__bindgen_anon_1.map_name = name();
        more(request);
    })
}

/// It has room for so many arrays like this one.
pub fn directory(like: &Array, count: usize) -> io::Result<OwnedFd> {
    map(bpf_map_type::BPF_MAP_TYPE_ARRAY_OF_MAPS, size_of::<u32>(), count, |request| {
        request.__bindgen_anon_1.inner_map_fd = like.map.as_raw_fd() as u32;
    })
}

pub fn enter(directory: &OwnedFd, number: usize, array: &Array) -> io::Result<()> {
    let (key, value) = (number as u32, array.map.as_raw_fd());
    let outcome = call(bpf_cmd::BPF_MAP_UPDATE_ELEM, |request| {
        request.__bindgen_anon_2.map_fd = directory.as_raw_fd() as u32;
        request.__bindgen_anon_2.key = &raw const key as u64;
        request.__bindgen_anon_2.__bindgen_anon_1.value = &raw const value as u64;
    });
    outcome.map(drop)
}

/// It has one element.
pub fn array(bytes: usize) -> io::Result<Array> {
    let map = map(bpf_map_type::BPF_MAP_TYPE_ARRAY, bytes, 1, |request| {
        request.__bindgen_anon_1.map_flags = MAPPABLE;
    })?;
    mapped(map, bytes)
}

pub fn mapped(map: OwnedFd, bytes: usize) -> io::Result<Array> {
    let memory = MmapOptions::new().len(bytes).map_raw(&map)?;
    // Some kernels would map each page when it is first read, and others refuse this advice.
    for at in (0..memory.len()).step_by(MAPPED_AT_ONCE_BYTES) {
        let bytes = MAPPED_AT_ONCE_BYTES.min(memory.len() - at);
        let _ = memory.advise_range(Advice::PopulateRead, at, bytes);
    }
    Ok(Array { map, memory })
}

pub fn load(program: &[bpf_insn]) -> io::Result<OwnedFd> {
    make(bpf_cmd::BPF_PROG_LOAD, |request| {
        request.__bindgen_anon_3.prog_type = bpf_prog_type::BPF_PROG_TYPE_SCHED_CLS as u32;
        request.__bindgen_anon_3.insn_cnt = program.len() as u32;
        request.__bindgen_anon_3.insns = program.as_ptr() as u64;
        request.__bindgen_anon_3.license = c"".as_ptr() as u64;
        request.__bindgen_anon_3.prog_name = name();
    })
}

/// It goes before the interface's other programs, which could drop or change a frame.
pub fn attach(program: &OwnedFd, interface: u32, direction: Direction) -> io::Result<OwnedFd> {
    make(bpf_cmd::BPF_LINK_CREATE, |request| {
        request.link_create.__bindgen_anon_1.prog_fd = program.as_raw_fd() as u32;
        request.link_create.__bindgen_anon_2.target_ifindex = interface;
        request.link_create.attach_type = direction.hook();
        request.link_create.flags = BPF_F_BEFORE;
    })
}

/// Whether the interface has a program that is not a Seine's. Only root may ask whose one is.
pub fn has_stranger(interface: u32, direction: Direction) -> bool {
    programs(interface, direction).any(|id| name_of(id).is_ok_and(|its| its != name()))
}

pub fn programs(interface: u32, direction: Direction) -> impl Iterator<Item = u32> {
    let mut ids = [0u32; MOST_PROGRAMS];
    let _ = call(bpf_cmd::BPF_PROG_QUERY, |request| {
        request.query.__bindgen_anon_1.target_ifindex = interface;
        request.query.attach_type = direction.hook();
        request.query.prog_ids = ids.as_mut_ptr() as u64;
        request.query.__bindgen_anon_2.count = MOST_PROGRAMS as u32;
    });
    ids.into_iter().take_while(|&id| id != 0)
}

fn name_of(id: u32) -> io::Result<[libc::c_char; 16]> {
    let program = make(bpf_cmd::BPF_PROG_GET_FD_BY_ID, |request| {
        request.__bindgen_anon_6.__bindgen_anon_1.prog_id = id;
    })?;
    // SAFETY: it is plain data.
    let mut details: bpf_prog_info = unsafe { mem::zeroed() };
    call(bpf_cmd::BPF_OBJ_GET_INFO_BY_FD, |request| {
        request.info.bpf_fd = program.as_raw_fd() as u32;
        request.info.info_len = size_of_val(&details) as u32;
        request.info.info = &raw mut details as u64;
    })?;
    Ok(details.name)
}

fn name() -> [libc::c_char; 16] {
    std::array::from_fn(|at| NAME.get(at).map_or(0, |&letter| letter as libc::c_char))
}

fn make(command: bpf_cmd, fill: impl FnOnce(&mut bpf_attr)) -> io::Result<OwnedFd> {
    // SAFETY: the command gives a new descriptor, which has no other owner.
    call(command, fill).map(|fd| unsafe { OwnedFd::from_raw_fd(fd) })
}

fn call(command: bpf_cmd, fill: impl FnOnce(&mut bpf_attr)) -> io::Result<libc::c_int> {
    // SAFETY: a request is plain data.
    let mut request: bpf_attr = unsafe { mem::zeroed() };
    fill(&mut request);
    loop {
        // SAFETY: the pointer and length are those of `request`, and what that points to is borrowed.
        let result = unsafe {
            libc::syscall(libc::SYS_bpf, command as u32, &raw mut request, size_of::<bpf_attr>())
        };
        match (result, io::Error::last_os_error()) {
            (0.., _) => return Ok(result as libc::c_int),
            // A signal has interrupted the verifier.
            (_, error) if error.kind() == io::ErrorKind::WouldBlock => {}
            (_, error) => return Err(error),
        }
    }
}
