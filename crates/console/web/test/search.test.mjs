// Searches, pages and links that could give a wrong impression.

import assert from "node:assert/strict";
import { after, before, describe } from "node:test";

import { offsets, testsAt } from "./browser.mjs";
import { Cluster } from "./cluster.mjs";

const LIMIT = { timeout: 60_000 };

const unixSeconds = () => Math.floor(Date.now() / 1000);

/** Fails unless the element's text comes to match, and then shows what it says instead. */
async function comesToSay(page, selector, hasText) {
  const wait = page.locator(selector, { hasText }).first().waitFor();
  await wait.catch(async () => assert.match(await page.innerText(selector), hasText));
}

async function whilePaused({ pid }, body) {
  process.kill(pid, "SIGSTOP");
  try {
    await body();
  } finally {
    process.kill(pid, "SIGCONT");
  }
}

describe("while alerts arrive", () => {
  const cluster = new Cluster();
  const inPage = testsAt(() => cluster.url(), LIMIT);
  let ingress;

  before(() => {
    cluster.seine("up --workers 1 --keepers 1");
    ingress = cluster.spawn("ingest -r gen:rate=100,seconds=600,alerts=40,taps=1 --pace realtime");
  });

  after(() => {
    ingress.kill("SIGKILL");
    cluster.stop();
  });

  inPage("Newer shows the page that adjoins this one", async (page, shows) => {
    await shows("#older[aria-disabled=false]");
    await page.click("#older");
    await shows("#newer[aria-disabled=false]");
    const [top] = await offsets(page);
    while (cluster.alerts().length < top + 40) await page.waitForTimeout(200);
    await page.click("#newer");
    await shows("#alert-list[aria-busy=false]");
    assert.equal((await offsets(page)).at(-1), top + 1);
  });

  inPage("the list follows the log after a search that had to wait", async (page, shows) => {
    await shows("[data-offset]");
    await whilePaused(cluster.nodes()[0], async () => {
      await page.fill("[name=since]", "2020-01-01");
      await page.waitForTimeout(4000);
    });
    await shows("#alert-list[aria-busy=false]");
    const note = await page.textContent("#alerts-note");
    await comesToSay(page, "#alerts-note", new RegExp(`^(?!${note}$)`));
  });

  inPage("it shows a killed ingress, and rules that wait for it", async (page, shows) => {
    await shows("#taps .calm", "open");
    ingress.kill("SIGKILL");
    await shows("#taps .bad");
    await shows("#verdict", "Not keeping up");
    const applying = cluster.spawn("rules apply --set port_scan.threshold=77");
    await shows("#rules-note", "version 1; version 2 waits").finally(() => applying.kill());
    await page.goto(`${cluster.url()}?source=port_scan`);
    await shows("#rule-source", "rule port_scan");
    assert.doesNotMatch(await page.textContent("#rule-state"), /threshold = 77/);
  });
});

describe("when the input has ended", () => {
  const cluster = new Cluster();
  const inPage = testsAt(() => cluster.url(), LIMIT);
  const start = unixSeconds() - 3600;

  before(() => {
    cluster.seine("up --workers 1 --set password_guessing.threshold=100");
    cluster.seine(`ingest -r gen:rate=2k,seconds=5,start=${start},alerts=20 --wait`);
  });

  after(() => cluster.stop());

  /** The page's tally, or its error, once it has searched for this. */
  async function tally(page, search) {
    await page.goto(`${cluster.url()}?${new URLSearchParams(search)}`);
    await page.locator("#alert-list[aria-busy=false]").waitFor();
    const isRefused = await page.isVisible("#alerts-note .error");
    return isRefused ? "refused" : page.textContent("#alerts-note");
  }

  inPage("an address is found as people paste it, or the search is refused", async (page) => {
    const ip = cluster.alerts("--rule port_scan")[0].src_ip;
    const pasted = [`(${ip}).`, `"${ip}".`, `${ip}?`, `src_ip=${ip}`, `${ip}\u200b`];
    const missed = [];
    for (const subject of [...pasted, `port_scan\u00a0${ip}`, ip.replace(/\d+$/, "x")]) {
      if (/^0 of/.test(await tally(page, { subject }))) missed.push(subject);
    }
    assert.deepEqual(missed, []);
  });

  inPage("two times of day four minutes apart do not span a day", async (page) => {
    const timeIn = (minutes) => new Date(Date.now() + minutes * 60e3).toISOString().slice(11, 19);
    assert.match(await tally(page, { since: timeIn(2), until: timeIn(6) }), /^(0 of|refused)/);
  });

  inPage("alerts leave the list as packet time passes a span", async (page) => {
    const { length } = cluster.alerts();
    assert.equal(cluster.alerts("--since 1m").length, length);
    assert.match(await tally(page, { since: "1m" }), new RegExp(`^${length} saved`));
    cluster.seine(`ingest -r gen:rate=100,seconds=1,start=${start + 600},attacks=none --wait`);
    assert.deepEqual(cluster.alerts("--since 1m"), []);
    await comesToSay(page, "#alerts-note", /^0 of/);
  });

  inPage("a list of rules in the address is counted as the command counts it", async (page) => {
    const rule = "port_scan,address_scan";
    const { length } = cluster.alerts(`--rule ${rule}`);
    assert.match(await tally(page, { rule }), new RegExp(`^${length} of`));
  });

  inPage("a rule is shown with the templates that it uses", async (page, shows) => {
    await page.goto(`${cluster.url()}?source=password_guessing`);
    await shows("#rule-source", "rule password_guessing");
    const shown = await page.textContent("#rule-source");
    const lines = cluster.seine("rules show password_guessing").split("\n");
    const missing = lines.filter((line) => /^template|alert /.test(line) && !shown.includes(line));
    assert.deepEqual(missing, []);
    assert.match(shown, /param threshold = 20 in force: 100/);
  });

  inPage("an address that names no rule does not show another", async (page, shows) => {
    await page.goto(`${cluster.url()}?source=nope`);
    await shows("#rule-list button");
    await comesToSay(page, "#rules", /nope/);
  });

  inPage("an offset with leading zeros is not blamed on retention", async (page, shows) => {
    await page.goto(`${cluster.url()}?alert=007`);
    await shows("#evidence[open]");
    assert.doesNotMatch(await page.textContent("#evidence-summary"), /retention/i);
  });

  inPage("a paused keeper's page says where else to look", async (page, shows) => {
    await shows("#verdict", /^Keeping up/);
    await whilePaused(cluster.nodes()[0], () => comesToSay(page, "#problems", /keeper/));
  });

  inPage("a link to an alert opens it once the cluster is back", async (page, shows) => {
    const [, second, third] = cluster.nodes();
    await whilePaused(second, () =>
      whilePaused(third, async () => {
        await page.waitForTimeout(2000);
        await page.goto(`${cluster.url()}?alert=28`);
        await shows("#evidence[open]");
      }),
    );
    await shows("#verdict", /^Keeping up/);
    await comesToSay(page, "#evidence", /log offset/);
  });
});
