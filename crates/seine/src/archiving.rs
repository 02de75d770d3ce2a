//! An archiver's archive: one thread commits, and another deletes and merges, so that no commit waits for that.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use seine_archive::{Archive, Holdings, Place, Retention, Searcher};
use seine_cluster::message::archive::Stock;
use seine_cluster::{Now, Shelf};
use seine_history::{Coverage, Delivery, Origin};

const TIDY_EVERY: Duration = Duration::from_secs(5);

pub struct Archiving {
    writer: Archive,
    stock: Arc<Mutex<Stock>>,
}

struct Threads {
    commits: mpsc::Sender<(Origin, Arc<[Delivery]>)>,
    outcomes: mpsc::Receiver<Result<Coverage, String>>,
    stock: Arc<Mutex<Stock>>,
}

impl Archiving {
    pub fn open(place: &Place, retention: Retention) -> anyhow::Result<Self> {
        let (writer, mut keeper) = (Archive::open(place)?, Archive::open(place)?);
        let stock = Arc::new(Mutex::new(Stock { archive: writer.id()?, ..Stock::default() }));
        let shown = stock.clone();
        let tidy = move || {
            loop {
                let tidied = keeper.tidy(retention).and_then(|it| Ok((it, keeper.id()?)));
                let mut stock = shown.lock().expect("a panic ends the process");
                match tidied {
                    Ok((Holdings { records, bytes, given_up, .. }, archive)) => {
                        *stock = Stock { archive, records, bytes, given_up, error: None }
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
        Ok(Self { writer, stock })
    }

    pub fn searcher(&self) -> Searcher {
        self.writer.searcher()
    }

    pub fn into_shelf(self, wake: Box<dyn Fn() + Send>) -> Box<dyn Shelf> {
        let Self { mut writer, stock } = self;
        let ((commits, asked), (done, outcomes)) =
            (mpsc::channel::<(_, Arc<[_]>)>(), mpsc::channel());
        let shown = stock.clone();
        let commit = move || {
            for (origin, deliveries) in asked {
                let saved = writer.save(origin, &deliveries).inspect(|coverage| {
                    // Worker nodes stop counting these now.
                    let given_up = &mut shown.lock().expect("a panic ends the process").given_up;
                    *given_up = coverage.given_up().max(*given_up);
                });
                _ = done.send(saved.map_err(|error| error.to_string()));
                wake();
            }
        };
        let thread = thread::Builder::new().name("commits".into()).spawn(commit);
        thread.expect("a node cannot run without threads");
        Box::new(Threads { commits, outcomes, stock })
    }
}

impl Shelf for Threads {
    fn start(&mut self, _: Now, origin: Origin, deliveries: Arc<[Delivery]>) {
        _ = self.commits.send((origin, deliveries));
    }

    fn finished(&mut self, _: Now) -> Option<Result<Coverage, String>> {
        self.outcomes.try_recv().ok()
    }

    fn stock(&self) -> Stock {
        self.stock.lock().expect("a panic ends the process").clone()
    }
}
