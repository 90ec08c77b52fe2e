// Keeps the page open for a test of a real cluster. Arguments: the browser's program, and the page's address.
// Each line of input is a JSON list of a selector and a regular expression. It answers with a line once such an element has such text.
// With a folder in SCREENSHOTS, it saves what it then sees, on a wide screen and on a phone's.
import { createInterface } from "node:readline";
import { chromium } from "playwright-core";

const [executablePath, url] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage();
try {
  page.setDefaultTimeout(120_000);
  page.on("pageerror", (error) => {
    console.error(error);
    process.exitCode = 1;
  });
  await page.goto(url);
  let step = 0;
  for await (const line of createInterface(process.stdin)) {
    const [selector, text] = JSON.parse(line);
    await page.locator(selector, { hasText: new RegExp(text) }).first().waitFor();
    step++;
    for (const width of process.env.SCREENSHOTS ? [390, 1280] : []) {
      await page.setViewportSize({ width, height: 900 });
      await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth);
      await page.screenshot({ path: `${process.env.SCREENSHOTS}/step-${step}-${width}.png` });
    }
    console.log("seen");
  }
} catch (error) {
  console.error(await page.innerText("body"));
  throw error;
} finally {
  await browser.close();
}
