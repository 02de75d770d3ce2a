//! LDAP, VNC and SNMP, in the ways that the recorded clients do not speak them.

use seine_model::EventKind::{LoginFailed, LoginPutOff};
use seine_model::{Packet, proto};

use crate::harness::*;
use crate::sip::over_udp;

/// With `padding` needless bytes in its length, as Windows writes it.
fn element(tag: u8, padding: usize, parts: &[&[u8]]) -> Vec<u8> {
    let content = parts.concat();
    let len = match (padding, content.len()) {
        (0, len @ ..128) => vec![len as u8],
        (_, len) => {
            [&[0x82 + padding as u8][..], &vec![0; padding], &(len as u16).to_be_bytes()].concat()
        }
    };
    [&[tag], &len[..], &content].concat()
}

fn message(id: u8, padding: usize, operation: u8, parts: &[&[u8]]) -> Vec<u8> {
    element(0x30, padding, &[&[2, 1, id], &element(operation, padding, parts)])
}

fn bind(id: u8, padding: usize, name: &str, authentication: &[u8]) -> Vec<u8> {
    message(
        id,
        padding,
        0x60,
        &[&[2, 1, 3], &element(4, padding, &[name.as_bytes()]), authentication],
    )
}

fn simple(password: &str) -> Vec<u8> {
    element(0x80, 0, &[password.as_bytes()])
}

fn result(id: u8, code: u8) -> Step {
    down(message(id, 2, 0x61, &[&[10, 1, code, 4, 0], &element(4, 0, &[b"Words"])]))
}

#[test]
fn binds_are_paired_by_their_ids_among_other_operations() {
    for padding in [0, 2, 6] {
        let search = message(2, padding, 0x63, &[&bind(9, 0, "decoy", &simple("x"))]);
        let binds = [
            bind(1, padding, "ann", &simple("secret")),
            search,
            bind(3, padding, "bob", &simple("y")),
        ];
        let script = [up(binds.concat()), result(3, 0), result(1, 49)];
        check(389, &script, &["+bob", "-ann"]);
        check_every_cut(3268, &script, 2, &["+bob", "-ann"]);
        check_forgets(389, &script, "secret");
    }
}

#[test]
fn only_a_judged_password_is_an_ldap_login() {
    let sasl = |name: &str, token: &[u8]| {
        element(0xa3, 2, &[&element(4, 0, &[name.as_bytes()]), &element(4, 0, &[token])])
    };
    let ntlm =
        [&b"NTLMSSP\0\x03\0\0\0"[..], &[0; 24], &[3, 0, 3, 0, 64, 0, 0, 0], &[0; 20], b"eve"]
            .concat();
    let cases: [(Vec<u8>, u8, &[&str]); 14] = [
        (simple(""), 0, &[]),
        (simple("x"), 51, &[]),
        (sasl("GSSAPI", &[7; 3000]), 49, &[]),
        (sasl("EXTERNAL", b""), 0, &[]),
        (sasl("ANONYMOUS", b"trace"), 0, &[]),
        (element(0xa3, 0, &[&element(4, 2, &[b"anonymous"])]), 0, &[]),
        (sasl("NTLM", b"NTLMSSP\0\x01\0\0\0"), 49, &[]),
        (sasl("NTLM", &ntlm), 49, &["-eve"]),
        (element(0x89, 0, &[]), 0, &[]),
        (element(0x8a, 2, &[b"NTLMSSP\0\x01\0\0\0"]), 0, &[]),
        (sasl("DIGEST-MD5", b""), 14, &[]),
        (sasl("DIGEST-MD5", b"response=1"), 49, &["-"]),
        (sasl("GSS-SPNEGO", &ntlm), 49, &["-eve"]),
        (element(0x8b, 0, &[&ntlm]), 0, &["+eve"]),
    ];
    for (authentication, code, expected) in cases {
        check(389, &[up(bind(1, 0, "ann", &authentication)), result(1, code)], expected);
    }
}

#[test]
fn a_step_of_ntlm_is_no_login_where_only_the_server_is_seen() {
    let logins = |matched: &[u8]| {
        let (readers, mut found) = (readers(&[]), Vec::new());
        let reply = message(1, 2, 0x61, &[&[10, 1, 0], &element(4, 0, &[matched]), &[4, 0]]);
        let context = seine_protocols::Context { is_one_way: true, ..Default::default() };
        readers
            .open(389)
            .data(&readers, false, &reply, context, &mut |it| found.push(describe(it)));
        found
    };
    assert_eq!(logins(b""), ["+"]);
    assert_eq!(logins(b"NTLMSSP\0\x02\0\0\0"), [""; 0]);
}

#[test]
fn a_lock_out_of_vnc_judges_no_password() {
    let script = [down(b"RFB 003.003\n\0\0\0\0\0\0\0\x1aToo many security failures")];
    check_with(&readers_of(&[LoginFailed, LoginPutOff]), 5900, &script, &["~"]);
}

#[test]
fn a_refusal_counts_though_its_bind_was_disguised() {
    check(389, &[up(&bind(1, 100, "ann", &simple("x"))[2..]), result(1, 49)], &["-"]);
}

#[test]
fn each_version_of_vnc_gives_its_verdict() {
    let with = |types: &[u8], choice: &[u8], rest: &[u8], expected| {
        let version = "RFB 003.008\n";
        let start = [down(version), up(version), down(types), up(choice)];
        let script = [&start[..], &[down([7; 16]), up("0123456789abcdef"), down(rest)]].concat();
        check(5901, &script, expected);
        check_forgets(5901, &script, "0123456789");
    };
    with(&[0, 0, 0, 2], &[], &[0, 0, 0, 1], &["-"]);
    with(&[0, 0, 0, 2], &[], &[0; 4], &["+"]);
    with(&[2, 1, 2], &[2], b"\0\0\0\x01\0\0\0\x02No", &["-"]);
    with(&[2, 1, 2], &[1], &[0; 4], &[]);
    with(&[0, 0, 0, 1], &[], &[0; 4], &[]);
    with(b"\0\0\0\0\x1aToo many security failures", &[], &[], &[]);
    with(b"\0\0\0\0\x14Too many connections", &[], &[], &[]);
}

fn snmp(community: &str, padding: usize, kind: u8) -> Vec<u8> {
    let community = element(4, padding, &[community.as_bytes()]);
    element(
        0x30,
        padding,
        &[&[2, 1, 1], &community, &element(kind, padding, &[&[2, 1, 7], &[0; 200]])],
    )
}

#[test]
fn requests_and_responses_of_snmp_are_read_on_any_port_and_traps_are_not() {
    for (port, padding) in [(161, 0), (16_100, 2)] {
        let script = [0xa0, 0xa1, 0xa3, 0xa5, 0xa4, 0xa7].map(|kind| up(snmp("a", padding, kind)));
        assert_eq!(over_udp(port, &script), ["community_sent"; 4]);
        assert_eq!(over_udp(port, &[down(snmp("a", padding, 0xa2))]), ["community_accepted"]);
    }
}

#[test]
fn a_community_is_the_same_for_each_vlan() {
    let digest = |community| {
        let (payload, mut digests) = (snmp(community, 0, 0xa0), Vec::new());
        let packet = Packet { proto: proto::UDP, ..segment(161, true, &payload) };
        readers(&[]).datagram(&packet, Default::default(), &mut |finding| {
            digests.push(finding.data.field("password").unwrap().number());
        });
        digests[0]
    };
    assert_eq!(digest("public"), digest("public@20"));
    assert_ne!(digest("public"), digest("public20"));
}
