/** Headless Chromium from the PATH. */

import { existsSync } from "node:fs";
import { delimiter } from "node:path";
import type { TestContext } from "node:test";

import { type Browser, chromium } from "playwright-core";

const candidates = (process.env.PATH ?? "").split(delimiter).map((each) => `${each}/chromium`);
const executablePath = candidates.find((path) => existsSync(path));

/** The option of a test that needs the browser. */
export const skip = executablePath === undefined && "chromium is not on the PATH";

/** Launches a browser that ends with the test. */
export async function launchChromium(context: TestContext): Promise<Browser> {
  const browser = await chromium.launch({ executablePath, args: ["--disable-quic"] });
  context.after(() => browser.close());
  return browser;
}
