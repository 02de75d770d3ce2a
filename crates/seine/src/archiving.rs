//! An archiver's archive: one thread commits, and another deletes and merges, so that no commit waits for that.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use seine_archive::{Archive, Clock, Holdings, Place, Retention, Searcher};
use seine_cluster::message::archive::Stock;
use seine_cluster::{Lot, Now, Shelf};
use seine_detect::wall_clock;
use seine_history::Coverage;
use seine_model::Time;

const TIDY_EVERY: Duration = Duration::from_secs(5);

pub struct Archiving {
    writer: Archive,
    stock: Arc<Mutex<Stock>>,
    clock: SharedClock,
}

#[derive(Clone)]
struct SharedClock(Arc<Mutex<Clock>>, Instant);

impl SharedClock {
    /// It gets this machine's time, and the uptime.
    fn read<T>(&self, read: impl FnOnce(&mut Clock, Time, Duration) -> T) -> T {
        read(&mut self.0.lock().expect("a panic ends the process"), wall_clock(), self.1.elapsed())
    }
}

struct Threads {
    clock: SharedClock,
    commits: mpsc::Sender<Arc<Lot>>,
    outcomes: mpsc::Receiver<Result<Coverage, String>>,
    stock: Arc<Mutex<Stock>>,
}

impl Archiving {
    pub fn open(place: &Place, retention: Retention, memory_bytes: u64) -> anyhow::Result<Self> {
        let clock = SharedClock(Arc::new(Mutex::new(Clock::new(retention.keep))), Instant::now());
        let open = || Archive::open(place).map(|it| it.with_memory(memory_bytes));
        let [dating, deleting, judged] = [(); 3].map(|()| clock.clone());
        let writer = open()?.with_clock(move || dating.read(|it, own, at| it.for_dating(own, at)));
        let mut keeper = open()?.with_clock(move || deleting.read(Clock::for_deleting));
        let last_stored = writer.last_stored()?;
        clock.read(|it, _, _| it.last_stored = last_stored);
        let stock = Arc::new(Mutex::new(Stock { archive: writer.id()?, ..Stock::default() }));
        let shown = stock.clone();
        let tidy = move || {
            // Until a cluster of this build answers, an upgrade may be called off, and the last build must read the log.
            while judged.read(Clock::for_deleting) == 0 {
                thread::sleep(TIDY_EVERY / 50);
            }
            loop {
                let tidied = keeper.tidy(retention).and_then(|it| Ok((it, keeper.id()?)));
                let mut stock = shown.lock().expect("a panic ends the process");
                match tidied {
                    Ok((Holdings { records, bytes, given_up, .. }, archive)) => {
                        let error = judged.read(|it, own, at| it.error(own, at)).map(|seconds| {
                            format!("its clock is {seconds:+} s from the keepers', so files may be kept longer")
                        });
                        *stock = Stock { archive, records, bytes, given_up, error }
                    }
                    Err(error) if stock.error.replace(error.to_string()).is_none() => {
                        tracing::error!(%error, "cannot delete or merge files")
                    }
                    Err(_) => {}
                }
                drop(stock);
                thread::sleep(TIDY_EVERY);
            }
        };
        thread::Builder::new().name("upkeep".into()).spawn(tidy)?;
        Ok(Self { writer, stock, clock })
    }

    pub fn searcher(&self) -> Searcher {
        self.writer.searcher()
    }

    pub fn into_shelf(self, wake: Box<dyn Fn() + Send>) -> Box<dyn Shelf> {
        let Self { mut writer, stock, clock } = self;
        let ((commits, asked), (done, outcomes)) = (mpsc::channel::<Arc<Lot>>(), mpsc::channel());
        let shown = stock.clone();
        let commit = move || {
            for lot in asked {
                let saved = writer.save_into(lot.archive, &lot.timeline, &lot.deliveries).inspect(
                    |coverage| {
                        // Worker nodes stop counting these now.
                        let given_up =
                            &mut shown.lock().expect("a panic ends the process").given_up;
                        *given_up = coverage.given_up().max(*given_up);
                    },
                );
                _ = done.send(saved.map_err(|error| error.to_string()));
                wake();
            }
        };
        let thread = thread::Builder::new().name("commits".into()).spawn(commit);
        thread.expect("a node cannot run without threads");
        Box::new(Threads { clock, commits, outcomes, stock })
    }
}

impl Shelf for Threads {
    fn start(&mut self, _: Now, lot: Arc<Lot>) {
        _ = self.commits.send(lot);
    }

    fn hear_time(&mut self, wall: Time, is_vouched_for: bool) {
        self.clock.read(|it, _, uptime| it.hear(wall, is_vouched_for, uptime));
    }

    fn finished(&mut self, _: Now) -> Option<Result<Coverage, String>> {
        self.outcomes.try_recv().ok()
    }

    fn stock(&self) -> Stock {
        self.stock.lock().expect("a panic ends the process").clone()
    }
}
