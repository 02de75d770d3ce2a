// A host's page, on a cluster with a flow history.

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { testsAt } from "./browser.mjs";
import { Cluster, MARKUP } from "./cluster.mjs";

const cluster = new Cluster();
const inPage = testsAt(() => cluster.url());

const lines = (text) => text.split("\n").filter(Boolean);
const flows = (flags) => lines(cluster.seine(`flows --json ${flags}`)).map((it) => JSON.parse(it));
const isAnswered = ({ metadata }) => ["answered", "one_way"].includes(metadata.flowvars[0].outcome);
const texts = (page, selector) => page.locator(selector).allTextContents();
const total = async (page, name) =>
  Number((await texts(page, `#host-totals dt:text-is("${name}") + dd`))[0].replaceAll(",", ""));

/** A pcap of raw IP, in which 203.0.113.7 scans 240 hosts. Three answer, and the last of those calls it. */
function breakIn(unixSeconds) {
  const [SYN, ACK, scanner] = [2, 16, [203, 0, 113, 7]];
  const parts = [new Uint32Array([0xa1b2c3d4, 0x40002, 0, 0, 65535, 101])];
  const send = ([from, fromPort], [to, toPort], flags, seq, ack) => {
    const ip = [0x45, 0, 0, 40, 0, 0, 0, 0, 64, 6, 0, 0, ...from, ...to];
    const tcp = [fromPort >> 8, fromPort, toPort >> 8, toPort, 0, 0, 0, seq, 0, 0, 0, ack];
    const us = parts.length * 15_000;
    parts.push(new Uint32Array([unixSeconds + us / 1e6, us % 1e6, 40, 40]));
    parts.push(new Uint8Array([...ip, ...tcp, 0x50, flags, 255, 255, 0, 0, 0, 0]));
  };
  const knock = (client, server, isAnswered) => {
    send(client, server, SYN, 0, 0);
    if (!isAnswered) return;
    send(server, client, SYN | ACK, 0, 1);
    send(client, server, ACK, 1, 1);
  };
  for (let nth = 1; nth <= 240; nth++)
    knock([scanner, 40000], [[10, 9, 0, nth], 22], nth % 80 === 0);
  knock([[10, 9, 0, 240], 50000], [scanner, 4444], true);
  return Buffer.concat(parts.map((part) => Buffer.from(part.buffer)));
}

let scan;

before(async () => {
  writeFileSync(join(cluster.folder, "scan.pcap"), breakIn(1_768_464_002));
  cluster.start(" --history 7d --tune archive_after_ms=400", " -r scan.pcap");
  const status = () => JSON.parse(cluster.seine("status --json"));
  const horizon = status().horizon_ns;
  while (!(status().history?.stored_ns >= horizon)) await sleep(200);
  [scan] = JSON.parse(cluster.seine("incidents --json --client 203.0.113.7"));
});
after(() => cluster.stop());

async function saved(page, button) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.click(button)]);
  return readFileSync(await download.path(), "utf8");
}

inPage("a scanner's page has its alerts, its flows and who answered it", async (page, shows) => {
  const all = flows(`--host ${scan.source}`);
  await page.fill("[name=actor]", scan.source);
  await page.click(`#incident-rows [data-key="${scan.id}"] a`);
  await shows("#host-coverage", /^Coverage: /);
  assert.doesNotMatch(page.url(), /incident=/);

  const began = all.filter(({ src_ip }) => src_ip === scan.source);
  const answerers = new Set(began.filter(isAnswered).map((it) => `${it.dest_ip} ${it.dest_port}`));
  assert.deepEqual([all.length, began.length, answerers.size], [241, 240, 3]);
  assert.equal(await total(page, "Flows to it"), 1);
  assert.equal(await total(page, "Flows it began"), began.length);
  await shows("#host-answerers-note", new RegExp(`\\b${answerers.size}$`));
  const titles = await page.$$eval("#host-bars span", (bars) => bars.map((it) => it.title));
  const plotted = titles.map((title) => Number(/began ([\d,]+)/.exec(title)[1].replace(",", "")));
  assert.equal(
    plotted.reduce((sum, count) => sum + count),
    began.length,
  );
  await shows("#host-bars .alerted");
  const alerts = cluster.alerts(`--subject ${scan.source}`).length;
  assert.equal(await page.locator("#host-events .alert").count(), alerts);
  const times = await texts(page, "#host-events td:first-child");
  assert.deepEqual(times, times.toSorted().reverse());
  assert.equal(times.length, alerts + Math.min(all.length, 100));
  if (process.env.SCREENSHOT) await page.screenshot({ path: process.env.SCREENSHOT });

  await page.click("#host-events .alert td:first-child");
  await shows("#evidence-title");
  await page.keyboard.press("Escape");
  const [peer] = await texts(page, "#host-answerers a");
  await page.click("#host-answerers a");
  await shows("#host-title", peer.replace(/[[\]]/g, ""));
  await shows("#host-peers", scan.source);
  await page.goBack();
  await page.reload();
  await shows("#host-title", scan.source);
  await page.selectOption("[name=replied]", "true");
  await shows("#host-totals", `Flows it began${began.filter(isAnswered).length}Of`);
});

inPage("a name from a packet stays text", async (page, shows) => {
  await page.goto(`${cluster.url()}?host=192.0.2.1`);
  await shows("#host-names", MARKUP);
  await shows("#host-events tr:not(.alert)", MARKUP);
  assert.equal(await page.locator("#host img").count(), 0);
});

inPage("an incident's flows are saved as the command prints them", async (page, shows) => {
  await page.goto(`${cluster.url()}?incident=${scan.id}`);
  await shows("#incident-fields a", scan.source);
  const evidence = await saved(page, "#incident-export");
  const rows = (text) => lines(text).filter((line) => !line.startsWith("#"));
  assert.deepEqual(rows(evidence), rows(cluster.seine(`flows --incident ${scan.id} --evidence`)));
  assert.equal(rows(evidence).length, 1 + flows(`--host ${scan.source} --port 22`).length);
  assert.doesNotMatch(evidence, /:4444/);
  assert.match(
    evidence,
    new RegExp(`^# Incident ${scan.id}: .*address_scan[^]*^# Coverage: `, "m"),
  );

  await page.click("#incident-flows");
  await shows("#host-peers a");
  const [peer] = await texts(page, "#host-peers a");
  await page.fill("[name=peer]", peer);
  await shows("#host-peers-note", /^1$/);
  const expected = flows(`--host ${scan.source} --peer ${peer}`).length;
  assert.equal(rows(await saved(page, "#host-export")).length, 1 + expected);
});

inPage("a wrong prefix, or a span with no history, is no all-clear", async (page, shows) => {
  await page.goto(`${cluster.url()}?host=10.0.0.0/33`);
  await shows("#host-note .error", "host: ");
  await shows("#host-events", "could not be searched");
  await page.goto(`${cluster.url()}?host=${scan.source}&to=2020-01-01`);
  await shows("#host-coverage.warn", /^Coverage: 0% [^]*The history begins at/);
});

inPage("only whole addresses become links", async (page) => {
  const hosts = await page.evaluate(async () => {
    const { linked } = await import("./links.js");
    const text =
      "from 192.0.2.1:22, [2001:db8::1]:443 and 10.0.0.0/8 to 192.0.2.50:4096-4607 or 2001:db8::/32. " +
      "Last 192.0.2.9. Not 12:30:45, 1.2.3.4.5, 300.1.1.1, 1.2.3.4.in-addr.arpa or 00:1b:44:11:3a:b7";
    const links = linked(text).filter((part) => part.href);
    return links.map((link) => new URL(link.href).searchParams.get("host"));
  });
  const expected = "192.0.2.1 2001:db8::1 10.0.0.0/8 192.0.2.50:4096-4607 2001:db8::/32 192.0.2.9";
  assert.deepEqual(hosts, expected.split(" "));
});

inPage("it fits a phone", async (page, shows) => {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(`${cluster.url()}?host=${scan.source}`);
  await shows("#host-peers a");
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
});

inPage("a double click on an address opens its page, and nothing else", async (page, shows) => {
  await page.setViewportSize({ width: 1920, height: 1080 });
  for (const nth of [0, 6, 8]) {
    await page.goto(cluster.url());
    const address = page.locator("#incident-rows a").nth(nth);
    await address.click();
    const opened = page.url();
    await sleep(200);
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    await shows("#host-title");
    assert.equal(page.url(), opened);
  }
});

inPage("a peer's page keeps the span, and the menu leaves it", async (page, shows) => {
  await page.goto(`${cluster.url()}?host=${scan.source}&from=2026-01-01`);
  await page.click("#host-peers a");
  await shows("#host-peers", scan.source);
  assert.match(page.url(), /from=2026-01-01/);
  await page.click("nav a");
  assert.ok(
    await page.evaluate(() => document.getElementById("host").getBoundingClientRect().top < 0),
  );
});

inPage("an error stays while the archivers are away, and then goes", async (page, shows) => {
  const refuse = (route) => route.fulfill({ status: 503, body: "no archiver" });
  await page.route(/api\/history/, refuse);
  await page.goto(`${cluster.url()}?incident=${scan.id}`);
  await page.click("#incident-export");
  await shows("#incident-error", "no archiver");
  for (let left = 3; left; left--) await page.waitForResponse(/api\/incidents\?id=/);
  assert.deepEqual(await texts(page, "#incident-error"), ["no archiver"]);
  await page.click("#incident-flows");
  await shows("#host-note", "no archiver");
  await page.unroute(/api\/history/, refuse);
  await shows("#host-coverage", /^Coverage: /);
});

inPage("a host's page has its provisional alerts", async (page, shows) => {
  const [alert] = cluster.alerts(`--subject ${scan.source}`);
  Object.assign(alert.alert.metadata, { provisional: ["west"], window: ["1"] });
  await page.route(/api\/provisional/, (route) => route.fulfill({ body: JSON.stringify(alert) }));
  await page.goto(`${cluster.url()}?host=${scan.source}`);
  await shows("#host-events .alert .badge", "provisional");
});
