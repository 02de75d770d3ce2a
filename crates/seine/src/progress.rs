//! A line on standard error with the rate and the time left. It shows only on a terminal.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use indicatif::{HumanCount, ProgressBar, ProgressStyle};

use crate::args::Input;

#[derive(Clone)]
pub struct Progress {
    bar: ProgressBar,
    /// What the files' format adds to each frame.
    record_bytes: u64,
}

impl Progress {
    pub fn new(inputs: &[Input]) -> Self {
        let plain = inputs.iter().map(|input| plain_capture(input.path()?));
        let sizes: Option<Vec<_>> = plain.collect();
        let (bar, template) = match &sizes {
            Some(sizes) => (
                ProgressBar::new(sizes.iter().map(|size| size.file_bytes).sum()),
                "{bar:24} {percent:>3}%  {msg}, {eta} left",
            ),
            None => (ProgressBar::no_length(), "{spinner} {msg}, {elapsed} so far"),
        };
        let style = ProgressStyle::with_template(template).expect("both templates are valid");
        let record_bytes = sizes.iter().flatten().map(|size| size.record_bytes).min().unwrap_or(0);
        Self { bar: bar.with_style(style), record_bytes }
    }

    /// Takes totals over all sources. Call it at most a few hundred times a second.
    pub fn update(&self, frames: u64, captured_bytes: u64) {
        if !self.bar.is_hidden() {
            let rate = rate(frames, self.bar.elapsed().as_secs_f64());
            self.bar.set_message(format!("{} frames, {rate}", HumanCount(frames)));
            self.bar.set_position(captured_bytes + frames * self.record_bytes);
        }
    }

    /// Takes the line away while `print` writes to the terminal.
    pub fn suspend<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.suspend(print)
    }

    pub fn finish(&self) {
        self.bar.finish_and_clear();
    }
}

/// Packets a second, such as `12.3 Mpps`.
pub fn rate(frames: u64, seconds: f64) -> String {
    match frames as f64 / seconds.max(1e-6) {
        rate @ 1e6.. => format!("{:.1} Mpps", rate / 1e6),
        rate @ 1e3.. => format!("{:.1} kpps", rate / 1e3),
        rate => format!("{rate:.0} pps"),
    }
}

struct Size {
    file_bytes: u64,
    record_bytes: u64,
}

/// `None` unless the file's size says how much there is to read.
fn plain_capture(path: &Path) -> Option<Size> {
    let (mut file, mut magic) = (File::open(path).ok()?, [0; 4]);
    file.read_exact(&mut magic).ok()?;
    let record_bytes = match magic {
        [0xa1, 0xb2, ..] | [.., 0xb2, 0xa1] => 16,
        // A pcapng packet block, with its mean padding.
        [0x0a, 0x0d, 0x0d, 0x0a] => 34,
        _ => return None,
    };
    Some(Size { file_bytes: file.metadata().ok()?.len(), record_bytes })
}
