//! A list's IPv4 entries match behind a translator.

use seine_rules::Networks;

use crate::scene::{HANDSHAKE, Scene, TALK, addr};

fn is_named(server: &str, own_prefixes: Option<&str>) -> bool {
    let mut scene = Scene::listing("192.0.2.33/32");
    let setting = own_prefixes.map(|it| Networks::network(&format!("nat64={it}")).unwrap());
    scene.rules.settings.extend(setting);
    scene.connect(0, (addr("2001:db8:7::1"), 40_000), (addr(server), 4444), &[&HANDSHAKE, &TALK]);
    scene.named() == ["listed_contact 2001:db8:7::1"]
}

#[test]
fn the_reserved_prefixes_need_no_setting() {
    for server in [
        "64:ff9b::192.0.2.33",
        "64:ff9b:1::192.0.2.33",
        "64:ff9b:1:fffe::192.0.2.33",
        "64:ff9b:1:c000:2:2100::",
        "64:ff9b:1:ab00:c0:2:2100:0",
        "64:ff9b:1:abc0:0:221::",
    ] {
        assert!(is_named(server, None), "{server}");
    }
    for server in ["64:ff9b::192.0.2.34", "64:ff9b:1::192.0.2.34", "2001:db8::192.0.2.33"] {
        assert!(!is_named(server, None), "{server}");
    }
}

/// The addresses are the examples of RFC 6052.
#[test]
fn an_operators_prefix_may_have_any_length() {
    for (prefix, server) in [
        ("2001:db8::/32", "2001:db8:c000:221::"),
        ("2001:db8:100::/40", "2001:db8:1c0:2:21::"),
        ("2001:db8:122::/48", "2001:db8:122:c000:2:2100::"),
        ("2001:db8:122:300::/56", "2001:db8:122:3c0:0:221::"),
        ("2001:db8:122:344::/64", "2001:db8:122:344:c0:2:2100:0"),
        ("2001:db8:122:344::/96,2001:db8::/32", "2001:db8:122:344::192.0.2.33"),
    ] {
        assert!(is_named(server, Some(prefix)) && !is_named(server, None), "{server}");
    }
}

#[test]
fn a_prefix_that_no_translator_has_is_refused() {
    for prefix in ["2001:db8::/80", "192.0.2.0/32"] {
        assert!(Networks::network(&format!("nat64={prefix}")).is_err_and(|it| it.contains("96")));
    }
}

/// A cluster turns a long constant into a list, and `detect` does not.
#[test]
fn a_long_constant_is_no_feed() {
    let members = Vec::from_iter((0..1000).map(|nth| format!("192.0.{}.{}", nth / 250, nth % 250)));
    let text = format!(
        "rule r {{ on flow_started {{ if server in [{}] {{ alert client }} }} }}",
        members.join(",")
    );
    let mut scene = Scene::new();
    scene.rules.files = vec![("r.seine".into(), text)];
    scene.rules = scene.rules.with_long_lists_apart();
    assert_eq!(scene.rules.lists.len(), 1);
    for (client, server) in [("2001:db8::1", "64:ff9b::192.0.2.33"), ("10.0.0.1", "192.0.2.33")] {
        scene.connect(0, (addr(client), 40_000), (addr(server), 80), &[&HANDSHAKE]);
    }
    assert_eq!(scene.named(), ["r 10.0.0.1"]);
}
