// The console against a real cluster whose input has ended.

import assert from "node:assert/strict";
import { after, before } from "node:test";

import { offsetOf, offsets, opacities, testsAt } from "./browser.mjs";
import { Cluster, MARKUP } from "./cluster.mjs";

const FIGURES = "#totals, #plots, #map, #keepers, #alert-rows, #alerts-note";

const cluster = new Cluster();
const inPage = testsAt(() => cluster.url());

before(() => cluster.start());
after(() => cluster.stop());

inPage("it pages and filters as the command line does", async (page, shows) => {
  const [all, scans] = ["", "--rule port_scan"].map((flags) => cluster.alerts(flags).map(offsetOf));
  await shows("#alerts-note", `${all.length} saved`);
  assert.deepEqual(await offsets(page), all.slice(0, 15));
  await page.click("#older");
  await shows("#newer[aria-disabled=false]");
  assert.deepEqual(await offsets(page), all.slice(15, 30));
  await page.getByRole("button", { name: /^port_scan\s*\d/ }).click();
  await shows("#alerts-note", `${scans.length} of ${all.length}`);
  assert.deepEqual(await offsets(page), scans.slice(0, 15));
  await page.fill("[name=until]", "2020-01-01T00:00");
  await shows("#alert-rows", "No alert matches");
});

inPage("with the history off, an address leads to its host's alerts", async (page, shows) => {
  const [{ src_ip: host }] = cluster.alerts();
  await page.click("#alert-rows tr:first-child td:nth-child(6) a");
  await shows("#host-title", host);
  await shows("#host-note", "the flow history is off");
  await shows(
    "#host-events-note",
    new RegExp(`^${cluster.alerts(`--subject ${host}`).length} alert`),
  );
  assert.doesNotMatch(page.url(), /alert=/);
  await page.goBack();
  await page.locator("#host").waitFor({ state: "hidden" });
});

inPage(
  "a search finds a victim in the evidence, and says what it cannot read",
  async (page, shows) => {
    await page.fill("[name=subject]", "203.0.113.99");
    await shows("#alerts-note", /^1 of/);
    assert.deepEqual(await offsets(page), cluster.alerts("--rule odd_name").map(offsetOf));
    await page.fill("[name=subject]", "203.0.113.9");
    await shows("#alert-rows", "No alert matches");
    await page.fill("[name=subject]", "192.0.2");
    await shows("#alert-rows", "is not an address");
    await page.goto(`${cluster.url()}?rule=prot_scan`);
    await shows("#alert-rows", 'no rule "prot_scan"');
  },
);

inPage("the time filter takes a date alone and seconds, in UTC", async (page, shows) => {
  const all = cluster.alerts();
  await page.getByLabel("From (UTC)").fill("2026-01-16");
  await shows("#alerts-note", /^0 of/);
  await page.getByLabel("From (UTC)").fill("2026-01-15 08:00:02");
  await page.getByLabel("Before (UTC)").fill("2026-01-15 08:00:03");
  const within = all.filter(({ timestamp }) => timestamp.startsWith("2026-01-15T08:00:02"));
  await shows("#alerts-note", new RegExp(`^${within.length} of`));
  assert.deepEqual(await offsets(page), within.slice(0, 15).map(offsetOf));
});

inPage("a view can be reloaded and shared, and Back closes the dialog", async (page, shows) => {
  const scans = cluster.alerts("--rule port_scan --since 2026-01-15").map(offsetOf);
  await page.fill("[name=since]", "2026-01-15");
  await page.waitForURL(/since=/);
  await page.locator("#rule-list button", { hasText: "odd_name" }).click();
  await page.getByRole("button", { name: /^port_scan\s*\d/ }).click();
  await shows("#alerts-note", `${scans.length} of`);
  await page.click("#older");
  await page.click(`[data-offset="${scans[15]}"]`);
  const shared = page.url();
  await page.reload();
  await shows("#evidence[open] dd", new RegExp(`^${scans[15]}$`));
  await page.goBack();
  await page.locator("#evidence").waitFor({ state: "hidden" });
  await shows(`[data-offset="${scans[15]}"]`);
  assert.deepEqual(await offsets(page), scans.slice(15, 30));
  assert.equal(await page.inputValue("[name=since]"), "2026-01-15");
  await shows("#rule-source", "rule odd_name");
  await page.goBack();
  await shows(`[data-offset="${scans[0]}"]`);

  await page.goto("about:blank");
  await page.goto(shared);
  await page.click("#evidence-close");
  await page.waitForURL((url) => url.searchParams.has("rule") && !url.searchParams.has("alert"));
  await page.goto(`${cluster.url()}?alert=999999`);
  await shows("#evidence[open]", "no such alert");
});

inPage("Enter opens an alert, and Enter on Close leaves it closed", async (page, shows) => {
  await page.locator("[data-offset]").nth(2).focus();
  await page.keyboard.press("Enter");
  await shows("#evidence[open] #evidence-close:focus");
  await page.keyboard.press("Enter", { delay: 50 });
  await page.waitForURL((url) => !url.searchParams.has("alert"));
  await page.waitForTimeout(500);
  assert.equal(await page.isVisible("#evidence"), false);
  assert.doesNotMatch(page.url(), /alert=/);
  await shows("#alert-rows tr:nth-child(3):focus");
});

inPage("a phone shows each alert's rule and subject whole", async (page, shows) => {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.goto(`${cluster.url()}?severity=2#alerts`);
  await shows("[data-offset]");
  await page.waitForFunction(
    () => Math.abs(document.querySelector("#alerts").offsetTop - window.scrollY) < 2,
  );
  const cut = (elements) =>
    elements.filter((it) => it.scrollWidth > it.clientWidth || it.clientWidth < 250).length;
  assert.equal(await page.$$eval("html, #alert-rows td:is(:nth-child(3), :nth-child(4))", cut), 0);
  await page.click("[data-offset]");
  assert.equal(await page.$$eval("#evidence, #evidence dd", cut), 0);
});

inPage("an alert and its rule explain themselves", async (page, shows) => {
  const description = "Finds a name that is asked for from port 7.";
  await page.goto(`${cluster.url()}?rule=odd_name&source=odd_name`);
  await shows("#rule-description", description);
  await shows("#alert-rows td", /^asked for .*\.test spoofable$/);
  await page.click("[data-offset]");
  await page.reload();
  await shows("#evidence-summary", /^asked for/);
  await shows("#evidence-source", "Could be spoofed");
  await shows("#evidence-rule", description);
});

inPage("text from packets and rules stays text", async (page, shows) => {
  await page.fill("[name=subject]", `${MARKUP.toUpperCase()}.test`);
  await shows("#alerts-note", /^1 of/);
  await shows("#alert-rows td", MARKUP);
  await page.click("#alert-rows tr");
  await shows("#evidence[open] dd", MARKUP);
  await shows("#evidence-title", "<b>markup</b>");
  assert.equal(await page.locator("main img, main b, dialog img, dialog b").count(), 0);
  const parse = page.evaluate(() => (document.createElement("p").innerHTML = "<b>"));
  await assert.rejects(parse, /TrustedHTML/);
});

inPage("a rule's state has the colour of its scope", async (page, shows) => {
  const scopes = { address_scan: "host", flow_guessing: "flow", scan_outbreak: "global" };
  for (const [rule, scope] of Object.entries(scopes)) {
    await page.locator("#rule-list button", { hasText: rule }).click();
    await shows("#rule-source", `rule ${rule}`);
    await shows(`#rule-source mark.${scope}`);
  }
});

inPage("it shows a rescale", async (page, shows) => {
  await shows("#shards-note", "1,024 shards on 2 nodes");
  const hasMovedShards = () => {
    const map = document.querySelector("canvas");
    const { data } = map.getContext("2d").getImageData(0, 0, map.width, map.height);
    return data.some((red, at) => at % 4 === 0 && red > 150 && data[at + 2] < 20);
  };
  assert.equal(await page.evaluate(hasMovedShards), false);
  cluster.seine("scale 3");
  await page.waitForFunction(hasMovedShards);
  await shows("#shards-note", "on 3 nodes");
});

inPage(
  "a thousand nodes take no more elements than a few",
  async (page, shows) => {
    await shows("#shards-note", "5,000 shards on 1,000 nodes");
    assert.ok((await page.locator("#shards *, #health *").count()) < 300);
    await page.hover("#map", { position: { x: 4, y: 4 } });
    await shows("#map-detail", "node-0: 1 worker, 5 shards");
  },
  (page) =>
    page.route("**/api/status", async (route) => {
      const status = await (await fetch(route.request().url())).json();
      const worker_nodes = Array.from({ length: 1000 }, (_, nth) => ({
        ...status.worker_nodes[0],
        name: `node-${nth}`,
        shards: [0, 1, 2, 3, 4].map((shard) => 5 * nth + shard),
      }));
      await route.fulfill({ json: { ...status, shards: 5000, worker_nodes } });
    }),
);

let waiting = {
  taps: [{ name: MARKUP, since_ns: 1e18 }],
  behind_ms: 42e3,
  repairing: false,
  no_provisional: null,
};

inPage(
  "provisional alerts stand apart and marked, for as long as the log waits",
  async (page, shows) => {
    await shows("#provisional-note", `wait for ${MARKUP}`);
    await shows("#provisional-rows .badge", "provisional");
    await page.click("#provisional-rows tr");
    await shows("#evidence-fields", "east");
    await page.keyboard.press("Escape");
    waiting = null;
    await page.waitForSelector("#provisional", { state: "hidden" });
  },
  async (page) => {
    const [record] = cluster.alerts();
    delete record.alert.metadata.log_offset;
    record.alert.metadata.provisional = ["east"];
    await page.route("**/api/provisional?*", (route) => route.fulfill({ json: record }));
    await page.route("**/api/status", async (route) => {
      const status = await (await fetch(route.request().url())).json();
      await route.fulfill({ json: { ...status, waiting } });
    });
  },
);

inPage(
  "figures stop looking live as soon as their keeper is paused",
  async (page, shows) => {
    await shows("#verdict", /^Keeping up$/);
    const [keeper] = cluster.nodes();
    process.kill(keeper.pid, "SIGSTOP");
    try {
      // The page's own clock, so that a slow machine cannot decide this.
      const pause = async () => page.clock.pauseAt((await page.evaluate(() => Date.now())) + 1000);
      // That second may have passed before the order arrives.
      await pause().catch(pause).catch(pause);
      await page.waitForTimeout(300);
      await page.clock.runFor(3000);
      assert.equal(await page.textContent("#verdict"), "No answer");
      assert.match(await page.textContent("#problems"), /figures below are of .* UTC/);
      assert.ok((await opacities(page, FIGURES)).every((opacity) => opacity < 0.5));
    } finally {
      process.kill(keeper.pid, "SIGCONT");
    }
    await page.clock.resume();
    await shows("#verdict", /^Keeping up$/);
    assert.ok((await opacities(page, FIGURES)).every((opacity) => opacity === 1));
  },
  (page) => page.clock.install(),
);

inPage("it shows a lost keeper, a late source, and then a lost quorum", async (page, shows) => {
  await shows("#verdict", /^Keeping up$/);
  const [, second, third] = cluster.nodes();
  process.kill(second.pid, "SIGKILL");
  await shows("#problems", "the keeper keeper-2 is down");
  await shows("#verdict", "Keeping up, but at risk");
  await shows("#problems .advice", /^Start it\./);
  await shows("#keepers .replica.bad");
  assert.throws(() =>
    cluster.seine("ingest -r old=gen:rate=100,seconds=1,taps=1,start=1700000000"),
  );
  await shows("#verdict", "Not keeping up");
  await shows("#problems", /"old" has frames refused as late/);
  await shows("#taps .bad", "late");
  process.kill(third.pid, "SIGKILL");
  await shows("#verdict", "No answer");
  await shows("#problems", /does not answer.*keeper-3/s);
  assert.ok((await opacities(page, FIGURES)).every((opacity) => opacity < 0.5));
});
