//! Each search against a pass over all records.

use std::time::Duration;

use seine_inquiry::{Contacts, Only, Refusal, Reply, Request, Step};
use seine_lists::Feed;
use seine_model::Hosts;

use super::*;
use crate::service::{MOST_OPEN, Service, UNHEARD_AFTER};

/// Two files, of which the first has several row groups of IPv4.
fn large() -> (Site, Vec<Delivery>) {
    let (site, start) = (Site::new(), NOON + HOUR);
    let many = Synthetic::new(1).delivery(0, start..start + HOUR, 160_000);
    let deliveries = vec![super::damage::odd_records(), many, minutes(0, 120..121).remove(0)];
    deliveries.chunks(2).for_each(|some| drop(site.archiver().save(ONE_SHARD, some).unwrap()));
    (site, deliveries)
}

#[test]
fn every_kind_of_filter_finds_what_a_pass_over_all_records_finds() {
    let (site, deliveries) = large();
    let records = Vec::from_iter(deliveries.iter().flat_map(|it| it.records.iter()));
    assert!(site.all().0 == lines(&deliveries));
    let mut rng = fastrand::Rng::with_seed(1);
    for nth in 0..60 {
        let wanted = records[if nth < 9 { nth % 3 } else { rng.usize(..records.len()) }];
        let ends = wanted.ends;
        let mut ends = [(ends.client, ends.client_port), (ends.server, ends.server_port)];
        rng.shuffle(&mut ends);
        let [host, peer] = ends.map(|(addr, port)| match rng.u8(..5) {
            0 => None,
            1 => Hosts::read(&format!("{addr}/{}", if addr.is_v4() { 12 } else { 44 })),
            2 => Some(Hosts::at(addr, Some(seine_model::PortBlock::only(port)))),
            _ => Some(Hosts::at(addr, None)),
        });
        let by_name = wanted.name.split_once('.').filter(|_| nth % 3 == 0);
        let filter = Filter {
            host: host.filter(|_| by_name.is_none() || nth % 2 == 0),
            peer: peer.filter(|_| host.is_none() || nth % 4 == 0),
            name: by_name.map(|(_, domain)| domain.into()),
            community_id: wanted.community_id().filter(|_| nth % 10 == 1),
            since: Some(wanted.end).filter(|_| rng.bool()),
            until: Some(wanted.start + 1).filter(|_| rng.bool()),
            ..Filter::default()
        };
        let mut expected =
            Vec::from_iter(records.iter().copied().filter(|it| filter.passes(it)).map(line));
        expected.sort();
        assert!(expected.contains(&line(wanted)), "{filter:?}");
        assert!(site.search(filter.clone()).0 == expected, "{filter:?}");
    }
}

#[test]
fn the_first_and_the_newest_are_those_of_a_pass_over_all_records() {
    for seed in 0..12 {
        let (site, mut rng) = (Site::new(), fastrand::Rng::with_seed(seed));
        let (mut archive, mut reached, mut deliveries) = (site.archiver(), [NOON; 3], Vec::new());
        // Each shard goes at its own pace, as with several archivers.
        for _ in 0..rng.usize(1..30) {
            let shard = rng.u16(..3);
            let start = reached[usize::from(shard)];
            reached[usize::from(shard)] += rng.u64(1..900) * SECOND;
            let span = start..reached[usize::from(shard)];
            deliveries.push(Synthetic::new(rng.u64(..)).delivery(
                shard,
                span,
                rng.u64(1..400) as _,
            ));
            archive
                .save(Origin { cluster: 7, shards: 3 }, &deliveries[deliveries.len() - 1..])
                .unwrap();
            site.wait(rng.u64(..HOUR / 2));
            archive.tidy(WEEK).unwrap();
        }
        for _ in 0..6 {
            let [since, until] =
                [0, 1].map(|nth| rng.bool().then(|| NOON + nth * HOUR / 4 + rng.u64(..HOUR / 4)));
            let filter = Filter { since, until, answered: rng.bool(), ..Filter::default() };
            let records =
                deliveries.iter().flat_map(|it| it.records.iter()).filter(|it| filter.passes(it));
            let mut starts = Vec::from_iter(records.map(|it| it.start / 1000));
            let (most, is_first) = (1 << rng.u8(..12), rng.bool());
            starts.sort_by_key(|&start| if is_first { start } else { !start });
            starts.truncate(most);
            let only = Some(if is_first { Only::First(most) } else { Only::Newest(most) });
            let question = Question::Flows { filter, only };
            assert_eq!(
                answer(&archive.searcher(), &question, |it| it.start / 1000).0,
                starts,
                "{seed}"
            );
        }
    }
}

/// Sends each request twice.
fn ask(service: &Service, inquiry: u64, question: &Question) -> Vec<Piece> {
    let mut pieces = Vec::new();
    for number in 0.. {
        let step =
            if number == 0 { Step::Ask(question.encode().into()) } else { Step::Fetch(number) };
        let request = Request { inquiry, step }.encode();
        service.answer(&request);
        let reply = Reply::decode(&service.answer(&request)).unwrap();
        assert_eq!((reply.inquiry, reply.number), (inquiry, number));
        let page = reply.page.unwrap();
        pieces.extend(page.pieces);
        if page.is_last {
            assert_eq!(page.progress.done, page.progress.total);
            break;
        }
        std::thread::sleep(Duration::from_millis(1));
    }
    pieces
}

#[test]
fn a_hunt_finds_each_host_that_reached_an_entry() {
    let (site, deliveries) = large();
    let mut feed = format!(
        "8.0.0.0/7\n::1\n{}\n{}\n",
        Synthetic::server(9, true),
        Synthetic::server(7, false)
    );
    Synthetic::name(9, &mut feed);
    let list = Feed::read((feed + "\nexample.org\n").as_bytes(), None).unwrap().list;
    let (mut expected, mut found) = (Contacts::default(), Contacts::default());
    deliveries.iter().flat_map(|it| it.records.iter()).for_each(|it| expected.take(&list, &it));
    let service = Service::new(site.archiver().searcher());
    for piece in
        ask(&service, 1, &Question::Hunt { filter: Filter::default(), list, by_port: false })
    {
        if let Piece::Contacts(contacts) = piece {
            contacts.into_iter().for_each(|contact| found.add(contact));
        }
    }
    let found = Vec::from_iter(found.finish());
    assert_eq!(std::collections::BTreeSet::from_iter(found.iter().map(|it| &it.entry)).len(), 6);
    assert!(found == Vec::from_iter(expected.finish()));
}

#[test]
fn an_asker_that_stands_still_holds_up_neither_commits_nor_other_askers() {
    let (site, deliveries) = large();
    let mut archive = site.archiver();
    let service = Service::new(archive.searcher());
    let all = Question::Flows { filter: Filter::default(), only: None };
    let send = |inquiry, step| {
        Reply::decode(&service.answer(&Request { inquiry, step }.encode())).unwrap().page
    };
    let began = std::time::Instant::now();
    send(1, Step::Ask(all.encode().into())).unwrap();
    let more = minutes(0, 121..122);
    archive.save(ONE_SHARD, &more).unwrap();
    let flows = |piece| if let Piece::Flows(records) = piece { Some(records) } else { None };
    let found = Vec::from_iter(ask(&service, 2, &all).into_iter().filter_map(flows));
    let mut found = Vec::from_iter(found.iter().flat_map(|records| records.iter().map(line)));
    found.sort();
    assert!(found == lines(deliveries.iter().chain(&more)));

    let start = |inquiry| send(inquiry, Step::Ask(all.encode().into())).err();
    assert!((3..=MOST_OPEN as u64).all(|inquiry| start(inquiry).is_none()));
    // Unless this test has stood still for so long that the first has given way.
    assert!(start(99) == Some(Refusal::Busy) || began.elapsed() > UNHEARD_AFTER);
    assert_eq!(send(1, Step::Fetch(2)).err(), Some(Refusal::Forgotten));
    send(1, Step::Close).unwrap();
    assert_eq!(send(1, Step::Fetch(1)).err(), Some(Refusal::Forgotten));
    assert!(Reply::decode(&service.answer(b"")).unwrap().page.is_err());
}
