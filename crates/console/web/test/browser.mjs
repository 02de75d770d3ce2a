// Headless Chromium, and tests that run in a page of it. Build `seine` first.

import assert from "node:assert/strict";
import { execSync } from "node:child_process";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const OFFLINE = ["--disable-gpu", "--disable-quic", "--disable-background-networking"];

let browser;

before(async () => {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  browser = await chromium.launch({ executablePath, args: OFFLINE });
});

after(() => browser?.close());

/** Makes tests of the page at `url()`. Each also fails on any error or blocked resource in it. */
export const testsAt =
  (url, options = {}) =>
  (name, body, prepare) =>
    test(name, options, async (context) => {
      const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
      context.after(() => page.close());
      const errors = [];
      page.on("pageerror", (error) => errors.push(error.message));
      page.on("console", (line) => /Security Policy/.test(line.text()) && errors.push(line.text()));
      await prepare?.(page);
      await page.goto(url());
      await body(page, (selector, hasText) =>
        page.locator(selector, { hasText }).first().waitFor(),
      );
      assert.deepEqual(errors, []);
    });

export const offsets = (page) =>
  page.$$eval("#alert-rows tr", (rows) => rows.map((row) => Number(row.dataset.offset)));

export const offsetOf = (record) => Number(record.alert.metadata.log_offset[0]);

/** How opaque each of these elements is drawn. */
export const opacities = (page, selectors) =>
  page.$$eval(selectors, (elements) =>
    elements.map((element) => {
      let opacity = 1;
      for (let at = element; at; at = at.parentElement) opacity *= getComputedStyle(at).opacity;
      return opacity;
    }),
  );
