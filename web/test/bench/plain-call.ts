import { setTimeout as sleep } from "node:timers/promises";
import type { Page } from "playwright-core";
import type { Role } from "../../src/index.js";
import { BLANK_URL, bundlePageScript, type Environment } from "../support/environment.js";
import { SERVER_ADDRESS } from "../support/network.js";

const TURN_PORT = 3480;
const ICE_SERVERS: RTCIceServer[] = [{ urls: `turn:${SERVER_ADDRESS}:${TURN_PORT}`, username: "plain", credential: "plain" }];

/** Two pages that run ../pages/plain-call.ts, with coturn as their TURN server. */
export class PlainCall {
  /** Signals are held until this time. */
  signalingResumeTime: number = 0;

  private constructor(readonly pages: Record<Role, Page>) {}

  static async start(environment: Environment, delayMs: number, payload: "media" | "file"): Promise<PlainCall> {
    environment.network.startProcess("servers", [
      ...[
        "turnserver",
        "-n",
        "--no-cli",
        "--no-tls",
        "--no-dtls",
        "--lt-cred-mech",
        "--user=plain:plain",
        "--realm=test",
        "--relay-threads=1",
      ],
      ...[`--listening-ip=${SERVER_ADDRESS}`, `--listening-port=${TURN_PORT}`, "--min-port=20000", "--max-port=21000"],
      ...["--log-file=stdout", `--pidfile=${environment.directory}/turn.pid`, `--db=${environment.directory}/turn.db`],
    ]);
    const [field, expert] = await Promise.all([
      environment.openTab("field", BLANK_URL),
      environment.openTab("expert", BLANK_URL),
    ]);
    const call = new PlainCall({ field, expert });
    await Promise.all([call.forwardSignals(field, expert, delayMs), call.forwardSignals(expert, field, delayMs)]);
    for (const role of ["expert", "field"] as const) {
      await call.pages[role].evaluate(bundlePageScript("plain-call"));
      const parameters: Parameters<typeof plainCall.joinCall> = [role, ICE_SERVERS, payload === "media"];
      await call.pages[role].evaluate((values: typeof parameters): Promise<void> => plainCall.joinCall(...values), parameters);
    }
    if (payload === "file") await field.evaluate((): void => plainCall.sendEndlessFile());
    return call;
  }

  private async forwardSignals(source: Page, destination: Page, delayMs: number): Promise<void> {
    let newestDelivery = Promise.resolve();
    await source.exposeFunction("sendSignal", (signal: string): Promise<void> => {
      const delay = sleep(Math.max(this.signalingResumeTime - Date.now(), 0) + delayMs);
      const deliverSignal = (): Promise<void> =>
        destination.evaluate((text: string): void => void plainCall.receiveSignal(text), signal);
      return (newestDelivery = Promise.all([newestDelivery, delay]).then(deliverSignal));
    });
  }
}
