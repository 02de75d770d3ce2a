//! Feeds as they are published, and searches against a plain scan.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use ipnet::IpNet;
use seine_lists::{Entries, Feed, List};

fn read(text: &str, column: Option<&str>) -> Result<List, String> {
    Feed::read(text.as_bytes(), column).map(|feed| feed.list).map_err(|error| error.to_string())
}

#[track_caller]
fn assert_gives(entries: &str, feeds: &[&str]) {
    let (prefixes, domains): (Vec<_>, Vec<_>) = entries.split(' ').partition(|it| it.contains('/'));
    let expected = List::new(Entries {
        prefixes: prefixes.into_iter().map(|it| it.parse().unwrap()).collect(),
        domains: domains.into_iter().map(String::from).collect(),
    });
    for feed in feeds {
        let of_windows = format!("\u{feff}{}\r\n\r\n", feed.replace('\n', "\r\n"));
        for saved in [*feed, &of_windows, &feed.replace('\n', "\r")] {
            assert_eq!(read(saved, None).as_ref(), Ok(&expected), "{saved:?}");
        }
    }
}

#[test]
fn any_spaces_and_tabs_part_a_line_that_no_header_describes() {
    assert_gives(
        "evil.example bad.example",
        &[
            "0.0.0.0\t\tevil.example\n0.0.0.0\t\tbad.example\n",
            "0.0.0.0\tevil.example bad.example\n",
            "0.0.0.0 evil.example\tbad.example\n",
            "127.0.0.1\t\tlocalhost\n0.0.0.0 \t evil.example\t\tbad.example # two\n",
            "evil.example,ns.example,bot\nbad.example,ns.example,\n",
            "::1\tlocalhost ip6-localhost\n0.0.0.0\tevil.example evil\n0.0.0.0\tbad.example bad\n",
            "good.example phishing,evil.example\ngood.example phishing,bad.example\n",
        ],
    );
    assert_gives("192.0.2.2/32 192.0.2.3/32", &["192.0.2.2 scanner, ssh\n192.0.2.3##bot\n"]);
    assert_gives("192.0.2.2/31", &["192.0.2.2 -192.0.2.3,bad\n"]);
    for unclear in ["0.0.0.0\ta.example\tsee good.example\n", "192.0.2.0 /24,bad\n"] {
        assert!(read(unclear, None).is_err(), "{unclear}");
    }
    assert!(read("10.9.9.9\t\tevil.example\n10.9.9.9\t\tbad.example\n", None).is_err());
}

#[test]
fn a_columns_number_gives_what_its_name_gives() {
    for (feed, name, number) in [
        ("network,mask\n192.0.2.0,24\n", "network", "1"),
        ("# network,mask\n192.0.2.0,24\n", "network", "1"),
        ("Our feed\ntype,what\nfilename,invoice.zip\ndomain,evil.example\n", "what", "2"),
        (
            "#fields\tindicator\tindicator_type\na.zip\tIntel::FILE_NAME\nb.example\tIntel::DOMAIN\n",
            "indicator",
            "1",
        ),
    ] {
        assert_eq!(read(feed, Some(number)), Ok(read(feed, Some(name)).unwrap()), "{feed}");
    }
}

#[test]
fn a_name_that_a_feed_spares_or_only_restyles_is_not_listed() {
    for line in [
        "good.example##.ad",
        "good.example#@#.ad",
        "good.example,other.*##.ad",
        "good.example#$?#.ad",
        "a.example,b.example##.ad",
        "good.example CNAME rpz-passthru.",
    ] {
        let error = read(&format!("evil.example\n{line}\n"), None).unwrap_err();
        assert!(error.starts_with("line 2"), "{error}");
    }
    assert_gives("evil.example bad.example", &["evil.example#seen\nbad.example ## twice\n"]);
}

#[test]
fn every_form_of_a_feed_gives_the_same_list() {
    assert_gives(
        "192.0.2.7/32 198.51.100.0/24 evil.example",
        &[
            "192.0.2.7\n198.51.100.0/24\nevil.example",
            "# A \"feed\n\n  EVIL.example.  \n192.0.2.7 # seen, twice\n192.0.2.7\n198.51.100.0/24",
            "; DROP\n192.0.2.7/32 ; SBL1\n198.51.100.0/24 ; SBL2\n// more\n*.evil.example",
            "192[.]0[.]2[.]7\n198.51.100.0-198.51.100.255\nevil[.]example\n::ffff:192.0.2.7",
            "198.51.100.0 - 198.51.100.255\n192.0.2.7 # the \"worst\"\n\"evil.example\"",
            "# IP\tnumber of lists\n192.0.2.7\t5\n198.51.100.0/24\t1\nevil.example\t2",
            "192.0.2.7\n198.51.100.0\t198.51.100.255\t24\t300\tNET\n||evil.example^",
            "::ffff:192.0.2.7/128\n::ffff:198.51.100.0/120\nevil.example",
            "192.0.2.7\n::ffff:198.51.100.0-::ffff:198.51.100.255\nevil.example",
            "network,mask\n192.0.2.7,32\n198.51.100.0,255.255.255.0\nevil.example,",
            "ip,bits\n192.0.2.7,32\n198.51.100.0,24\nevil.example,",
            "ip,end\n192.0.2.7,2027-01-09\n198.51.100.0,198.51.100.255\nevil.example,",
            "ip,end,prefix_length\n192.0.2.7,,32\n198.51.100.0,2027-01-09,24\nevil.example,,",
            "ip,bits\n192.0.2.7,2048\n198.51.100.0/24,1\nevil.example,",
            "# ioc.value,ioc.type\n192.0.2.7,ip\n198.51.100.0/24,net\nevil.example,domain\na.zip,filename",
            "192.0.2.7 /32\n198.51.100.0 /24\nevil.example",
            "Ziel-Adr.,Zeit\n192.0.2.7,1\n198.51.100.0/24,2\nevil.example,3",
            "today 192.0.2.7 bot\ntoday 198.51.100.0/24 spam\ntoday evil.example bot",
            "ip,netmask\n192.0.2.7,255.255.255.0\n198.51.100.0,24\nevil.example,",
            "ioc,type\n192.0.2.7,email\nabab,StixFile\na@b.example,SenderEmail\nabab,FileSha256\n\
             198.51.100.0/24,net\nevil.example,phishing_url",
            "IP Address\n192.0.2.7\n198.51.100.0/24\nevil.example",
            "indicator,source\n192.0.2.7,a.example\n198.51.100.0/24,\"b, \"\"c\"\"\nd\"\n,\nevil.example,",
            "Our feed\nof 2027-01-08\n\nsource; Indicator\na.example;192.0.2.7\n;198.51.100.0/24\nb;evil.example",
            "Zeit;Ziel\n1;192.0.2.7\n2;198.51.100.0/24\n3;evil.example",
            "Ziel;Zeit\n192.0.2.7;1\n198.51.100.0/24;2\nevil.example;3",
            "####\n# \"seen\",\"ioc_value\",\"ioc_type\",\"malware\"\n\"1\", \"192.0.2.7:443\", \"ip:port\", \"win.a\"\n\
             \"2\", \"198.51.100.0/24\", \"net\", \"b, c\"\n\"3\", \"http://x.example/a\", \"url\", \"\"\n\
             \"4\", \"evil.example\", \"domain\", \"win.b\"\n# Number of entries: 4",
            "#fields\tindicator\tindicator_type\tmeta.source\n192.0.2.7\tIntel::ADDR\t\"a\n\
             evil.exe\tIntel::FILE_NAME\t-\n198.51.100.0/24\tIntel::SUBNET\t-\n\
             x.example\tIntel::URL\t-\nevil.example\tIntel::DOMAIN\tb.example",
        ],
    );
    assert_gives(
        "a.example b.example",
        &[
            "127.0.0.1 localhost\n255.255.255.255 broadcasthost\n::1 localhost\n0.0.0.0 0.0.0.0\n0.0.0.0 a.example b.example # ads",
            "127.0.0.1\ta.example\n127.0.0.1\t\tb.example",
            "[Adblock Plus 2.0]\n! Title: ads\n||a.example^\n||b.example^",
        ],
    );
}

#[test]
fn a_bad_or_unclear_line_is_named() {
    for (feed, error) in [
        ("192.0.2.7\n\n192.0.2.300", "line 3: \"192.0.2.300\" is no address"),
        ("192.0.2.x\n192.0.2.7", "line 1: \"192.0.2.x\" is no address"),
        ("192.0.2.300,bot\n192.0.2.7,bot", "line 1: "),
        ("192.0.2.7\n10.0.0.0/33", "line 2: "),
        ("192.0.2.7\nnonsense", "line 2: "),
        ("<html>\n<title>Too many requests</title>", "line 1: "),
        ("a.example\nhttps://b.example/file", "line 2: \"https://b.example/file\" is a URL"),
        ("bücher.example", "xn--"),
        ("ip,note\n192.0.2.7,\"open\n192.0.2.8,b", "line 2: a quote is not closed"),
        ("ip,domain\n192.0.2.7,a.example", "line 1: the entry could be \"ip\" or \"domain\""),
        ("192.0.2.7,192.0.2.9", "line 1: the entry could be"),
        ("a.example b.example", "line 1: the entry could be"),
        (" \n", "it is empty"),
        (",,,\n;;;\n", "it is empty"),
        ("first_seen,dst_ip,mal", "it is empty"),
        ("ip,type\n", "it is empty"),
        ("# feed\nioc,type\nhttp://a.example/x,url\nabc,FileHash-SHA256\n", "none of its 2 rows"),
        ("ioc,type\n192.0.2.7,ip\n192.0.2.300,security\n", "line 3: "),
        ("ioc,type\n192.0.2.7,ip\n192.0.2.300,shadowserver\n", "line 3: "),
        ("Rate limit exceeded for 192.0.2.77\n", "sentence"),
        ("Error 429: too many requests. See feeds.example for details\n", "sentence"),
        ("192.0.2.7\n203.0.113.77/1\n", "line 2: \"203.0.113.77/1\" does not begin its prefix"),
        ("198.51.100.9/24\n", "write 198.51.100.9 or 198.51.100.0/24"),
        ("::ffff:203.0.113.0/24\n", "does not begin its prefix"),
        ("203.0.113.0/24\n192.0.0.0/2", "breaks off"),
        ("2001:db8::/32\n2a00::/12", "breaks off"),
        ("ip,note\n192.0.2.1,\"odd\n192.0.2.2,a\n192.0.2.3,\"b\"\n", "line 2: a quote is not"),
        ("0.0.0.0 evil.example\n192.0.2.1 bot\n", "line 2: in a hosts file"),
        ("http://evil.example/a,bot\n192.0.2.1,bot\n", "line 1: "),
        ("bücher.example,bot\na.example,bot\n", "line 1: "),
        ("evil.example/login bot\na.example bot\n", "line 1: "),
        ("evil..example,bot\na.example,bot\n", "line 1: "),
        ("#fields\tindicator\tmeta.whitelist\na.example\tF\nb.example\tT\n", "line 3: it spares"),
        ("seen,ip,kind\n1,192.0.2.7,bot\n2,192.0.2.1", "breaks off"),
        ("1\x009\x002\x00", "UTF-8"),
    ] {
        let said = read(feed, None).expect_err(feed);
        assert!(said.contains(error), "{feed:?}: {said}");
    }
    for column in ["Domain", "2"] {
        assert_eq!(read("ip,domain\n192.0.2.7,a.example", Some(column)), read("a.example", None));
    }
    assert!(
        read("ip,domain\n192.0.2.7,a.example", Some("host")).unwrap_err().contains("no header")
    );
    assert_eq!(read("# nothing today", None), Ok(List::new(Entries::default())));
}

#[test]
fn a_download_that_is_cut_within_a_line_or_is_a_sentence_replaces_no_list() {
    let replace = |old: &str, new: &str| {
        let feed = Feed::read(new.as_bytes(), None)?;
        feed.check_against(&read(old, None).unwrap())
    };
    let whole = "# Our feed\n192.0.2.177\n192.0.0.0/24\n*.com.evil.example\n2a00::/29\nbad.co.uk\n";
    for cut in 0..whole.len() {
        let is_between_lines = whole[..cut].ends_with('\n') || whole[cut..].starts_with('\n');
        assert!(is_between_lines || replace(whole, &whole[..cut]).is_err(), "{}", &whole[..cut]);
    }
    for sentence in ["192.0.2.77 has exceeded its limit.\n", "Sorry, 192.0.2.77, try later\n"] {
        assert!(replace(whole, sentence).is_err(), "{sentence}");
    }
    for honest in [
        "# nothing\n",
        "ip,kind\n# END 0 entries",
        "192.0.2.177",
        "192.0.2.9 # our own\n",
        "10.0.0.0/8\nfc00::/7",
    ] {
        assert!(replace(whole, honest).is_ok(), "{honest}");
    }
    let bogons = read("::ffff:0:0/96\n", None).unwrap();
    assert_eq!(bogons.prefix_of("192.0.2.7".parse().unwrap()), None);
}

#[test]
fn a_search_finds_the_longest_of_nested_prefixes() {
    let rng = &mut fastrand::Rng::with_seed(1);
    // Near both ends of both families.
    let addr = |rng: &mut fastrand::Rng| -> IpAddr {
        let bits = if rng.bool() { rng.u128(..64) } else { !rng.u128(..64) };
        if rng.bool() { Ipv4Addr::from(bits as u32).into() } else { Ipv6Addr::from(bits).into() }
    };
    for _ in 0..2_000 {
        let prefixes = Vec::from_iter((0..rng.u8(..30)).map(|_| {
            let host = IpNet::from(addr(rng));
            let shorter = if rng.u8(..20) == 0 { u8::MAX } else { rng.u8(..7) };
            IpNet::new(host.addr(), host.prefix_len().saturating_sub(shorter)).unwrap().trunc()
        }));
        let list = List::new(Entries { prefixes: prefixes.clone(), domains: Vec::new() });
        for addr in (0..50).map(|_| addr(rng)) {
            let holders = prefixes.iter().copied().filter(|prefix| prefix.contains(&addr));
            assert_eq!(list.prefix_of(addr), holders.max_by_key(IpNet::prefix_len), "{prefixes:?}");
        }
    }
}

#[test]
fn the_sieves_pass_all_that_is_listed_and_little_else() {
    let rng = &mut fastrand::Rng::with_seed(2);
    let flip = |addr: IpAddr, bits: u128| match addr {
        IpAddr::V4(addr) => IpAddr::V4((addr.to_bits() ^ (bits >> 96) as u32).into()),
        IpAddr::V6(addr) => IpAddr::V6((addr.to_bits() ^ bits).into()),
    };
    let families: [IpAddr; 2] = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
    let prefixes = Vec::from_iter((0..1_000).map(|nth| {
        let host = IpNet::from(flip(families[nth % 2], rng.u128(..)));
        let bits = if rng.bool() { rng.u8(20..=32) } else { host.prefix_len() };
        IpNet::new(host.addr(), bits).unwrap().trunc()
    }));
    let name = |rng: &mut fastrand::Rng| {
        let mut label = || String::from_iter((0..rng.u8(1..12)).map(|_| rng.lowercase()));
        [label(), label()].join(".")
    };
    let domains = Vec::from_iter((0..1_000).map(|_| name(rng)));
    let list = List::new(Entries { prefixes: prefixes.clone(), domains: domains.clone() });
    for prefix in prefixes.iter().cycle().take(4_000) {
        let addr = flip(prefix.addr(), rng.u128(..) >> rng.u8(16..128));
        let holders = prefixes.iter().copied().filter(|prefix| prefix.contains(&addr));
        let longest = holders.max_by_key(IpNet::prefix_len);
        assert_eq!(list.prefix_of(addr), longest);
        assert!(longest.is_none() || list.may_hold(addr.into()), "{addr}");
    }
    for domain in domains {
        let under = format!("{}.{domain}", name(rng));
        assert!(list.has_name(domain.as_bytes()));
        assert!(list.may_hold_domain_of(under.to_uppercase().as_bytes()), "{under}");
    }
    let passed = (0..1_000).filter(|nth| {
        list.may_hold(flip(families[nth % 2], rng.u128(..)).into())
            || list.may_hold_domain_of(name(rng).as_bytes())
    });
    assert!(passed.count() < 100);
}

#[test]
fn a_domain_holds_the_names_under_it_and_no_damage_makes_a_search_panic() {
    let list =
        read("evil.example\na.evil.example\n.onion\n10.0.0.0/8\n2001:db8::/32", None).unwrap();
    let names = ["b.evil.example", "b.a.evil.example", "x.onion", "notevil.example", "example", ""];
    let found = names.map(|name| list.domain_of(name.as_bytes()).map_or(0, <[u8]>::len));
    assert_eq!(found, [12, 14, 5, 0, 0, 0]);
    assert_eq!(serde_json::from_value::<List>(serde_json::to_value(&list).unwrap()).unwrap(), list);

    for bit in 0..8 * list.image().len() {
        let mut image = list.image().to_vec();
        image[bit / 8] ^= 1 << (bit % 8);
        let Some(damaged) = List::of_image(image.into()) else { continue };
        assert_ne!(damaged, list);
        _ = names.map(|name| damaged.domain_of(name.as_bytes()));
        _ = ["10.0.0.1", "2001:db8::1"].map(|addr| damaged.prefix_of(addr.parse().unwrap()));
    }
}
