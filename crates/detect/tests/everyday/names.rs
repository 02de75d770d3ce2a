//! Empty answers, and long names that hold no data.

use fastrand::Rng;

use crate::scene::{NOBODY, Scene, addr, after, udp};

const A: u16 = 1;
const TXT: u16 = 16;
const AAAA: u16 = 28;
const HTTPS: u16 = 65;
const BASE_36: &[u8] = b"abcdefghijklmnopqrstuvwxyz0123456789";

/// A response's flags, and how many answers it has.
const RECORD: (u16, u16) = (0x8180, 1);
const EMPTY: (u16, u16) = (0x8180, 0);
const REFERRAL: (u16, u16) = (0x8000, 0);

fn random(rng: &mut Rng, alphabet: &[u8], len: usize) -> String {
    (0..len).map(|_| char::from(alphabet[rng.usize(..alphabet.len())])).collect()
}

fn message((flags, answers): (u16, u16), name: &str, kind: u16) -> Vec<u8> {
    let mut bytes = [7, flags, 1, answers, 0, 0].map(u16::to_be_bytes).concat();
    for label in name.split('.').chain([""]) {
        bytes.extend([&[label.len() as u8], label.as_bytes()].concat());
    }
    [bytes, [kind, 1].map(u16::to_be_bytes).concat()].concat()
}

/// The numbers of a client and of a server.
type Hosts = (u32, u32);

fn look_up(scene: &mut Scene, ms: u32, hosts: Hosts, (name, kind): (&str, u16), reply: (u16, u16)) {
    let client = (after(addr("10.0.0.1"), hosts.0), 20_000 + (ms % 40_000) as u16);
    let server = (after(addr("192.0.2.53"), hosts.1), 53);
    scene.at(ms, udp(client, server, &message((0x100, 0), name, kind)));
    scene.at(ms + 30, udp(server, client, &message(reply, name, kind)));
}

/// So many random names in 40 s.
fn tenants(count: u32, mut ask: impl FnMut(&mut Scene, &mut Rng, u32, &str)) -> Vec<String> {
    let (mut scene, rng) = (Scene::new(), &mut Rng::with_seed(count.into()));
    for nth in 0..count {
        let name = random(rng, BASE_36, 12) + ".cloud.example";
        ask(&mut scene, rng, nth * 40_000 / count, &name);
    }
    scene.named()
}

#[test]
fn random_names_with_empty_answers_of_any_type_are_a_flood() {
    for (kind, reply) in [(A, EMPTY), (AAAA, EMPTY), (TXT, EMPTY), (HTTPS, (0x8400, 0))] {
        let named =
            tenants(800, |scene, _, ms, name| look_up(scene, ms, (0, 0), (name, kind), reply));
        assert!(named.contains(&"domain_flood 10.0.0.1".into()), "{kind}: {named:?}");
    }
}

#[test]
fn good_look_ups_do_not_hide_it_nor_do_many_bots() {
    let among_others = tenants(800, |scene, _, ms, name| {
        look_up(scene, ms, (0, 0), (name, A), EMPTY);
        (1..4).for_each(|nth| look_up(scene, ms + nth, (0, 0), ("www.cloud.example", A), RECORD));
    });
    assert_eq!(among_others, ["subdomain_flood 10.0.0.1"]);
    let shared = tenants(2500, |scene, rng, ms, name| {
        look_up(scene, ms, (rng.u32(..40), 0), (name, AAAA), EMPTY);
    });
    assert!(matches!(&shared[..], [one] if one.starts_with("domain_flood")), "{shared:?}");
}

#[test]
fn real_names_may_lack_some_types_whichever_server_is_asked_first() {
    for (servers, kinds) in [(1, [AAAA, HTTPS, A]), (1, [A, AAAA, HTTPS]), (4, [AAAA, A, HTTPS])] {
        let named = tenants(2000, |scene, rng, ms, name| {
            for (nth, kind) in (0..).zip(kinds) {
                let reply = if kind == A { RECORD } else { EMPTY };
                look_up(scene, ms + nth, (0, rng.u32(..servers)), (name, kind), reply);
            }
        });
        assert_eq!(named, NOBODY, "{servers} {kinds:?}");
    }
}

#[test]
fn a_referral_is_a_good_answer() {
    let named = tenants(800, |scene, _, ms, name| look_up(scene, ms, (0, 0), (name, A), REFERRAL));
    assert_eq!(named, NOBODY);
}

type Name = fn(&mut Rng) -> String;

/// 300 such names in 45 s, after plain ones at this server.
fn long_names(name: Name, resolver: u32, snap_bytes: usize) -> Vec<String> {
    let (mut scene, rng) = (Scene::new(), &mut Rng::with_seed(1));
    scene.snap_bytes = snap_bytes;
    (0..2).for_each(|ms| look_up(&mut scene, ms, (0, resolver), ("www.example.com", A), RECORD));
    (0..300)
        .for_each(|nth| look_up(&mut scene, 200_000 + nth * 150, (0, 0), (&name(rng), A), RECORD));
    scene.named()
}

fn hex(rng: &mut Rng, len: usize) -> String {
    random(rng, b"0123456789abcdef", len)
}

#[test]
fn labels_that_a_provider_hands_out_are_no_data_at_the_clients_resolver() {
    let handed_out: [Name; 3] = [
        |rng| format!("192-0-2-{}.k51{}.libp2p.direct", rng.u8(..), random(rng, BASE_36, 59)),
        |rng| format!("bafy{}.ipfs.dweb.link", random(rng, BASE_36, 55)),
        |rng| format!("{}-{}.us-east-1.elb.amazonaws.com", hex(rng, 32), rng.u32(1 << 30..)),
    ];
    for name in handed_out {
        assert_eq!(long_names(name, 0, usize::MAX), NOBODY);
        assert_eq!(long_names(name, 1, usize::MAX), ["dns_tunnel 10.0.0.1"], "at its own server");
    }
}

#[test]
fn such_a_suffix_hides_no_other_data() {
    let tunnels: [Name; 3] = [
        |rng| format!("192-0-2-1.{}.tunnel.example", hex(rng, 62)),
        |rng| format!("{}.k51{}.libp2p.direct", hex(rng, 60), hex(rng, 8)),
        |rng| hex(rng, 60) + ".com",
    ];
    for name in tunnels {
        assert_eq!(long_names(name, 0, usize::MAX), ["dns_tunnel 10.0.0.1"]);
    }
}

fn region(rng: &mut Rng) -> &'static str {
    ["us-east-1", "us-west-2", "eu-west-1", "eu-central-1", "ap-southeast-2"][rng.usize(..5)]
}

/// An IPv4 packet has 41 bytes before the first of its name.
const SNAPS: [usize; 9] = [54, 82, 86, 94, 104, 114, 126, 136, 146];

#[test]
fn honest_long_names_may_be_cut_anywhere() {
    let honest: [Name; 6] = [
        |rng| format!("{}-{}.{}.elb.amazonaws.com", hex(rng, 32), rng.u32(..), region(rng)),
        |rng| {
            format!("internal-{}-{}.{}.elb.amazonaws.com", hex(rng, 32), rng.u32(..), region(rng))
        },
        |rng| {
            let (app, id, number) = (random(rng, BASE_36, 8), hex(rng, 10), rng.u32(..));
            format!("dualstack.k8s-default-{app}-{id}-{number}.{}.elb.amazonaws.com", region(rng))
        },
        |rng| hex(rng, 32) + "-measures-the-nearest-cache.edge.eu-central-1.cdn.example",
        |rng| {
            let (id, zone) = (hex(rng, 16), random(rng, BASE_36, 8));
            format!(
                "vpce-0{id}-{zone}.vpce-svc-0123456789abcdef0.{}.vpce.amazonaws.com",
                region(rng)
            )
        },
        |rng| format!("192-0-2-{}.k51{}.libp2p.direct", rng.u8(..), random(rng, BASE_36, 59)),
    ];
    let cases = (0..honest.len()).flat_map(|nth| SNAPS.map(|snap| (nth, snap)));
    let named = cases.filter(|&(nth, snap)| !long_names(honest[nth], 0, snap).is_empty());
    assert_eq!(Vec::from_iter(named), []);
}

#[test]
fn a_tunnels_may_not() {
    let tunnels: [Name; 4] = [
        |rng| hex(rng, 60) + ".t.example",
        |rng| format!("{}.{}.t.example", hex(rng, 50), hex(rng, 50)),
        |rng| {
            format!("{}-{}.{}.{}.t.example", hex(rng, 30), hex(rng, 30), hex(rng, 60), hex(rng, 60))
        },
        |rng| hex(rng, 60) + ".under-a-long-domain-of-its-own.that-passes-for-a-cloud.example",
    ];
    let cases = (0..tunnels.len()).flat_map(|nth| SNAPS[1..].iter().map(move |&snap| (nth, snap)));
    let missed = cases.filter(|&(nth, snap)| long_names(tunnels[nth], 0, snap).is_empty());
    assert_eq!(Vec::from_iter(missed), []);
}

/// As [`long_names`], over either family, with a record of EDNS that has so many bytes of options.
fn cut_queries(name: Name, (is_v6, options): (bool, Option<u8>), shown: usize) -> Vec<String> {
    let (mut scene, rng) = (Scene::new(), &mut Rng::with_seed(2));
    let [client, server] =
        if is_v6 { ["2001:db8::1", "2001:db8::53"] } else { ["10.0.0.1", "192.0.2.53"] }.map(addr);
    scene.snap_bytes = shown.saturating_add(if is_v6 { 61 } else { 41 });
    for nth in 0..302 {
        let name = if nth < 2 { "www.example.com".into() } else { name(rng) };
        let (mut query, client) = (message((0x100, 0), &name, A), (client, 20_000 + nth as u16));
        if let Some(len) = options {
            query[11] = 1;
            query.extend([0, 0, 41, 4, 208, 0, 0, 0, 0, 0, len].into_iter().chain(0..len));
        }
        scene.at(nth * 150, udp(client, (server, 53), &query));
        scene.at(nth * 150 + 30, udp((server, 53), client, &message(RECORD, &name, A)));
    }
    scene.named()
}

fn uuid(rng: &mut Rng) -> String {
    [8, 4, 4, 4, 12].map(|len| hex(rng, len)).join("-")
}

/// A snap length adds no alert to what the whole names raise.
#[test]
fn nor_do_other_honest_names_families_or_options_matter() {
    let honest: [Name; 11] = [
        |rng| format!("{}-{}.{}.elb.amazonaws.com", hex(rng, 32), rng.u32(..), region(rng)),
        |rng| format!("{}-{}.elb.{}.amazonaws.com", hex(rng, 32), hex(rng, 16), region(rng)),
        |rng| format!("{}.gr7.{}.eks.amazonaws.com", hex(rng, 32), region(rng)),
        |rng| format!("{}.lambda-url.{}.on.aws", random(rng, BASE_36, 32), region(rng)),
        |rng| format!("{}.privatelink.westeurope.inference.ml.azure.example", uuid(rng)),
        |rng| format!("{}.profile.fra56-p{}.cloudfront.net", hex(rng, 33), rng.u8(..9)),
        |rng| {
            let ids = [13, 16].map(|len| random(rng, BASE_36, len));
            format!("p4-{}-{}-{}-i1-v6exp3.v4.metric.gstatic.com", ids[0], ids[1], rng.u16(..))
        },
        |rng| Vec::from_iter((0..32).map(|_| hex(rng, 1))).join(".") + ".ip6.arpa",
        |rng| format!("{}.malware.hash.cymru.com", hex(rng, 40)),
        |rng| format!("{}.r2.cloudflarestorage.com", hex(rng, 32)),
        |rng| {
            let service = "checkout-frontend-canary.production-payments-europe.svc.cluster.local";
            format!("pod-{}.{service}.{}.compute.internal", hex(rng, 10), region(rng))
        },
    ];
    let mut named = Vec::new();
    for (nth, name) in honest.into_iter().enumerate() {
        for form in [(false, None), (true, Some(12)), (false, Some(40))] {
            let whole = cut_queries(name, form, usize::MAX);
            let cuts = [13, 33, 41, 45, 53, 63, 73, 85, 105].into_iter();
            let worse = cuts.filter(|&shown| cut_queries(name, form, shown).len() > whole.len());
            named.extend(worse.map(|shown| (nth, form, shown)));
        }
    }
    assert_eq!(named, []);
}
