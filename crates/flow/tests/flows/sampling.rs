//! A mirror that samples is told from forged halves of handshakes.

use seine_flow::Flows;
use seine_model::Addr;

use crate::harness::*;

/// One connection of each client, with the frames that `is_kept` by their places in it.
fn connections(
    clients: std::ops::Range<u32>,
    source: u16,
    mut is_kept: impl FnMut(usize) -> bool,
) -> Vec<Sent> {
    let mut talk = Talk::tcp(7000);
    talk.flags(UP, SYN).flags(DOWN, SYN | ACK).flags(UP, ACK).say(UP, "ask").say(DOWN, "reply");
    let (own, mut trace) = (talk.trace[0].header.src, Vec::new());
    for client in clients {
        for mut sent in (0..5).filter(|&nth| is_kept(nth)).map(|nth| talk.trace[nth].clone()) {
            let header = &mut sent.header;
            *(if header.src == own { &mut header.src } else { &mut header.dst }) = Addr::v4(client);
            header.stamp.source = source;
            trace.push(sent);
        }
    }
    trace
}

fn looks_sampled(parts: &[Vec<Sent>]) -> bool {
    let (config, mut flows) = (config(&[seine_model::EventKind::LoginFailed]), Flows::default());
    let mut trace = parts.concat();
    trace.sort_by_key(|sent| sent.header.stamp);
    trace.iter().for_each(|sent| flows.packet(&config, &sent.packet(), &mut |_| {}));
    flows.take_handshakes().mostly_halved().is_some()
}

fn honest() -> Vec<Sent> {
    connections(100..120, 0, |_| true)
}

fn without_syns() -> Vec<Sent> {
    connections(1000..2000, 0, |nth| nth > 0)
}

#[test]
fn halves_from_forged_addresses_do_not_make_a_mirror_look_sampled() {
    assert!(!looks_sampled(&[honest(), without_syns()]));
}

#[test]
fn a_sampled_mirror_is_named_even_beside_a_sound_one() {
    let mut rng = fastrand::Rng::with_seed(1);
    for one_in in [2, 4, 16] {
        let sampled = connections(1000..9000, 1, |_| rng.u32(..one_in) == 0);
        assert!(looks_sampled(&[honest(), sampled]), "{one_in}");
    }
}

#[test]
#[should_panic(expected = "passes for a sampled mirror")]
fn known_issue_a_forger_of_whole_handshakes_too_passes_for_a_sampled_link() {
    let without_data = connections(200..220, 0, |nth| nth < 2);
    let is_named = looks_sampled(&[honest(), without_syns(), without_data]);
    assert!(!is_named, "it passes for a sampled mirror");
}
