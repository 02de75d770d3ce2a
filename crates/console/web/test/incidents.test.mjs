// An analyst's work in the console, and what the page must not hide or misstate meanwhile.

import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before } from "node:test";

import { offsetOf, offsets, opacities, testsAt } from "./browser.mjs";
import { Cluster, MARKUP } from "./cluster.mjs";

const PHONE = { width: 390, height: 800 };

const cluster = new Cluster();
const inPage = testsAt(() => cluster.url());

before(() => {
  const settings = "--set slow_guessing.threshold=99 --set tcp_overlap.enabled=false";
  cluster.start(` --network victims=10.0.0.0/8 --set scan_outbreak.threshold=2 ${settings}`);
});
after(() => cluster.stop());

const list = (command) => JSON.parse(cluster.seine(`${command} --json`));
const rowOf = ({ id }) => `#incident-rows [data-key="${id}"]`;

const comesToList = (page, incidents) =>
  page.waitForFunction(
    (ids) =>
      `${[...document.querySelector("#incident-rows").rows].map((it) => it.dataset.key)}` === ids,
    `${incidents.map(({ id }) => id)}`,
  );

const withStatus = (change) => (page) =>
  page.route("**/api/status", async (route) => {
    const status = await (await fetch(route.request().url())).json();
    await route.fulfill({ json: { ...status, ...change(status) } });
  });

inPage("it opens on the heaviest incidents, and filters as the command does", async (page) => {
  await comesToList(page, list("incidents --top 10"));
  assert.ok((await page.locator("#incidents").boundingBox()).y < 200);
  const plotted = await page.$$eval("#alert-bars span", (bars) =>
    bars.map((it) => parseInt(it.title)),
  );
  assert.equal(
    plotted.reduce((sum, count) => sum + count),
    cluster.alerts().length,
  );
  await page.click("#more-incidents");
  await comesToList(page, list("incidents --top 40"));
  await page.selectOption("[name=way]", "inbound");
  await comesToList(page, list("incidents --top 10 --direction inbound"));
  await page.goBack();
  await page.click("#severe");
  await page.reload();
  await comesToList(page, list("incidents --top 10 --severity 1"));
});

inPage("an incident leads to its alerts, and leaves the list once handled", async (page, shows) => {
  const all = list("incidents --top 11");
  const incident = all.find(({ target }) => target === null);
  await page.click(rowOf(incident));
  await shows("#incident-alerts li");
  await page.click("#incident-search");
  await shows("#alerts-note", new RegExp(`^${incident.alerts} of`));
  await page.click(rowOf(incident));
  await page.click("#incident-mark");
  await comesToList(
    page,
    all.filter((it) => it !== incident),
  );
  assert.equal(list("incidents").find(({ id }) => id === incident.id).handled, true);
  await page.goto(`${cluster.url()}?incident=${incident.id}`);
  await page.getByRole("button", { name: "Reopen" }).click();
  await comesToList(page, all.slice(0, 10));
});

inPage(
  "a silence hides an incident until it is removed, and its reason stays text",
  async (page, shows) => {
    const all = list("incidents --top 10");
    const incident = all.find(({ target }) => target === null);
    await page.click(rowOf(incident));
    await page.click("#incident-silence");
    await page.fill("[name=why]", MARKUP);
    await page.fill("[name=for]", "a while");
    await page.keyboard.press("Enter");
    await shows("#silence-error", "give a duration");
    await page.fill("[name=for]", "2h");
    await page.keyboard.press("Enter");
    await shows("#silence-rows td", MARKUP);
    await page.locator(rowOf(incident)).waitFor({ state: "detached" });
    assert.deepEqual(
      list("silence list").map(({ client }) => client),
      [incident.source],
    );
    await page.getByRole("button", { name: "Remove" }).click();
    await comesToList(page, all);
  },
);

inPage("a crowd's silence is for its rule and target alone", async (page, shows) => {
  const incident = list("incidents").find(({ target }) => target?.includes(MARKUP));
  await page.goto(`${cluster.url()}?incident=${incident.id}`);
  await page.click("#incident-silence");
  await page.fill("[name=why]", "audit");
  assert.equal(await page.isVisible("#silence-scope"), false);
  await page.keyboard.press("Enter");
  await shows("#silence-rows td", `odd_name on ${incident.target}`);
  const [{ id, rule, target }] = list("silence list");
  assert.deepEqual([rule, target], ["odd_name", incident.target]);
  assert.ok(list("incidents").every((it) => it.id !== incident.id));
  cluster.seine(`silence remove ${id}`);
  await page.click("#add-silence");
  await page.fill("#silence [name=rule]", "odd_name");
  await shows("#silence-scope", "hides every incident");
});

inPage("a silence of everything, or of a flow's port, is refused", async (page, shows) => {
  await page.click("#add-silence");
  await page.fill("[name=why]", "audit");
  await page.keyboard.press("Enter");
  await shows("#silence-error", "give a rule, a client or a server");
  await page.fill("#silence [name=client]", "192.0.2.1:40112");
  await page.keyboard.press("Enter");
  await shows("#silence-error", "silence 192.0.2.1 as a whole");
  assert.throws(() => cluster.seine("silence add --for 1h --why x"), { status: 2 });
  assert.deepEqual(list("silence list"), []);
});

inPage("an alert's address and port find its incident", async (page) => {
  const incident = list("incidents").find(({ source }) => /^[\d.]+$/.test(source));
  const own = list(`incidents --client ${incident.source}`);
  assert.deepEqual(list(`incidents --client ${incident.source}:40112`), own);
  await page.fill("[name=actor]", `${incident.source}:40112`);
  await comesToList(page, own);
});

inPage("a double click on a row presses nothing in the dialog that opens", async (page, shows) => {
  const [incident] = list("incidents --top 1");
  await page.click(rowOf(incident));
  await shows("#incident-alerts li");
  const { x, y } = await page.locator("#incident-mark").boundingBox();
  await page.keyboard.press("Escape");
  const changes = [];
  page.on("request", (request) => request.method() === "POST" && changes.push(request.url()));
  const at = { clientX: x + 9, clientY: y + 9 };
  await page.dispatchEvent(rowOf(incident), "click", { ...at, detail: 1 });
  await shows("#incident-alerts li");
  await page.dispatchEvent("#incident-mark", "click", { ...at, detail: 2 });
  await page.waitForResponse("**/api/status");
  assert.deepEqual(changes, []);
});

inPage("a row that is chosen just as its dialog closes opens it again", async (page, shows) => {
  const [incident] = list("incidents --top 1");
  await page.click(rowOf(incident));
  await shows("#incident-alerts li");
  await page.evaluate(async (row) => {
    const dialog = document.querySelector("#incident");
    dialog.addEventListener("close", () => document.querySelector(row).click(), { once: true });
    dialog.close();
    await new Promise((arrived) => addEventListener("popstate", arrived));
  }, rowOf(incident));
  assert.equal(
    new URL(await page.evaluate("location.href")).searchParams.get("incident"),
    incident.id,
  );
  await shows("#incident-alerts li");
  await page.keyboard.press("Escape");
  await page.waitForURL((url) => !url.searchParams.has("incident"));
});

inPage("an open incident is dimmed in an outage, whose error ends with it", async (page, shows) => {
  const [incident] = list("incidents --top 1");
  await page.click(rowOf(incident));
  await shows("#incident-alerts li");
  await page.route("**/api/**", (route) => route.fulfill({ status: 503, body: "no quorum" }));
  await shows("#verdict", "No answer");
  assert.ok((await opacities(page, "#incident-fields"))[0] < 0.5);
  await page.click("#incident-mark");
  await shows("#incident-error", "no quorum");
  await page.unrouteAll();
  await page.waitForFunction(() => !document.querySelector("#incident-error").textContent);
  assert.deepEqual(await opacities(page, "#incident-fields"), [1]);
});

inPage("an incident with no saved alert offers no mark, and says why", async (page, shows) => {
  const [incident] = list("incidents --top 1");
  const early = { ...incident, alerts: 0, provisional: true };
  await page.route("**/api/incidents?id=*", (route) =>
    route.fulfill({ json: { incidents: [early] } }),
  );
  await page.click(rowOf(incident));
  await shows("#incident-unsaved", "once one is saved");
  assert.equal(await page.isVisible("#incident-mark"), false);
});

inPage("an open incident shows what it has become", async (page, shows) => {
  const [incident] = list("incidents --top 1");
  await page.click(rowOf(incident));
  await shows("#incident-alerts li");
  const worse = { ...incident, rules: [...incident.rules, "break_in"] };
  await page.route("**/api/incidents?id=*", (route) =>
    route.fulfill({ json: { incidents: [worse] } }),
  );
  await shows("#incident-fields dd", "break_in");
});

inPage("an incident that was opened in an outage shows after it", async (page, shows) => {
  const [incident] = list("incidents --top 1");
  let isOut = true;
  await page.route("**/api/incidents?id=*", (route) =>
    isOut ? route.fulfill({ body: "cut" }) : route.continue(),
  );
  await page.click(rowOf(incident));
  await shows("#incident-error:not(:empty)");
  isOut = false;
  await shows("#incident-alerts li");
  assert.equal(await page.textContent("#incident-error"), "");
});

inPage("a double click removes one silence", async (page, shows) => {
  for (const host of [1, 2]) cluster.seine(`silence add --client 192.0.2.${host} --for 1h --why x`);
  await shows("#silenced", "2");
  const removals = [];
  page.on("request", (request) => request.url().includes("remove") && removals.push(request));
  await page.getByRole("button", { name: "Remove" }).first().click();
  await shows("#silenced", "1");
  await page.getByRole("button", { name: "Remove" }).dispatchEvent("click", { detail: 2 });
  await page.waitForResponse("**/api/silences");
  assert.equal(removals.length, 1);
  cluster.seine(`silence remove ${list("silence list")[0].id}`);
});

inPage("another site's page can change nothing", async (page) => {
  const site = createServer((_, answer) => answer.end()).listen(0, "127.0.0.1");
  await once(site, "listening");
  await page.goto(`http://127.0.0.1:${site.address().port}/`).finally(() => site.close());
  const url = `${cluster.url()}api/silences/add?for=1h&why=x`;
  const send = (how) =>
    page.evaluate(
      ([url, how]) =>
        fetch(url, how).then(
          () => "sent",
          () => "stopped",
        ),
      [url, how],
    );
  assert.equal(
    await send({ method: "POST", mode: "no-cors", headers: { "Seine-Write": "1" } }),
    "stopped",
  );
  assert.equal(await send({ method: "POST", headers: { "Seine-Write": "1" } }), "stopped");
  assert.deepEqual(list("silence list"), []);
});

inPage("a rule says what was changed, and only that", async (page, shows) => {
  await page.goto(`${cluster.url()}?source=slow_guessing`);
  await shows("#rule-description", "In force: threshold = 99.");
  const badges = await page.locator("#rule-source .badge").allTextContents();
  assert.deepEqual([...new Set(badges)], ["in force: 99"]);
  await page.click("#rule-list [data-key=tcp_overlap]");
  await shows("#rule-title", "disabled");
});

inPage("a page of alerts can be linked to, and its text selected", async (page, shows) => {
  await shows("#pinned[href]");
  const [newest] = await offsets(page);
  assert.match(await page.getAttribute("#pinned", "href"), new RegExp(`before=${newest + 1}#`));
  await shows("#incident-rows [data-key]");
  const client = page.locator("#alert-rows td:nth-child(6)").first();
  const y = (await client.boundingBox()).height / 2;
  await client.dragTo(client, { sourcePosition: { x: 1, y }, targetPosition: { x: 60, y } });
  assert.notEqual(await page.evaluate(() => window.getSelection().toString()), "");
  assert.doesNotMatch(page.url(), /alert=/);
});

inPage(
  "a phone turns pages from their top, gives figures, and shows a stop",
  async (page, shows) => {
    await page.setViewportSize(PHONE);
    await shows("#incident-rows [data-key]");
    await shows("#older[aria-disabled=false]");
    await page.click("#older");
    const first = page.locator(`[data-offset="${offsetOf(cluster.alerts()[15])}"]`);
    const isInSight = ({ y }) => y >= 0 && y < PHONE.height;
    assert.ok(isInSight(await first.boundingBox()));
    const { x, y } = await page.locator("#map").boundingBox();
    for (const touch of ["pointerdown", "pointerleave"]) {
      await page.dispatchEvent("#map", touch, {
        pointerType: "touch",
        clientX: x + 9,
        clientY: y + 9,
      });
    }
    await shows("#map-detail", "512 shards");
    await page.route("**/api/status", (route) => route.abort());
    await shows("#problems", "seine up");
    assert.ok(isInSight(await page.locator("#verdict").boundingBox()));
  },
);

inPage(
  "many problems of one kind hide no other",
  async (page, shows) => {
    await shows("#problems button", "Show all 41 problems");
    assert.ok((await page.getByText("a worker is dead").boundingBox()).y < 300);
    await page.click("#problems button");
    await shows("#problems", "tap 39");
  },
  withStatus(() => ({
    named_problems: [
      ...Array.from({ length: 40 }, (_, nth) => ({ kind: "tap_silent", text: `tap ${nth}` })),
      { kind: "worker_node_down", text: "a worker is dead" },
    ],
  })),
);
