import { renameSync, rmSync, writeFileSync } from "node:fs";
import type { Page } from "puppeteer-core";
import { BLANK_URL, type Environment } from "./environment.js";
import { waitForExpression } from "./sdk-page.js";

const REMOVE_COPIES_EXPRESSION = `navigator.storage.getDirectory()
  .then((root) => root.removeEntry("galewright-v1-records", { recursive: true })).then(() => true, () => false)`;

/**
 * Kills the expert's Chromium, whose tab is `page`. After its next start it reads neither IndexedDB nor the copy of a
 * record, which a full disk causes only by chance. The result makes IndexedDB readable again.
 */
export async function makeStorageUnreadable(environment: Environment, page: Page): Promise<() => void> {
  await page.goto(BLANK_URL);
  await waitForExpression(page, REMOVE_COPIES_EXPRESSION);
  await environment.killBrowser("expert");
  const path = `${environment.getProfileDirectory("expert")}/Default/IndexedDB`;
  renameSync(path, `${path}.hidden`);
  writeFileSync(path, "");
  return (): void => {
    rmSync(path);
    renameSync(`${path}.hidden`, path);
  };
}
