import { setTimeout as sleep } from "node:timers/promises";
import type { ConsoleMessage, Page } from "puppeteer-core";
import type { Role, VideoOptions } from "../../src/index.js";
import type { ElementName } from "../pages/differential.js";
import type { CardOptions, CardPicture, Color } from "../pages/test-card.js";
import { bundlePageScript, type Environment } from "./environment.js";
import { waitUntil } from "./process.js";
import { connectSdkPage, waitForExpression, waitForReason } from "./sdk-page.js";

/** Of 255. A wrong matrix or range shifts the test card by 15 or more. */
const MAX_COLOR_ERROR = 10;
/** Both pipelines round the size of a scaled picture. */
const MAX_ASPECT_RATIO_ERROR = 0.03;
const MOVING_FRAME_COUNT = 5;
const REFERENCE_TIMEOUT_MS = 15_000;

/** Returns how `actual` differs from `expected`, or "" if it does not. */
export function describeDifference(actual: CardPicture | null, expected: CardPicture | null): string {
  if (!actual || !expected) return "no picture";
  if (Math.abs(actual.aspectRatio / expected.aspectRatio - 1) > MAX_ASPECT_RATIO_ERROR) {
    return `aspect ratio ${actual.aspectRatio}, expected ${expected.aspectRatio}`;
  }
  const index = actual.colors.findIndex((color: Color, colorIndex: number): boolean =>
    color.some(
      (value: number, channel: number): boolean =>
        Math.abs(value - (expected.colors[colorIndex]?.[channel] ?? 0)) > MAX_COLOR_ERROR,
    ),
  );
  return index < 0 ? "" : `colour ${String(actual.colors[index])}, expected ${String(expected.colors[index])}`;
}

function readPicture(page: Page, name: ElementName): Promise<CardPicture | null> {
  return page.evaluate((element: ElementName): CardPicture | null => differential.readPicture(element), name);
}

/** One call through the SDK and one through the browser's own WebRTC, between the same two pages. */
export class DifferentialCall {
  private constructor(
    readonly field: Page,
    readonly expert: Page,
  ) {}

  static async start(environment: Environment, video: VideoOptions = {}): Promise<DifferentialCall> {
    const [field, expert] = await Promise.all([
      connectSdkPage(environment, "field", { video }),
      connectSdkPage(environment, "expert"),
    ]);
    for (const page of [field, expert]) await page.evaluate(bundlePageScript("differential"));
    const call = new DifferentialCall(field, expert);
    await call.connectReference();
    return call;
  }

  /** Changes what the camera shows, or opens another camera, and waits until the preview has the new picture. */
  async showCard(card: CardOptions, opensCamera: boolean = false): Promise<void> {
    await this.field.evaluate(
      (...values: [CardOptions, boolean]): Promise<void> => differential.showCard(...values),
      card,
      opensCamera,
    );
    if (!card.isStill) await this.waitForMotion(this.field, "source");
  }

  /** Waits until the call is healthy, and the expert's elements with `names` show what the preview shows. */
  async expectSourcePicture(description: string, names: ElementName[] = ["sdk", "reference"]): Promise<void> {
    for (const name of names) {
      let difference = "";
      const isEqual = async (): Promise<boolean> => {
        difference = describeDifference(await readPicture(this.expert, name), await readPicture(this.field, "source"));
        return difference === "";
      };
      if (name === "reference") {
        await waitUntil("the reference is right", isEqual, REFERENCE_TIMEOUT_MS).catch((): Promise<void> =>
          this.reconnectReference(),
        );
      }
      await waitUntil("the pictures are equal", isEqual).catch((cause: unknown): never => {
        throw new Error(`${description}: the ${name} element has ${difference}`, { cause });
      });
    }
    await this.waitForMotion(this.expert, "sdk");
    await waitForReason(this.expert, "fresh_evidence");
  }

  /** Only the SDK restarts its element afterwards, so the test does that for the others. */
  async freezeTab(role: Role, durationMs: number): Promise<void> {
    await freezeTab(this[role], durationMs);
    await this[role].evaluate((): void => {
      for (const video of [differential.elements.source, differential.elements.reference]) video.load();
    });
  }

  private async connectReference(): Promise<void> {
    const { field, expert } = this;
    type Description = RTCSessionDescriptionInit;
    const describeConnection = (remote?: Description): Promise<Description> => differential.describeConnection(remote);
    const answer = await expert.evaluate(describeConnection, await field.evaluate(describeConnection, undefined));
    await field.evaluate(
      (remote: Description): Promise<void> => differential.connection.setRemoteDescription(remote),
      answer,
    );
  }

  /** Chromium's WebRTC can keep an earlier colour space for good. A new connection has none. */
  private async reconnectReference(): Promise<void> {
    for (const page of [this.field, this.expert]) await page.evaluate((): void => differential.replaceConnection());
    await this.connectReference();
    await waitForExpression(this.field, "differential.connection.connectionState === 'connected'");
    await this.field.evaluate((): void => differential.repeatCard());
  }

  private async waitForMotion(page: Page, name: ElementName): Promise<void> {
    const countFrames = (): Promise<number> =>
      page.evaluate((element: ElementName): number => differential.frameCounts[element], name);
    const expectedCount = (await countFrames()) + MOVING_FRAME_COUNT;
    await waitUntil(
      `the ${name} element presents frames`,
      async (): Promise<boolean> => (await countFrames()) >= expectedCount,
    );
  }
}

/** Chromium sometimes resumes a tab a few milliseconds after it has frozen it. */
const FREEZE_CHECK_DELAY_MS = 500;
const RESUME_TEXT = "the tab has resumed";

/** Freezes a tab of Chromium for `durationMs`, as a phone does with one in the background, and shows it again. */
export async function freezeTab(page: Page, durationMs: number): Promise<void> {
  const cover = await page.browser().newPage();
  const client = await page.createCDPSession();
  let resumeCount = 0;
  const countResume = (message: ConsoleMessage): void => void (resumeCount += Number(message.text() === RESUME_TEXT));
  page.on("console", countResume);
  await page.evaluate(`void (document.onresume = () => console.log("${RESUME_TEXT}"))`);
  for (;;) {
    const previousCount = resumeCount;
    await client.send("Page.setWebLifecycleState", { state: "frozen" });
    await sleep(FREEZE_CHECK_DELAY_MS);
    if (resumeCount === previousCount) break;
    await client.send("Page.setWebLifecycleState", { state: "active" });
  }
  page.off("console", countResume);
  await sleep(durationMs - FREEZE_CHECK_DELAY_MS);
  await client.send("Page.setWebLifecycleState", { state: "active" });
  await page.bringToFront();
  await cover.close();
}
