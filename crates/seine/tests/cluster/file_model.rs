//! A seeded model of one source, whose files grow, overlap, break off, rotate and are copied and
//! compressed, while its runs are killed and sealed. `SEINE_MODEL_SEEDS=5..50` runs other seeds.

use std::fs;
use std::ops::Range;
use std::process::Command;
use std::time::Duration;

use fastrand::Rng;
use serde_json::Value;

use crate::fixture::Lab;
use crate::offline::{Capture, Dir, SECOND_US};

const STEPS: usize = 25;
const FRAME_GAP_US: u64 = 2_000;
const WILD_US: u64 = 50 * 365 * 86_400 * SECOND_US;

/// Two in a row, now and then.
fn is_wild(frame: u64) -> bool {
    frame % 101 >= 99
}

/// Neighbours are swapped, so a file can begin a little before the last one's end.
fn capture(frames: &Range<u64>) -> Vec<u8> {
    let time = |frame: u64| (frame ^ 1) * FRAME_GAP_US + WILD_US * u64::from(is_wild(frame));
    frames.clone().fold(Capture::new(), |file, frame| file.syn(time(frame), frame as u8)).0
}

struct Model {
    lab: Lab,
    rng: Rng,
    /// The frames of each file that is still there, oldest first.
    files: Vec<Range<u64>>,
    shown: u64,
    /// All frames before this have been through a run that ended by itself.
    settled: u64,
    history: Vec<String>,
}

impl Model {
    /// A paced run promises the time of the frame that it waits for, so no earlier one may be to come.
    fn capture_more(&mut self, is_paced: bool) {
        let until = (self.shown + self.rng.u64(8..40)).next_multiple_of(1 + u64::from(is_paced));
        match (self.files.last_mut(), self.rng.u8(..3)) {
            (Some(last), 0) => last.end = until,
            (Some(last), 1) => {
                let overlap = self.rng.u64(last.start..last.end);
                self.files.push(overlap..until);
            }
            _ => self.files.push(self.shown..until),
        }
        self.shown = until;
    }

    fn lose_old_files(&mut self) {
        let spent = match self.settled == self.shown {
            true => self.files.len().saturating_sub(1),
            false => self.files.iter().take_while(|file| file.end < self.settled).count(),
        };
        self.files.drain(..self.rng.usize(..=spent));
    }

    /// As a directory whose names rotate, and as one file. The last may end amid a frame.
    fn write_files(&mut self) {
        let ring = self.lab.path("ring");
        let _ = fs::remove_dir_all(&ring);
        fs::create_dir(&ring).unwrap();
        let mut files = Vec::from_iter(self.files.iter().map(capture));
        let torn = &capture(&(self.shown..self.shown + 1))[24..][..self.rng.usize(..2) * 20];
        files.last_mut().unwrap().extend(torn);
        for (age, bytes) in files.iter().rev().enumerate() {
            let path = ring.join(age.to_string());
            fs::write(&path, bytes).unwrap();
            match self.rng.u8(..6) {
                0 | 1 => assert!(Command::new("gzip").arg(path).status().unwrap().success()),
                2 => fs::write(ring.join(format!("copy{age}")), bytes).unwrap(),
                _ => {}
            }
        }
        fs::write(self.lab.path("joined"), files.concat()).unwrap();
    }

    /// Returns whether there was a source to seal.
    fn seal(&self) -> bool {
        let session = self.lab.status()["sources"][1]["session"].take();
        if self.lab.seine("seal tap").code != 0 {
            return false;
        }
        // A seal ends only the session that it saw, and a killed run's may still be on its way.
        let has_ended = |source: &Value| source["standing"] == "ended";
        let status = self.lab.status_when("the seal", |status| {
            has_ended(&status["sources"][1]) || status["sources"][1]["session"] != session
        });
        if !has_ended(&status["sources"][1]) {
            self.lab.seine("seal tap").exits(0);
            self.lab.status_when("the second seal", |status| has_ended(&status["sources"][1]));
        }
        true
    }

    fn step(&mut self, input: &str) {
        let is_killed = self.rng.u8(..3) == 0;
        self.lose_old_files();
        self.capture_more(is_killed);
        self.write_files();
        let line = format!("ingest -r tap={input} --more");
        self.history.push(format!("{line}, of {:?}", self.files));
        if is_killed {
            let killed = self.lab.spawn(&format!("{line} --pace realtime"));
            std::thread::sleep(Duration::from_millis(self.rng.u64(..150)));
            drop(killed);
            self.history.push("killed".into());
            if self.rng.u8(..3) == 0 && self.seal() {
                self.history.push("sealed".into());
            }
            if self.rng.bool() {
                return;
            }
        }
        let run = self.lab.seine(&format!("{line} --receipt receipt.json"));
        self.history.push(run.stderr);
        assert!(matches!(run.code, 0 | 3), "{}", self.history.join("\n"));
        let receipt = &self.lab.dir.json("receipt.json")["sources"][0];
        let counts = ["accepted_before", "accepted"].map(|count| receipt[count].as_u64().unwrap());
        let sound = (0..self.shown).filter(|&frame| !is_wild(frame)).count() as u64;
        assert_eq!(counts[0] + counts[1], sound, "{}", self.history.join("\n"));
        self.settled = self.shown;
    }
}

#[test]
fn whatever_befalls_its_files_and_runs_a_source_accepts_each_sound_frame_once() {
    let seeds = std::env::var("SEINE_MODEL_SEEDS").unwrap_or("0..3".into());
    let (from, to) = seeds.split_once("..").unwrap();
    for seed in from.parse::<u64>().unwrap()..to.parse().unwrap() {
        let dir = Dir::new().with("hold", Capture::new().syn(0, 1).syn(0, 2).0);
        let lab = Lab::up(dir, "--workers 1 --tune batch_ms=10");
        // It keeps time from passing, so that a seal makes no frame late.
        lab.seine("ingest -r hold --more").exits(0);
        let (rng, history) = (Rng::with_seed(seed), vec![format!("seed {seed}")]);
        let mut model = Model { lab, rng, files: Vec::new(), shown: 0, settled: 0, history };
        let mut input = String::new();
        for _ in 0..STEPS {
            // In another form, an unfinished file may be another file.
            if model.settled == model.shown {
                let order =
                    ["", " --sort", ["", " --sort"][model.rng.usize(..2)]][seed as usize % 3];
                input = format!("{}{order}", ["ring", "joined"][model.rng.usize(..2)]);
            }
            model.step(&input);
        }
    }
}
