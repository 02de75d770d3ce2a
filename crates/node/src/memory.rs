//! The memory limit of a node that is given none, and what it takes.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::OnceLock;

use seine_cluster::MemoryLimit;
use seine_net::Role;

/// Of a machine, in percent: for its only node, and for the keepers and worker nodes of a local
/// cluster. The rest is for the system and for ingress.
const ALONE: u64 = 80;
const LOCAL_KEEPERS: u64 = 50;
const LOCAL_WORKERS: u64 = 35;

/// `local_keepers` is how many keepers a local cluster has, if the node is part of one.
pub fn default_limit(role: Role, local_keepers: Option<usize>) -> MemoryLimit {
    let percent = usable_bytes() / 100;
    let (bytes, shared) = match (role, local_keepers) {
        (_, None) => (percent * ALONE, false),
        (Role::Keeper, Some(keepers)) => (percent * LOCAL_KEEPERS / keepers.max(1) as u64, false),
        (_, Some(_)) => (percent * LOCAL_WORKERS, true),
    };
    MemoryLimit { bytes: bytes.max(MemoryLimit::LEAST_BYTES), shared }
}

/// Of this process. Zero if the system does not say.
pub fn resident_bytes() -> u64 {
    resident_pages().unwrap_or(0) * rustix::param::page_size() as u64
}

fn resident_pages() -> Option<u64> {
    // It is read in every round, and to open it costs more than to read it.
    static SIZES: OnceLock<File> = OnceLock::new();
    if SIZES.get().is_none() {
        _ = SIZES.set(File::open("/proc/self/statm").ok()?);
    }
    let mut text = [0; 64];
    let len = SIZES.get()?.read_at(&mut text, 0).ok()?;
    str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse().ok()
}

/// The machine's memory, or the limit of this process's control group if that is less.
pub fn usable_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    let machine = system.totalram as u64 * u64::from(system.mem_unit);
    let groups = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    group_limit(&groups, Path::new("/sys/fs/cgroup")).map_or(machine, |limit| limit.min(machine))
}

/// The tightest limit on any of the groups or above them, under either version of cgroups.
fn group_limit(groups: &str, root: &Path) -> Option<u64> {
    let mut files = Vec::new();
    for line in groups.lines() {
        let (root, group, file) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => (root.into(), group, "memory.max"),
            [_, "memory", group] => (root.join("memory"), group, "memory.limit_in_bytes"),
            _ => continue,
        };
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        files.extend(groups.map(|group| root.join(group).join(file)));
    }
    files.iter().filter_map(|file| fs::read_to_string(file).ok()?.trim().parse().ok()).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_reading_of_the_resident_memory_is_fresh() {
        let (before, block) = (resident_bytes(), std::hint::black_box(vec![1_u8; 256 << 20]));
        assert!(before > 0 && resident_bytes() > before + block.len() as u64 / 2);
    }

    #[test]
    fn a_parents_limit_binds_its_groups() {
        let root = tempfile::tempdir().unwrap();
        let write = |file: &str, text: &str| {
            let path = root.path().join(file);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        };
        write("system.slice/seine.service/memory.max", "max\n");
        assert_eq!(group_limit("0::/system.slice/seine.service\n", root.path()), None);
        write("system.slice/memory.max", "5000\n");
        assert_eq!(group_limit("0::/system.slice/seine.service\n", root.path()), Some(5_000));
        write("memory/box/memory.limit_in_bytes", "700\n");
        assert_eq!(group_limit("4:memory:/box\n3:cpu:/\n0::/\n", root.path()), Some(700));
    }
}
