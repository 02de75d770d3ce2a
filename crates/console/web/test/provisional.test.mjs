// The console while a real tap is away, and when it returns. It needs root and a network of its own.

import assert from "node:assert/strict";
import { execFileSync, execSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { testsAt } from "./browser.mjs";
import { Cluster } from "./cluster.mjs";

const WITHIN_MS = 120_000;
const RULE = `rule knock {
    param window = 1h
    on packet { if proto == UDP and server_port == 8 { alert client saying "knocked" } }
}`;
const KNOCK = `
import socket
ip = "4500001c 00000000 40110000 cb007101 0a000001"
wire = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
wire.sendto(bytes.fromhex("02" * 12 + "0800" + ip + "0fa0 0008 0008 0000"), ("to-east", 0))`;

const cluster = new Cluster();
const inPage = testsAt(() => cluster.url());
const taps = {};

const status = () => JSON.parse(cluster.seine("status --json"));

async function until(holds) {
  for (const began = Date.now(); !holds(); await sleep(100)) {
    assert.ok(Date.now() - began < WITHIN_MS, `gave up waiting for ${holds}`);
  }
}

before(async () => {
  writeFileSync(join(cluster.folder, "knock.seine"), RULE);
  cluster.seine("up --workers 1 --keepers 1 --rules knock.seine");
  for (const tap of ["east", "west"]) {
    execSync(`ip link add ${tap} type veth peer name to-${tap}`);
    // Chromium aborts a page's requests when an address appears, as an IPv6 one would.
    for (const end of [tap, `to-${tap}`]) {
      execSync(`ip link set ${end} addrgenmode none && ip link set ${end} up`);
    }
    taps[tap] = cluster.spawn(`ingest -i ${tap}=${tap} --ring 16MiB --spool 64MiB`);
  }
  await until(() => status().sources.filter(({ standing }) => standing === "open").length === 2);
  const opened = Date.now() * 1e6;
  await until(() => status().saved_ns > opened);
});

after(() => {
  for (const ingress of Object.values(taps)) ingress.kill("SIGKILL");
  cluster.stop();
});

inPage(
  "what is provisional has evidence, is confirmed in place, and keeps its link",
  async (page, shows) => {
    page.setDefaultTimeout(WITHIN_MS);
    taps.west.kill("SIGSTOP");
    await shows("#provisional-note", "west");
    execFileSync("python3", ["-c", KNOCK]);
    await shows("#provisional-count", "1 shown of 1 open");
    await page.click("#provisional-rows [data-key]");
    await shows("#evidence-fields dt", "provisional");
    const link = page.url();

    const other = await page.context().browser().newPage();
    other.setDefaultTimeout(WITHIN_MS);
    await other.goto(cluster.url());
    await other.click("#incident-rows [data-key]");
    await other.locator("#incident-alerts li", { hasText: "knocked provisional" }).waitFor();
    assert.equal(await other.textContent("#incident-search"), "Show its alerts");

    taps.west.kill("SIGCONT");
    await shows("#evidence-fields dt", "log offset");
    await other.locator("#incident-search", { hasText: "Show its 1 alert" }).waitFor();
    assert.doesNotMatch(await other.textContent("#incident-fields"), /provisional/);
    await other.goto(link);
    await other.locator("#evidence-fields dt", { hasText: "log offset" }).waitFor();
  },
);
