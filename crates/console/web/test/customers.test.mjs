// One customer's page and evidence have no flow of another's, whatever address they share.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { testsAt } from "./browser.mjs";
import { Cluster } from "./cluster.mjs";

const cluster = new Cluster();
const inPage = testsAt(() => cluster.url());

const [SYN, ACK, SHARED, NAT] = [2, 16, [10, 0, 0, 5], [192, 0, 2, 50]];

/** In VLAN 100, one host and one subscriber scan port 22. Their namesakes only browse. */
function capture() {
  const frames = [];
  const send = (seconds, vlan, [from, fromPort], [to, toPort], flags, seq = 0, ack = 0) => {
    const link = [...Array(12).fill(2), 0x81, 0, 0, vlan, 8, 0];
    const ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, ...from, ...to];
    const tcp = [fromPort >> 8, fromPort, toPort >> 8, toPort, 0, 0, 0, seq, 0, 0, 0, ack];
    frames.push([seconds, [...link, ...ip, ...tcp, 0x50, flags, 255, 255, 0, 0, 0, 0]]);
  };
  const browse = (vlan, client, last, seconds) => {
    const server = [[203, 0, 113, last], 443];
    send(0, vlan, client, server, SYN);
    send(0.01, vlan, server, client, SYN | ACK, 0, 1);
    for (let at = 1; at < seconds; at += 10) send(at, vlan, client, server, ACK, 1, 1);
  };
  for (let nth = 1; nth <= 200; nth++) {
    send(nth / 50, 100, [SHARED, 40000], [[198, 51, 100, nth], 22], SYN);
    send(nth / 50, 100, [NAT, 4100], [[198, 51, 100, nth], 22], SYN);
  }
  browse(100, [SHARED, 50000], 1, 1800);
  browse(200, [SHARED, 50000], 2, 2);
  browse(100, [NAT, 9000], 3, 2);
  const parts = [new Uint32Array([0xa1b2c3d4, 0x40002, 0, 0, 65535, 1])];
  for (const [seconds, bytes] of frames.sort(([a], [b]) => a - b)) {
    const head = [1_768_464_000 + seconds, (seconds % 1) * 1e6, bytes.length, bytes.length];
    parts.push(new Uint32Array(head), new Uint8Array(bytes));
  }
  return Buffer.concat(parts.map((part) => Buffer.from(part.buffer)));
}

let incidents;

before(async () => {
  writeFileSync(join(cluster.folder, "day.pcap"), capture());
  const flags = "--zones vlan --network subscribers=10.0.0.0/8 --port-block 192.0.2.50/32=512";
  cluster.seine(`up --workers 2 --shards 16 --history 7d --tune archive_after_ms=400 ${flags}`);
  cluster.seine("ingest -r day.pcap --wait");
  const status = () => JSON.parse(cluster.seine("status --json"));
  const horizon = status().horizon_ns;
  while (!(status().history?.stored_ns >= horizon)) await sleep(200);
  incidents = JSON.parse(cluster.seine("incidents --json"));
});
after(() => cluster.stop());

async function saved(page, button) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.click(button)]);
  return readFileSync(await download.path(), "utf8");
}

const rows = (text) => text.split("\n").filter((line) => /^\d/.test(line));

inPage("an incident leads to its own zone's flows", async (page, shows) => {
  const { id } = incidents.find(({ source }) => source === "10.0.0.5");
  await page.goto(`${cluster.url()}?incident=${id}`);
  const evidence = await saved(page, "#incident-export");
  assert.equal(rows(evidence).length, 200);
  assert.doesNotMatch(evidence, /203\.0\.113/);

  await page.click("#incident-flows");
  await shows("#host-title", "10.0.0.5 in zone 100");
  // Its connection of half an hour has six records, and is one flow.
  await shows("#host-totals", "Flows it began201Of those, answered1Flows to it0");
  await page.selectOption("[name=replied]", "true");
  await shows("#host-peers-note", /^1$/);
  const own = await saved(page, "#host-export");
  assert.match(own, /^# Zone: 100\n# Only answered flows$/m);
  assert.deepEqual([rows(own).length, /203\.0\.113\.2/.test(own)], [6, false]);
});

inPage("an address of two zones needs its zone", async (page, shows) => {
  await page.goto(`${cluster.url()}?host=10.0.0.5`);
  await shows("#host-note .error", "several zones");
  assert.throws(() => cluster.seine("flows --host 10.0.0.5 --evidence"), /several zones/);
  await page.fill("[name=zone]", "200");
  await shows("#host-peers", "203.0.113.2");
  await shows("#host-events-note", "0 alerts, and 1 flow record");
});

inPage("an alert's client leads to its own block of ports", async (page, shows) => {
  await page.click('#alert-rows td[title="192.0.2.50:4100"] a');
  await shows("#host-title", "192.0.2.50:4096-4607 in zone 100");
  await shows("#host-peers-note", /of 200$/);
});

inPage("a name in evidence begins no cell, and a reason hides nothing", async (page, shows) => {
  const name = encodeURIComponent("<b>,=1+2;=3,x.com");
  await page.goto(`${cluster.url()}?host=10.0.0.5&zone=100&domain=${name}`);
  await shows("#host-coverage");
  assert.match(await saved(page, "#host-export"), /^# Name: "[\w\\.]+"$/m);
  cluster.seine(`incidents handle ${incidents[0].id} --why a\u202eb\u001bc`);
  await page.goto(`${cluster.url()}?incident=${incidents[0].id}`);
  await shows("#incident-fields", "a\\u{202e}b\\u{1b}c");
});
