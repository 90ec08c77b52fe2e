// Uses the page as an operator would, on the fake cluster of fake_test.go.
// Arguments: the browser's program, the page's address, and a folder for screenshots or "".
import assert from "node:assert/strict";
import { chromium } from "playwright-core";

const [executablePath, url, screenshots] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
try {
  const page = await browser.newPage({ viewport: { width: 1360, height: 900 } });
  page.setDefaultTimeout(120_000);
  /** @type {string[]} */
  const problems = [];
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(url) || problems.push(`a request for ${request.url()}`));
  /**
   * @param {string} selector
   * @param {string | RegExp} hasText
   */
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  /** @param {string} name */
  async function snap(name) {
    await page.evaluate(() => scrollTo(0, 0));
    if (screenshots) await page.screenshot({ path: `${screenshots}/${name}.png`, fullPage: true });
  }

  await page.goto(url);
  await shows("#job", "node-17 runs at 11% of its peers");
  await shows("#job", "141 TB of 300 TB");
  await shows("#throughput", "60 GB/s");
  await shows("#shard-count", "100,000 serving, 1 loading; 1 small");
  await shows("#found", "The first 100 of 1,000,000 tables");

  await shows("#problems .failed", "Jobs that have failed: <i>drill</i>");
  await shows("#problems .paused", "Note: Nodes that are away: node-404");
  await shows("#points", /^2h0\dm oldLast good backup/);
  await shows("#points", /3h0\dm oldStandby spare.*2h00m behind point p14.*held to the job's rate limit partial/);
  await page.waitForFunction(() => document.title === "2 problems · 47% running · Longshore");
  await shows("#busiest", "<b>orders</b>41,0008 MB/sstock30 B/s");
  await shows("#jobs", "and 1 finished load of standbys");
  await shows("[data-key=early]", /partial.*2023-11-14T22:13:20Z.*added 7 MB.*--tables depot-\*/);

  assert.equal(await page.locator(".cell").count(), 1000);
  assert.deepEqual(await page.locator(".cell.far-below, .cell.down").allTextContents(), ["node-17\n20 MB/s", "node-404\ndown"]);
  assert.deepEqual((await page.locator("#outliers .name").allTextContents()).slice(0, 2), ["node-404", "node-17"]);
  await page.hover("[data-node=node-17]");
  await shows("#node", "n17.example:7400");
  await snap("light");
  await page.selectOption("#measure", "leaders");
  await shows("#legend", "Leaders, against the median of 1,120");
  await page.selectOption("#measure", "");

  for (const [text, name] of [
    ["654321", "depot-654321/orders"],
    ["<img", `<img src=x onerror="document.title='run'">`],
    ["&amp;", "<b>bold</b> &amp;"],
    ["CAFÉ/o", "Café/ORDERS"],
    ["evil", String.raw`evil\u202egnp.exe\u000a`],
  ]) {
    const began = Date.now();
    await page.fill("#search", text);
    await page.waitForFunction((name) => document.querySelector("#tables .name")?.textContent === name, name);
    console.log(`found ${text} in ${Date.now() - began} ms`);
    assert.equal(await page.locator("#tables tr").count(), 1);
    assert.equal(await page.locator("#tables img, #tables b").count(), 0);
  }
  await page.fill("#search", "depot-0000");
  await page.selectOption("#state", "restoring");
  await shows("#tables", /^depot-000003\/orders/);

  await page.getByRole("button", { name: "<i>drill</i>" }).click();
  await shows("#job", "data/7.sst is damaged");
  assert.equal(await page.locator("#job h2").textContent(), "<i>drill</i>");
  await page.getByRole("button", { name: "Unpick" }).click();
  await shows("#job h2", "monday");
  await page.click("[data-key=early]");
  await shows("#job .notice", `lacks 3 tables that had not been restored, or were too new to be stored, when it was taken: <img src=x`);
  await shows("#job", "10 of 50 tables left out");
  assert.equal(await page.locator("#job .succeeded, main i:not(.swatch), main img").count(), 0);
  await page.click("[data-key=early]");
  await shows("#job h2", "monday");
  await shows("#throughput", "60 GB/s");
  await page.emulateMedia({ colorScheme: "dark" });
  await snap("dark");

  // The focused job changes, and another is listed before it. The failed restore then needs attention most.
  await page.focus("[data-key=monday]");
  await fetch(new URL("/calm", url));
  await shows("#jobs", "later");
  await shows("#job h2", "<i>drill</i>");
  assert.match(await page.evaluate(() => document.activeElement?.textContent ?? ""), /^mondaysucceeded/);

  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth);
  await snap("narrow");
  await page.locator("#jobs").scrollIntoViewIfNeeded();
  await fetch(new URL("/outage/on", url));
  await shows("#problems", "no coordinator leads");
  await page.locator(".stale #job").waitFor();
  assert.doesNotMatch((await page.textContent("header")) ?? "", /live/);
  assert.ok(await page.evaluate(() => scrollY > 0 && (document.getElementById("trouble")?.getBoundingClientRect().top ?? 0) > 0));
  await fetch(new URL("/outage/off", url));
  await page.locator("#trouble").waitFor({ state: "hidden" });

  // The status is read only while a page is open, so its age is not that of an outage.
  for (const [stale, words] of /** @type {const} */ ([[true, "No answer from the cluster for 20s."], [false, "status is not current"]])) {
    await page.route("**/api/status*", async (route) => {
      const json = await (await route.fetch()).json();
      Object.assign(json.status, { age: 300, stale: true });
      Object.assign(json.jobs, { age: 20, stale });
      await route.fulfill({ json });
    });
    await shows("#trouble", words);
  }
  /** @param {(json: any) => void} change */
  const answerWith = (change) =>
    page.route("**/api/status*", async (route) => {
      const json = await (await route.fetch()).json();
      change(json);
      await route.fulfill({ json });
    });
  await answerWith((json) => Object.assign(json.status, { age: 300, stale: true, asking: true }));
  await shows("#problems", "Asking the cluster");
  assert.ok(await page.locator("#trouble").isHidden());
  await answerWith((json) => Object.assign(json.status, { age: 9, stale: false, asking: false }));
  await shows("#problems", "As of 9s ago");

  // A job that has ended does not displace a standing backup.
  await answerWith((json) => {
    json.jobs.value = [
      { id: "standing", kind: "backup", state: "running", url: "s3://b/a", every_ms: 1000 },
      { id: "done", kind: "backup", state: "succeeded", url: "s3://b/b" },
    ];
  });
  await shows("#job h2", "standing");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  assert.deepEqual(problems, []);
} finally {
  await browser.close();
}
