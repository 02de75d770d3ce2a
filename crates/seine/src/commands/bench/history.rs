use std::fs::{self, File};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::process::{self, ExitCode};
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::ensure;
use indicatif::HumanCount;
use seine_archive::{Archive, Place, Retention, Searcher, Synthetic};
use seine_drill::process_cpu;
use seine_history::{Delivery, Origin, Record};
use seine_inquiry::{Filter, Piece, Question};
use seine_lists::{Entries, List};
use seine_model::{Hosts, SECOND, Time};

/// Two seconds of a carrier's peak.
const COMMIT_RECORDS: u64 = 2_000_000;
const COMMIT_SPAN: Time = 2 * SECOND;
const TIMED_COMMITS: u64 = 5;
const START: Time = 1_799_064_000 * SECOND;

/// Measure an archive of synthetic flows: one archiver's writes, and searches with cold and warm files
///
/// All records lie in one hour, as at a million flows a second. It fails if an answer is wrong.
#[derive(clap::Args)]
pub struct Args {
    /// How many records to search, in millions; each million takes 25 MB
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(10..=3600))]
    millions: u64,

    /// Where the archive is kept meanwhile; it should be a real disk
    #[arg(long, value_name = "FOLDER", default_value = ".")]
    scratch: PathBuf,

    /// Of the records [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
}

struct Case {
    name: &'static str,
    question: Question,
    /// The records that pass, or for a hunt their contacts, as they were made.
    expected: AtomicU64,
}

impl Case {
    fn count(&self, record: &Record) -> u64 {
        match &self.question {
            Question::Flows { filter, .. } => filter.passes(record).into(),
            Question::Hunt { list, .. } => {
                u64::from(list.prefix_of(record.ends.server.into()).is_some())
                    + u64::from(list.domain_of(record.name.as_bytes()).is_some())
            }
        }
    }
}

fn cases() -> [Case; 5] {
    let name = |rank| {
        let mut name = String::new();
        Synthetic::name(rank, &mut name);
        name
    };
    // One entry in fifty is a server or a name that is in use.
    let rank = |nth: u32| if nth.is_multiple_of(50) { 50_000 + nth } else { 1_000_000 + nth };
    let server = |nth| std::net::IpAddr::from(Synthetic::server(rank(nth), true)).into();
    let prefixes = (0..5_000).map(server).collect();
    let list =
        List::new(Entries { prefixes, domains: (5_000..10_000).map(rank).map(name).collect() });
    let (any, at) = (Filter::default, |addr| Some(Hosts::at(addr, None)));
    let flows = |filter| Question::Flows { filter, only: None };
    let hour = Filter { since: Some(START), until: Some(START + 3600 * SECOND), ..any() };
    [
        ("one host's hour", flows(Filter { host: at(Synthetic::subscriber(1_000)), ..hour })),
        ("one rare peer", flows(Filter { peer: at(Synthetic::server(90_000, true)), ..any() })),
        ("one common peer", flows(Filter { peer: at(Synthetic::server(5_000, true)), ..any() })),
        ("one name", flows(Filter { name: Some(name(90_000)), ..any() })),
        ("a feed of 10,000", Question::Hunt { by_port: false, filter: any(), list }),
    ]
    .map(|(name, question)| Case { name, question, expected: 0.into() })
}

pub fn run(args: &Args) -> anyhow::Result<ExitCode> {
    let folder = tempfile::Builder::new().prefix("seine-bench-").tempdir_in(&args.scratch)?;
    let (place, cases) = (Place::Folder(folder.path().into()), cases());
    let (seed, cores) =
        (args.seed.unwrap_or_else(|| seine_node::random() >> 32), thread::available_parallelism()?);
    let commits = (args.millions * 1_000_000).div_ceil(COMMIT_RECORDS);
    println!("{:<18}seed {seed}, on {cores} cores", "input");

    // Each commit is a shard's, so that several archivers can fill the archive.
    let origin = Origin { cluster: 1, shards: commits as u16 };
    let delivery = |nth: u64| -> [Delivery; 1] {
        let (mut records, start) =
            (Synthetic::new(seed.rotate_left(32) ^ nth), START + nth * COMMIT_SPAN);
        let made =
            records.delivery(nth as u16, start..start + COMMIT_SPAN, COMMIT_RECORDS as usize);
        for case in &cases {
            case.expected
                .fetch_add(made.records.iter().map(|it| case.count(&it)).sum(), Ordering::Relaxed);
        }
        [made]
    };
    let (mut archive, mut took) = (Archive::open(&place)?, [Duration::ZERO; 2]);
    for nth in 0..TIMED_COMMITS {
        let deliveries = delivery(nth);
        let [wall, cpu] = timed(|| Ok(archive.save(origin, &deliveries).map(drop)?))?;
        took = [took[0] + wall, took[1] + cpu];
    }
    let [wall_ns, cpu_ns] =
        took.map(|it| it.as_nanos() as f64 / (TIMED_COMMITS * COMMIT_RECORDS) as f64);
    println!(
        "{:<18}{:.2}M records a second, {cpu_ns:.0} ns of CPU each",
        "one archiver",
        1e3 / wall_ns
    );

    let next = AtomicU64::new(TIMED_COMMITS);
    let fill = || {
        let mut archive = Archive::open(&place)?;
        let mut turns = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed))
            .take_while(|&nth| nth < commits);
        turns.try_for_each(|nth| archive.save(origin, &delivery(nth)).map(drop))
    };
    thread::scope(|scope| {
        let fillers = Vec::from_iter((0..cores.get()).map(|_| scope.spawn(fill)));
        fillers.into_iter().try_for_each(|it| it.join().expect("it does not panic"))
    })?;
    let held = archive.tidy(Retention { keep: Time::MAX, bytes: None })?;
    let each = held.bytes as f64 / held.records as f64;
    println!(
        "{:<18}{} records in {} files, {each:.2} bytes each",
        "archive",
        HumanCount(held.records),
        held.files
    );

    for case in &cases {
        forget_cached(folder.path())?;
        let runs = (0..4).map(|_| timed(|| search(&archive.searcher(), case)));
        let runs = runs.collect::<Result<Vec<_>, _>>()?;
        let seconds =
            Vec::from_iter(runs.iter().map(|[wall, _]| format!("{:.2}", wall.as_secs_f64())));
        let (found, cpu) =
            (HumanCount(case.expected.load(Ordering::Relaxed)), runs[3][1].as_secs_f64());
        let (cold, warm) = (&seconds[0], seconds[1..].join(", "));
        println!("{:<18}cold {cold} s; warm {warm} s; {cpu:.2} s of CPU; {found} found", case.name);
    }
    Ok(ExitCode::SUCCESS)
}

/// By the wall clock, and in CPU time.
fn timed(work: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<[Duration; 2]> {
    let (began, cpu) = (Instant::now(), process_cpu(process::id())?.own);
    work()?;
    Ok([began.elapsed(), process_cpu(process::id())?.own - cpu])
}

fn search(searcher: &Searcher, case: &Case) -> anyhow::Result<()> {
    let mut found = 0;
    _ = searcher.search(&case.question, |piece, _| {
        found += match piece {
            Some(Piece::Flows(records)) => records.len() as u64,
            Some(Piece::Contacts(contacts)) => contacts.iter().map(|it| it.flows).sum(),
            _ => 0,
        };
        ControlFlow::Continue(())
    })?;
    let expected = case.expected.load(Ordering::Relaxed);
    ensure!(found == expected, "{}: {found} were found, and {expected} stored", case.name);
    Ok(())
}

fn forget_cached(path: &Path) -> std::io::Result<()> {
    match path.is_dir() {
        true => fs::read_dir(path)?.try_for_each(|entry| forget_cached(&entry?.path())),
        false => Ok(rustix::fs::fadvise(File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?),
    }
}
