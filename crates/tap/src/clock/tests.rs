use super::*;

const EPOCH: Time = 1_800_000_000 * SECOND;
const HOUR: i64 = 3_600 * SECOND as i64;

/// A machine beside a cluster whose time is the true one.
struct Machine {
    clock: TapClock,
    uptime: Duration,
    wall_error: i64,
    latest: Time,
}

impl Machine {
    fn new(wall_error: i64) -> Self {
        let wall = EPOCH.saturating_add_signed(wall_error);
        let clock = TapClock::new(Now { uptime: Duration::ZERO, wall }, Default::default());
        Self { clock, uptime: Duration::ZERO, wall_error, latest: 0 }
    }

    fn truth(&self) -> Time {
        EPOCH + self.uptime.as_nanos() as Time
    }

    fn wait(&mut self, span: Duration) {
        self.uptime += span;
        let wall = self.truth().saturating_add_signed(self.wall_error);
        self.clock.read_wall(Now { uptime: self.uptime, wall });
    }

    fn exchange(&mut self, there: Duration, back: Duration, cluster_error: i64) -> Option<i64> {
        let (asked_at, held) = (self.uptime, ms(200));
        self.wait(there + held);
        let sent = self.truth().saturating_add_signed(cluster_error);
        self.wait(back);
        self.clock.hear(TimeReading { sent, held, blur: 0 }, asked_at, self.uptime)
    }

    fn exchange_quickly(&mut self) -> Option<i64> {
        self.exchange(Duration::from_micros(200), Duration::from_micros(200), 0)
    }

    /// How wrong the time of a frame is that comes now.
    fn frame_error(&mut self) -> i64 {
        let (truth, stamp) = (self.truth(), self.truth().saturating_add_signed(self.wall_error));
        self.wait(ms(10));
        let time_now = self.clock.time_at(self.uptime);
        let possible = self.latest.max(time_now - SECOND / 5)..=time_now + SECOND / 10;
        let time = self.clock.plain_time(stamp, &possible);
        self.latest = time.unwrap_or_else(|| self.clock.time_after_jump(stamp, &possible));
        self.clock.catch_up(self.uptime);
        self.latest.wrapping_sub(truth) as i64
    }
}

#[test]
fn a_right_clock_keeps_its_stamps_whatever_the_delays() {
    let mut machine = Machine::new(0);
    assert_eq!(machine.exchange_quickly(), Some(0));
    for (there, back) in [(0, 12_000), (12_000, 0), (600, 600), (1, 30), (30, 1)] {
        machine.exchange(ms(there), ms(back), 0);
        assert_eq!((machine.frame_error(), machine.clock.error()), (0, 0));
    }
}

#[test]
fn a_wrong_clock_is_measured_and_corrected() {
    for error in [2 * SECOND as i64, -2 * SECOND as i64, HOUR, -HOUR, 30 * MILLISECOND] {
        let mut machine = Machine::new(error);
        // The first exchange includes making the connection.
        let shifts = [machine.exchange(ms(400), ms(1), 0), machine.exchange_quickly()];
        (0..3).for_each(|_| _ = machine.exchange_quickly());
        assert!(shifts.iter().any(Option::is_some));
        assert!(machine.frame_error().abs() < MILLISECOND, "{error}");
        assert!((machine.clock.error() - error).abs() < MILLISECOND, "{error}");
    }
}

#[test]
fn the_quickest_trip_each_way_sets_a_wrong_clock() {
    for error in [2 * SECOND as i64, -2 * SECOND as i64] {
        let mut machine = Machine::new(error);
        for (there, back) in [(900, 3_000), (300, 5_000), (4_000, 300), (9_000, 700)] {
            machine.exchange(Duration::from_micros(there), Duration::from_micros(back), 0);
        }
        assert_eq!((machine.frame_error(), machine.clock.error()), (0, error));
    }
}

#[test]
fn a_jump_moves_no_frame_and_leaves_no_trace() {
    for jump in [HOUR, -HOUR, 2 * SECOND as i64, -2 * SECOND as i64] {
        let mut machine = Machine::new(0);
        machine.exchange(ms(0), ms(5), 0);
        for error in [jump, 0] {
            machine.wall_error = error;
            assert!((0..200).all(|_| machine.frame_error() == 0), "{jump}");
            (0..3).for_each(|_| _ = machine.exchange(ms(0), ms(5), 0));
            assert_eq!(machine.clock.error(), error);
        }
    }
}

#[test]
fn a_small_jump_is_corrected_within_moments() {
    for jump in [60 * MILLISECOND, -500 * MILLISECOND] {
        let mut machine = Machine::new(0);
        machine.exchange_quickly();
        machine.wall_error = jump;
        let errors: Vec<_> = (0..40).map(|_| machine.frame_error()).collect();
        assert_eq!(errors[25..], [0; 15], "{jump}");
    }
}

#[test]
fn a_tap_that_is_out_of_step_leaps_after_the_cluster_and_creeps_back() {
    let mut machine = Machine::new(0);
    machine.exchange_quickly();
    let mut follow = |cluster_error, exchanges| {
        (0..exchanges).for_each(|_| _ = machine.exchange(ms(0), ms(0), cluster_error));
        machine.clock.time_at(machine.uptime).wrapping_sub(machine.truth()) as i64
    };
    assert_eq!(follow(SECOND as i64, 1), 0, "one reading is no proof");
    assert_eq!(follow(SECOND as i64, 1), SECOND as i64);
    assert_eq!(follow(0, 20), SECOND as i64);
    assert!((1..SECOND as i64).contains(&follow(0, 20)));
    assert_eq!(follow(0, 200), 0);
}
