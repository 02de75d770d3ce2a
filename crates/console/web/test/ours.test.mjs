// The tab of our own hosts, and what the page shows of a cluster in trouble.

import assert from "node:assert/strict";
import { after, before } from "node:test";

import { testsAt } from "./browser.mjs";
import { Cluster, MARKUP } from "./cluster.mjs";

const cluster = new Cluster();
const inPage = testsAt(() => cluster.url());

before(() => cluster.start(" --network homes=0.0.0.0/1,176.0.0.0/5"));
after(() => cluster.stop());

const list = (flags) => JSON.parse(cluster.seine(`incidents ${flags} --json`));
const rowOf = ({ id }) => `#incident-rows [data-key="${id}"]`;

const comesToList = (page, incidents) =>
  page.waitForFunction(
    (ids) =>
      `${[...document.querySelector("#incident-rows").rows].map((it) => it.dataset.key)}` === ids,
    `${incidents.slice(0, 10).map(({ id }) => id)}`,
  );

const withStatus = (change) => (page) =>
  page.route("**/api/status", async (route) => {
    const status = await (await fetch(route.request().url())).json();
    await route.fulfill({ json: { ...status, ...change(status) } });
  });

const hoursLater = (hours) =>
  withStatus(({ saved_ns }) => ({ saved_ns: saved_ns + hours * 3600e9 }));

const victimsFirst = () =>
  list("--ours --unhandled").sort((one, other) => other.broken_into - one.broken_into);

inPage(
  "it opens on our hosts, with the victims first, however long ago they were seen",
  async (page, shows) => {
    const ours = victimsFirst();
    assert.ok(ours[0].broken_into && ours[0].attempts < ours[9].attempts);
    await comesToList(page, ours);
    await shows("#tab-ours[aria-pressed=true]", `Our hosts ${ours.length}`);
    await shows(`${rowOf(ours[0])} .badge`, "broken into");
    await page.click("#tab-all");
    await shows("#incident-rows", "No incident matches.");
    await page.selectOption("[name=hours]", "all");
    await page.waitForURL(/hours=all/);
    await page.reload();
    await comesToList(page, list("--top 10"));
  },
  hoursLater(9),
);

inPage("a victim shows its break-in, and keeps why it was handled", async (page, shows) => {
  const [victim, ...others] = victimsFirst();
  await page.click(rowOf(victim));
  await shows("#incident-alerts li", `by ${cluster.alerts(`--subject ${victim.id}`)[0].src_ip}`);
  await page.click("#incident-search");
  await shows("#alerts-note", new RegExp(`^${victim.alerts} of`));
  await page.click(rowOf(victim));
  await shows("#incident-alerts li");
  await page.fill("#incident-why", MARKUP);
  await page.keyboard.press("Enter");
  await comesToList(page, others);
  await shows("#ours-open", new RegExp(`^${others.length}$`));
  assert.equal(list("--ours").find(({ id }) => id === victim.id).handled_why, MARKUP);
  await page.goto(`${cluster.url()}?incident=${victim.id}`);
  await shows("#incident-fields dd", MARKUP);
  await shows("#incident-fields dd", /UTC by keeper-1$/);
  cluster.seine(`incidents reopen ${victim.id}`);
});

inPage(
  "the last 15 minutes can be listed",
  async (page, shows) => {
    await shows("#incident-rows [data-key]");
    await page.selectOption("[name=hours]", "0.25");
    await shows("#incident-rows", "No host");
    await page.selectOption("[name=hours]", "1");
    await comesToList(page, victimsFirst());
  },
  hoursLater(0.5),
);

inPage(
  "provisional alerts are counted, and more of them can be shown",
  async (page, shows) => {
    await shows("#provisional-count", "15 shown of 40 open");
    await page.click("#more-provisional");
    await shows("#provisional-count", "40 shown of 40 open");
    assert.equal(await page.isVisible("#more-provisional"), false);
  },
  async (page) => {
    const [record] = cluster.alerts();
    await page.route("**/api/provisional?*", (route) => {
      const newest = Number(new URL(route.request().url()).searchParams.get("newest"));
      const body = `${JSON.stringify(record)}\n`.repeat(Math.min(newest, 40));
      return route.fulfill({ body, headers: { "seine-open-alerts": "40" } });
    });
    await withStatus(() => ({ waiting: { taps: [], behind_ms: 0 } }))(page);
  },
);

inPage("no cell cuts an address or a port off", async (page, shows) => {
  await shows("#alert-rows [data-key]");
  for (const width of [1024, 1280, 1440]) {
    await page.setViewportSize({ width, height: 800 });
    const cut = await page.$$eval("#alert-rows td:nth-child(n + 6)", (cells) =>
      cells.filter((it) => it.scrollWidth > it.clientWidth).map((it) => it.textContent),
    );
    assert.deepEqual(cut, []);
  }
});

inPage("a dead worker node stays on the map, and its advice comes once", async (page, shows) => {
  const { name, pid } = cluster.nodes().find(({ role }) => role === "worker");
  process.kill(pid, "SIGKILL");
  await shows("#shards-note", "1 node down");
  await shows("#problems code", "seine acknowledge");
  const text = await page.locator("#problems li", { hasText: name }).first().textContent();
  assert.equal(text.match(/seine acknowledge|`/g).length, 1, text);
  await shows("#shards-note", /^1,024 shards on 1 node; 1 node down$/);
  const { width } = await page.locator("#map").boundingBox();
  await page.hover("#map", { position: { x: 0.75 * width, y: 20 } });
  await shows("#map-detail", `${name}: down`);
});
