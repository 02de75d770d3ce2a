//! `nodes.json`, and which of its nodes are running, whoever started them.

use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use seine_net::Role;
use serde::{Deserialize, Serialize};

use seine_node::files;
use seine_node::{At, Error};

/// Another process may hold a node's lock for a moment, to see whether the node runs, and a killed
/// node holds it until its last write has reached the disk.
const LOCK_TRIES: u32 = 250;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub pid: u32,
    /// The build that it runs, or ran last.
    #[serde(default = "build_that_lists_none")]
    pub build: String,
    /// Where a keeper's peers reach it. A worker node listens only for HTTP, so this is `http`.
    pub address: String,
    /// Where it serves metrics and, if it is a keeper, the console.
    #[serde(default)]
    pub http: String,
    pub data_dir: PathBuf,
    /// Runs the node in the foreground.
    pub command: Vec<String>,
}

impl Node {
    /// After an install, only the kernel still has it.
    pub fn running_program(&self) -> PathBuf {
        format!("/proc/{}/exe", self.pid).into()
    }

    pub(crate) fn flag(&self, name: &str) -> Option<&String> {
        self.command.iter().skip_while(|word| *word != name).nth(1)
    }

    /// Makes its paths lead into `dir`, in case the cluster's folder was copied or moved there.
    fn settle_in(&mut self, dir: &Path) {
        let Some(then) = self.flag("--local") else {
            return;
        };
        let then = PathBuf::from(then);
        let moved = |path: &Path| {
            let inside = path.strip_prefix(&then).ok()?;
            Some(dir.components().chain(inside.components()).collect::<PathBuf>())
        };
        if let Some(path) = moved(&self.data_dir) {
            self.data_dir = path;
        }
        for word in &mut self.command {
            if let Some(path) = moved(word.as_ref()) {
                *word = path.display().to_string();
            }
        }
    }
}

fn build_that_lists_none() -> String {
    "0.1.0".into()
}

pub struct Roster {
    dir: PathBuf,
}

impl Roster {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.into() }
    }

    pub fn nodes(&self) -> Result<Vec<Node>, Error> {
        let path = self.dir.join("nodes.json");
        let mut nodes: Vec<Node> =
            if path.exists() { files::read_json(&path)? } else { Vec::new() };
        nodes.iter_mut().for_each(|node| node.settle_in(&self.dir));
        Ok(nodes)
    }

    pub fn lists(&self, name: &str) -> Result<bool, Error> {
        Ok(self.nodes()?.iter().any(|node| node.name == name))
    }

    pub fn edit(&self, edit: impl FnOnce(&mut Vec<Node>)) -> Result<(), Error> {
        let path = self.run_file("nodes.lock")?;
        let lock = files::open_lock(&path)?;
        lock.lock().at(&path)?;
        let mut nodes = self.nodes()?;
        edit(&mut nodes);
        files::write_json(&self.dir.join("nodes.json"), &nodes)
    }

    pub(super) fn run_file(&self, name: &str) -> Result<PathBuf, Error> {
        let run = self.dir.join("run");
        fs::create_dir_all(&run).at(&run)?;
        Ok(run.join(name))
    }

    fn pid_file(&self, name: &str) -> Result<PathBuf, Error> {
        self.run_file(&format!("{name}.pid"))
    }

    /// Marks this process as running under `name` for as long as the result lives.
    pub fn hold(&self, name: &str) -> Result<File, Error> {
        let path = self.pid_file(name)?;
        for _ in 0..LOCK_TRIES {
            if let Some(mut lock) = files::try_lock(&path)? {
                lock.set_len(0).and_then(|()| write!(lock, "{}", std::process::id())).at(&path)?;
                return Ok(lock);
            }
            std::thread::sleep(Duration::from_millis(40));
        }
        Err(Error::Other(format!("{name} is already running")))
    }

    /// Lists this process as `node`, and holds its name.
    pub fn enter(&self, node: Node) -> Result<File, Error> {
        let lock = self.hold(&node.name)?;
        self.edit(|nodes| match nodes.iter_mut().find(|listed| listed.name == node.name) {
            Some(listed) => *listed = node,
            None => nodes.push(node),
        })?;
        Ok(lock)
    }

    /// The list alone cannot tell, since a process can have the id of an earlier one.
    pub(crate) fn has_entered(&self, name: &str, pid: u32) -> Result<bool, Error> {
        let is_listed = self.nodes()?.iter().any(|node| node.name == name && node.pid == pid);
        Ok(is_listed && self.is_running(name)?)
    }

    /// The console's address on the first keeper that is running.
    pub fn console_url(&self) -> Result<Option<String>, Error> {
        let serves = |node: &Node| {
            node.role == Role::Keeper && matches!(self.is_running(&node.name), Ok(true))
        };
        Ok(self.nodes()?.into_iter().find(serves).map(|node| format!("http://{}/", node.http)))
    }

    pub fn is_running(&self, name: &str) -> Result<bool, Error> {
        let path = self.pid_file(name)?;
        Ok(files::open_lock(&path)?.try_lock_shared().is_err())
    }

    /// `None` unless it is running.
    pub fn pid(&self, name: &str) -> Result<Option<u32>, Error> {
        let (running, path) = (self.is_running(name)?, self.pid_file(name)?);
        Ok(fs::read_to_string(&path).at(&path)?.parse().ok().filter(|_| running))
    }
}

#[test]
fn a_node_has_not_entered_just_because_its_id_is_listed_from_an_earlier_run() {
    let dir = tempfile::tempdir().unwrap();
    let (build, address, http, data_dir, command) = Default::default();
    let node = Node {
        name: "a".into(),
        role: Role::Keeper,
        pid: 7,
        build,
        address,
        http,
        data_dir,
        command,
    };
    let roster = Roster::new(dir.path());
    roster.edit(|nodes| nodes.push(node.clone())).unwrap();
    assert!(!roster.has_entered("a", 7).unwrap());
    let _running = roster.enter(node).unwrap();
    assert!(roster.has_entered("a", 7).unwrap() && !roster.has_entered("b", 7).unwrap());
}
