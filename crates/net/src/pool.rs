//! An endpoint's threads. One watches its sockets and its alarm, one stands by, and the others rest.
//!
//! Waking a thread costs far more than most tasks do. So the thread that wakes reads the frames
//! and then runs the tasks that they are for, and another is woken only if that takes long.

use std::collections::BTreeMap;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::thread::Thread;
use std::time::{Duration, Instant};
use std::{io, mem, thread};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::event::epoll::{self, EventFlags};
use rustix::io::Errno;
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::timers::{HELP_AFTER, NEVER};

const EVENTS_PER_WAIT: usize = 256;
const TIMER: Token = Token(usize::MAX - 1);

pub type TaskId = u64;

/// The task that takes the sockets' events.
pub const REACTOR: TaskId = 0;

/// One turn of a task. It returns when the next is due, or `None` if the task has ended.
pub type Turn = Box<dyn FnMut() -> Option<Instant> + Send>;

pub struct Event {
    pub token: Token,
    pub is_read_closed: bool,
}

struct Slot {
    /// `None` while it runs.
    turn: Option<Turn>,
    due: Instant,
    /// A thread that is awake anyway runs it once, up to this long before it is due.
    early: Duration,
    ran_at: Instant,
    is_ending: bool,
}

#[derive(Default)]
struct State {
    slots: BTreeMap<TaskId, Slot>,
    events: Vec<Event>,
    is_watched: bool,
    alarm: Option<Instant>,
    /// Whether the timer runs that wakes a thread which stands by.
    help_is_called: bool,
    /// Only one waits for that timer, which would wake them all.
    has_standby: bool,
    /// The last one is woken first, since its heap and stack are warm.
    resting: Vec<Thread>,
    threads: usize,
    has_stopped: bool,
}

impl State {
    fn waiting(&self) -> impl Iterator<Item = (TaskId, &Slot)> {
        let waits = |(_, slot): &(_, &Slot)| slot.turn.is_some() && !slot.is_ending;
        self.slots.iter().filter(waits).map(|(id, slot)| (*id, slot))
    }

    /// Those that ride along go first, so that what they send leaves with the others' frames. The
    /// reactor takes none along, since it may find only the start of a frame.
    fn next(&self, now: Instant) -> Option<TaskId> {
        let has_ride = self.waiting().any(|(id, slot)| id != REACTOR && slot.due <= now);
        let is_ready = |slot: &Slot| {
            slot.due <= now
                || has_ride && (slot.ran_at + slot.early..now + slot.early).contains(&slot.due)
        };
        let ready = self.waiting().filter(|(_, slot)| is_ready(slot));
        ready.min_by_key(|(_, slot)| (slot.due <= now, slot.due)).map(|(id, _)| id)
    }

    fn needs_thread_at(&self, now: Instant) -> Option<Instant> {
        let at = |slot: &Slot| if slot.due <= now { slot.due + HELP_AFTER } else { slot.due };
        self.waiting().map(|(_, slot)| at(slot)).min()
    }

    fn make_due(&mut self, id: TaskId, now: Instant) {
        self.slots.entry(id).and_modify(|slot| slot.due = slot.due.min(now));
    }
}

pub struct Pool {
    pub registry: Registry,
    timer: OwnedFd,
    help_timer: OwnedFd,
    state: Mutex<State>,
    turn_ended: Condvar,
}

impl Pool {
    pub fn new(registry: Registry) -> io::Result<Self> {
        let new_timer = || timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC);
        let (timer, help_timer) = (new_timer()?, new_timer()?);
        registry.register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        Ok(Self {
            registry,
            timer,
            help_timer,
            state: Mutex::default(),
            turn_ended: Condvar::new(),
        })
    }

    /// Its first turn is due at once.
    pub fn add(&self, id: TaskId, early: Duration, turn: Turn) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state
            .slots
            .insert(id, Slot { turn: Some(turn), due: now, early, ran_at: now, is_ending: false });
        self.set_alarm(&mut state, now);
    }

    /// Starts threads until there are this many.
    pub fn provide(self: &Arc<Self>, threads: usize) -> io::Result<()> {
        let mut state = self.state.lock();
        while state.threads < threads {
            let pool = self.clone();
            thread::Builder::new().name("seine-pool".into()).spawn(move || pool.serve())?;
            state.threads += 1;
        }
        Ok(())
    }

    pub fn task_count(&self) -> usize {
        self.state.lock().slots.len()
    }

    /// Waits for the end of its turn, if it is in one.
    pub fn remove(&self, id: TaskId) {
        let mut state = self.state.lock();
        state.slots.entry(id).and_modify(|slot| slot.is_ending = true);
        while state.slots.get(&id).is_some_and(|slot| slot.turn.is_none()) {
            self.turn_ended.wait(&mut state);
        }
        let slot = state.slots.remove(&id);
        drop(state); // what it owns may use the pool
        drop(slot);
    }

    pub fn wake(&self, id: TaskId) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        state.make_due(id, now);
        self.set_alarm(&mut state, now);
    }

    /// The sockets' events since the last call. A reactor that has more to read never lets its
    /// thread wait, so it must `look` for new ones.
    pub fn take_events(&self, look: bool) -> Vec<Event> {
        let mut events = mem::take(&mut self.state.lock().events);
        if look {
            self.wait(&mut events, Some(&Timespec::default()));
        }
        events
    }

    fn wait(&self, events: &mut Vec<Event>, timeout: Option<&Timespec>) {
        // SAFETY: `registry` keeps it open.
        let epoll = unsafe { BorrowedFd::borrow_raw(self.registry.as_raw_fd()) };
        let mut room = [MaybeUninit::uninit(); EVENTS_PER_WAIT];
        let came = match epoll::wait(epoll, &mut room, timeout) {
            Err(Errno::INTR) => return,
            came => came.expect("the descriptor and the buffer are valid").0,
        };
        let came = came.iter().map(|&epoll::Event { flags, data, .. }| Event {
            token: Token(data.u64() as usize),
            is_read_closed: flags.intersects(EventFlags::HUP | EventFlags::RDHUP),
        });
        events.extend(came.filter(|event| event.token != TIMER));
    }

    fn serve(&self) {
        let mut events = Vec::new();
        let mut state = self.state.lock();
        while !state.has_stopped {
            let now = Instant::now();
            if let Some(id) = state.next(now) {
                self.run(&mut state, id, now);
            } else if state.is_watched {
                self.set_alarm(&mut state, now);
                self.stand_by(&mut state);
            } else {
                if mem::take(&mut state.help_is_called) {
                    ring_after(&self.help_timer, NEVER);
                }
                state.is_watched = true;
                self.set_alarm(&mut state, now);
                MutexGuard::unlocked(&mut state, || self.wait(&mut events, None));
                state.is_watched = false;
                if !events.is_empty() {
                    state.events.append(&mut events);
                    state.make_due(REACTOR, Instant::now());
                }
            }
        }
        state.resting.drain(..).for_each(|thread| thread.unpark());
        [&self.timer, &self.help_timer].into_iter().for_each(|it| ring_after(it, Duration::ZERO));
    }

    fn stand_by(&self, state: &mut MutexGuard<State>) {
        if mem::replace(&mut state.has_standby, true) {
            let me = thread::current();
            state.resting.push(me.clone());
            MutexGuard::unlocked(state, thread::park);
            return state.resting.retain(|thread| thread.id() != me.id());
        }
        if MutexGuard::unlocked(state, || rustix::io::read(&self.help_timer, &mut [0; 8])).is_ok() {
            state.help_is_called = false;
        }
        state.has_standby = false;
    }

    fn run(&self, state: &mut MutexGuard<State>, id: TaskId, now: Instant) {
        let slot = state.slots.get_mut(&id).expect("it was just found");
        (slot.due, slot.ran_at) = (now + NEVER, now);
        let mut turn = slot.turn.take().expect("it was waiting");
        self.set_alarm(state, now);
        self.call_for_help(state, now);
        let next = MutexGuard::unlocked(state, move || turn().map(|due| (due, turn)));
        if let (Some((due, turn)), Some(slot)) = (next, state.slots.get_mut(&id)) {
            // One that is always due takes its place behind the others.
            (slot.due, slot.turn) = (slot.due.min(due.max(Instant::now())), Some(turn));
        } else {
            state.slots.remove(&id);
            state.has_stopped |= id == REACTOR;
        }
        self.turn_ended.notify_all();
    }

    /// While nobody watches, the thread that next does will set it.
    fn set_alarm(&self, state: &mut State, now: Instant) {
        if state.is_watched
            && !state.has_stopped
            && let Some(at) = state.needs_thread_at(now)
            && (state.alarm.replace(at) != Some(at) || at <= now)
        {
            ring_after(&self.timer, at.saturating_duration_since(now));
        }
    }

    fn call_for_help(&self, state: &mut State, now: Instant) {
        if !state.is_watched && !state.help_is_called && state.threads > 1 {
            let at = state.needs_thread_at(now).into_iter().fold(now + HELP_AFTER, Instant::min);
            state.help_is_called = true;
            ring_after(&self.help_timer, at.saturating_duration_since(now));
            if !state.has_standby {
                state.resting.pop().inspect(Thread::unpark);
            }
        }
    }
}

fn ring_after(timer: &OwnedFd, wait: Duration) {
    // Zero would stop the timer.
    let it_value = wait.clamp(Duration::from_nanos(1), NEVER).try_into().unwrap_or_default();
    let setting = Itimerspec { it_interval: Timespec::default(), it_value };
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting)
        .expect("the descriptor and the time are valid");
}
