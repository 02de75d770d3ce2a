// The console while alerts arrive, and while its cluster is replaced.

import assert from "node:assert/strict";
import { after, before } from "node:test";

import { offsetOf, offsets, testsAt } from "./browser.mjs";
import { Cluster } from "./cluster.mjs";

const cluster = new Cluster();
const inPage = testsAt(() => cluster.url());
let ingress;

before(() => {
  cluster.seine("up --workers 1 --keepers 1 --retain-alerts 100");
  ingress = cluster.spawn("ingest -r gen:rate=100,seconds=600,alerts=40,taps=1 --pace realtime");
});

after(() => {
  ingress.kill("SIGKILL");
  cluster.stop();
});

async function changeOf(page, selector) {
  const text = await page.textContent(selector);
  const hasChanged = ([selector, text]) => document.querySelector(selector).textContent !== text;
  await page.waitForFunction(hasChanged, [selector, text]);
}

inPage("the list moves on under a pointer that rests", async (page, shows) => {
  await shows("#alert-rows tr:nth-child(15)");
  await page.hover("#alert-rows tr:nth-child(4)");
  await changeOf(page, "#alert-rows");
  await changeOf(page, "#alert-rows");
});

inPage("the list stands still under the pointer, and moves on without it", async (page, shows) => {
  await shows("#alert-rows tr:nth-child(15)");
  await page.hover("#alert-rows tr:nth-child(4)");
  const aiming = await page.evaluate(() => {
    const list = document.querySelector("#alert-list");
    return setInterval(() => list.dispatchEvent(new window.PointerEvent("pointermove")), 100);
  });
  const [aimedAt] = (await offsets(page)).slice(3);
  await shows("#show-new.due");
  await changeOf(page, "#alerts-note");
  await page.mouse.down();
  await page.mouse.up();
  await shows("#evidence[open]");
  assert.equal(
    JSON.parse(await page.textContent("#evidence-record")).alert.metadata.log_offset[0],
    `${aimedAt}`,
  );
  await page.keyboard.press("Escape");
  await page.evaluate((timer) => clearInterval(timer), aiming);
  await page.click("#alerts h2");
  await changeOf(page, "#alert-rows");
});

inPage("the keyboard's focus outlives refreshes", async (page, shows) => {
  await shows("#alert-rows tr:nth-child(15)");
  const focused = () => page.evaluate(() => document.activeElement.dataset.key);
  await page.focus("#facets [data-key=port_scan]");
  await changeOf(page, "#facets [data-key=port_scan]");
  assert.equal(await focused(), "port_scan");
  await page.$eval("#alert-rows tr", (row) => row.focus());
  const row = await focused();
  await shows("#show-new.due");
  await changeOf(page, "#alerts-note");
  assert.equal(await focused(), row);
  await page.locator("#rule-list [data-key=port_scan]").press("Enter");
  await shows("#rule-list [data-key=port_scan][aria-pressed=true]:focus");
});

inPage("the list of incidents goes on after one was opened", async (page, shows) => {
  await page.goto(`${cluster.url()}?top=1000`);
  await page.click("#incident-rows [data-key]");
  await shows("#incident[open]");
  await page.keyboard.press("Escape");
  await changeOf(page, "#incident-rows");
  await changeOf(page, "#incident-rows");
});

inPage("the count leaves out what retention has dropped", async (page, shows) => {
  await shows("#alerts-note", "retention has dropped");
  ingress.kill("SIGKILL");
  cluster.seine("seal tap0");
  await shows("#taps", "ended");
  const isAllSaved = ({ packets }) => packets.applied === packets.accepted;
  const isAtRest = (status) => isAllSaved(status) && status.saved_ns >= status.horizon_ns;
  while (!isAtRest(JSON.parse(cluster.seine("status --json")))) await page.waitForTimeout(100);
  const kept = cluster.alerts();
  const [count, dropped] = [kept.length, offsetOf(kept.at(-1))].map((n) => n.toLocaleString("en"));
  await shows("#alerts-note", new RegExp(`^${count} kept; retention has dropped ${dropped}$`));
});

inPage("a hidden tab's title follows the cluster", async (page, shows) => {
  await shows("#verdict", "Keeping up");
  await page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
  await shows("body.stale");
  await page.route("**/api/status", (route) => route.abort());
  await page.waitForFunction(() => document.title === "Seine: No answer");
});

inPage("a tab drops an earlier cluster's alerts", async (page, shows) => {
  await shows("[data-offset]");
  const [{ http }] = cluster.nodes();
  const next = new Cluster();
  next.seine("up --workers 1 --keepers 1");
  cluster.seine("down");
  const server = next.spawn(`console --http ${http}`);
  try {
    await shows("#alert-rows", "No alerts yet");
    await shows("#alerts-note", /^0 saved$/);
  } finally {
    server.kill();
    next.stop();
  }
});
