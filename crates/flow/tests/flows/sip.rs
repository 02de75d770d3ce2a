//! SIP over UDP, where one exchange can take several flows.

use seine_model::EventKind::*;
use seine_model::proto;

use crate::harness::*;

/// A client registers with a wrong password and then the right one. `ports` gives those from which each
/// request comes, and to which its response goes. Every datagram is sent twice.
fn registration(ports: fn(u16) -> [u16; 2]) -> Talk {
    let mut talk = Talk::new(proto::UDP, 5060);
    for (nth, status) in (0..).zip([401, 401, 200]) {
        let head = format!("t: <sip:ann@x>\r\ni: call\r\nCSeq: {nth} REGISTER\r\n");
        let proof = format!("Authorization: Digest username=ann, nonce={nth}, response={nth}\r\n");
        let request =
            format!("REGISTER sip:x SIP/2.0\r\n{head}{}\r\n", if nth > 0 { &proof } else { "" });
        let response = format!(
            "SIP/2.0 {status} x\r\n{head}WWW-Authenticate: Digest nonce={}\r\n\r\n",
            nth + 1
        );
        for (step, (port, text)) in (4 * u64::from(nth)..)
            .zip(ports(nth).into_iter().zip([request, response]).cycle().take(4))
        {
            talk.ends.client_port = port;
            talk.at(step * 300).say(step % 2 == 0, text);
        }
    }
    talk
}

#[test]
fn an_exchange_is_judged_whatever_ports_it_takes() {
    let ways: [fn(u16) -> [u16; 2]; 4] =
        [|_| [5060; 2], |_| [51_000, 5060], |nth| [51_000 + nth; 2], |nth| [51_000 + nth, 5060]];
    for ports in ways {
        let events =
            registration(ports).run(&config(&[LoginFailed, LoginSucceeded, ContactMissed])).0;
        assert!(events.iter().all(|seen| seen.ends.client == CLIENT), "{events:?}");
        let logins = events.iter().filter(|seen| seen.text == b"ann").map(|seen| seen.kind);
        assert_eq!(Vec::from_iter(logins), [LoginFailed, LoginSucceeded], "{:?}", ports(1));
    }
}

#[test]
fn responses_that_nobody_asked_for_are_tries_and_no_logins() {
    let mut talk = registration(|nth| [51_000, 5060 + nth]);
    talk.trace.retain(|sent| sent.header.src == SERVER);
    assert_eq!(talk.events(&[LoginFailed, LoginSucceeded]), []);
    assert_eq!(talk.events(&[ContactMissed]).len(), 3);
}
