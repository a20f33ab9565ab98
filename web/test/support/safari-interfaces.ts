// Reduces Chromium to the interfaces that Safari 26 has according to MDN's compatibility data, in pages and workers.
// That finds a use of a missing interface. It cannot find a difference in how WebKit implements one.

import { createRequire } from "node:module";
import type { CompatData, CompatStatement, Identifier, SimpleSupportStatement } from "@mdn/browser-compat-data";
import type { Page, WebWorker } from "puppeteer-core";

const SAFARI_VERSION = 26;
/** Safari has these in workers only, where the SDK cannot use them, since Chromium cannot pass a track there. */
const WORKER_ONLY_NAMES: string[] = ["MediaStreamTrackProcessor"];

function isMissingInSafari(compatibility: CompatStatement | undefined): boolean {
  const isCurrent = (support: SimpleSupportStatement | undefined): boolean =>
    Number.parseFloat(String(support?.version_added).replace("≤", "")) <= SAFARI_VERSION &&
    !(support?.version_removed ?? support?.flags ?? support?.prefix ?? support?.alternative_name);
  return compatibility !== undefined && ![compatibility.support.safari].flat().some(isCurrent);
}

/** Returns names such as "MediaStreamTrackGenerator" and "VideoFrame.rotation". */
function listMissingNames(): string[] {
  const { api, javascript } = createRequire(import.meta.url)("@mdn/browser-compat-data") as CompatData;
  const interfaces = Object.entries({ ...api, ...javascript.builtins }) as [string, Identifier][];
  return interfaces.flatMap(([name, members]: [string, Identifier]): string[] =>
    isMissingInSafari(members.__compat)
      ? [name]
      : Object.keys(members)
          .filter((member: string): boolean => isMissingInSafari(members[member]?.__compat))
          .map((member: string): string => `${name}.${member}`),
  );
}

/** Tests find what the script has removed in the global `removedInterfaces`. */
function buildRemovalScript(): string {
  return `
    globalThis.removedInterfaces = {};
    for (const path of ${JSON.stringify([...WORKER_ONLY_NAMES, ...listMissingNames()])}) {
      const [name, member] = path.split(".");
      const value = globalThis[name];
      if (!member) {
        removedInterfaces[name] = value;
        delete globalThis[name];
      } else if (value) {
        const isGlobal = typeof value === "function" && value.prototype && globalThis instanceof value;
        const isStatic = member.endsWith("_static") || !value.prototype || !(member in value.prototype);
        Reflect.deleteProperty(isStatic ? value : value.prototype, member.replace(/_static$/, ""));
        if (isGlobal) Reflect.deleteProperty(globalThis, member);
      }
    }`;
}

/** Call it before `page` loads a document. */
export async function restrictToSafariInterfaces(page: Page): Promise<void> {
  const script = buildRemovalScript();
  await page.evaluateOnNewDocument(script);
  // A worker can end before it is reached.
  page.on("workercreated", (worker: WebWorker): void => void worker.evaluate(script).catch((): void => undefined));
}
