//! Building rules and lists can take seconds of CPU, which alerts must not wait for.

/// Beside one busy thread, this leaves a tenth of a core. With less, a busy neighbour could bar every change.
const NICENESS: i32 = 10;

/// Has this thread, and those that it starts, run mostly when the machine's nodes do not.
pub fn yield_to_nodes() {
    _ = rustix::process::nice(NICENESS);
}

pub fn in_background(job: Box<dyn FnOnce() + Send>) {
    _ = std::thread::Builder::new().name("rules".into()).spawn(|| {
        yield_to_nodes();
        job();
    });
}

#[test]
fn only_the_job_yields() {
    let niceness = || rustix::process::getpriority_process(None).unwrap();
    let (before, (tell, hear)) = (niceness(), std::sync::mpsc::channel());
    in_background(Box::new(move || tell.send(niceness()).unwrap()));
    assert_eq!((hear.recv().unwrap(), niceness()), ((before + NICENESS).min(19), before));
}
