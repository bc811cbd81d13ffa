/** The browser build in headless Chromium, on another origin than the gateways. */

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";
import type { Page } from "playwright-core";

import { launchChromium, skip } from "./chromium.js";
import type * as script from "./page.js";
import { startDevnet, startServer, waitUntil } from "./support.js";

/** The bundle's global name. */
declare const bundle: typeof script;

async function buildBundle(): Promise<string | undefined> {
  const { outputFiles } = await build({
    entryPoints: [fileURLToPath(new URL("page.js", import.meta.url))],
    bundle: true,
    globalName: "bundle",
    write: false,
  });
  return outputFiles[0]?.text;
}

test(
  "page with a wrong clock pays once, and only one tab holds the wallet, which needs persistence",
  { skip },
  async (context) => {
    const devnet = await startDevnet();
    const content = await buildBundle();
    const url = await startServer(context, (_, response) => response.end("<!doctype html>"));
    const browser = await launchChromium(context);
    const profile = await browser.newContext();
    const openPage = async () => {
      const page = await profile.newPage();
      await page.clock.setFixedTime(Date.now() + 31 * 60_000);
      await page.goto(url);
      await page.addScriptTag({ content });
      return page;
    };
    const seed = [...(await devnet.createFundedKey(1000n)).exportSeed()];
    const recipient = devnet.createAddress();
    const values: Parameters<typeof script.payOrder> = [
      readFileSync(devnet.networkPath, "utf8"),
      seed,
      recipient,
    ];
    const payOrder = (page: Page) => page.evaluate((each) => bundle.payOrder(...each), values);

    const [first, second] = [await openPage(), await openPage()];
    await assert.rejects(
      first.evaluate(() => bundle.openStore()),
      /denied persistent storage/,
    );
    await first.evaluate(() => bundle.openStore(true));
    const session = await profile.newCDPSession(first);
    const { browserContextId } = (await session.send("Target.getTargetInfo")).targetInfo;
    const browserSession = await browser.newBrowserCDPSession();
    await browserSession.send("Browser.grantPermissions", {
      permissions: ["durableStorage"],
      browserContextId,
    });
    const transferId = await payOrder(first);
    await assert.rejects(payOrder(second), /in_use/);
    await first.close();
    await waitUntil(() =>
      second.evaluate(async () => !(await navigator.locks.query()).held?.length),
    );
    assert.equal(await payOrder(second), transferId);
    await devnet.waitForCredits(recipient, 100n, 1n);
    assert.deepEqual(await second.evaluate(() => bundle.reopenLostStore()), [
      "corrupt_store",
      "corrupt_store",
      "0 keys",
    ]);
  },
);

test("feeds of several tabs leave connections for other requests", { skip }, async (context) => {
  const [devnet, content] = [await startDevnet(), await buildBundle()];
  const url = await startServer(context, (_, response) => response.end("<!doctype html>"));
  const profile = await (await launchChromium(context)).newContext();
  const values: Parameters<typeof script.readBesideFeeds> = [
    readFileSync(devnet.networkPath, "utf8"),
    [...(await devnet.createFundedKey(1000n)).exportSeed()],
    4,
  ];
  for (let index = 0; index < 2; index++) {
    const page = await profile.newPage();
    await page.goto(url);
    await page.addScriptTag({ content });
    assert.equal(await page.evaluate((each) => bundle.readBesideFeeds(...each), values), 1);
  }
});
