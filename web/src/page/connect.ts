import type { ConnectOptions, Role } from "../types.js";
import type { Session } from "./session.js";
import { MAX_STRIPE_COUNT } from "./stripes.js";
import { WorkerSession } from "./worker-session.js";

/**
 * Opens the session that the token names, and resolves without waiting for the other peer or a signaling
 * node. It replaces any earlier instance of the same role, in this browser or another.
 */
export async function connect(options: ConnectOptions): Promise<Session> {
  validateOptions(options);
  const token = await options.getToken();
  const { sessionId, role } = parseToken(token);
  checkBrowserSupport();
  const { disabled = false, frameRate = 0, minBitrate = 0, maxBitrate = 0 } = options.video ?? {};
  const session = new WorkerSession(role, `${role}.${sessionId}`, options);
  await session.startEngine({ role, token, urls: [...options.urls], video: { disabled, frameRate, minBitrate, maxBitrate } });
  return session;
}

function validateOptions({ urls, stripeCount = 0 }: ConnectOptions): void {
  for (const url of urls) {
    if (!/^(ws|http)s?:\/\//.test(url) || !URL.canParse(url)) {
      throw new TypeError(`galewright: signaling URL "${url}", expected wss://host:port`);
    }
  }
  if (!Number.isInteger(stripeCount) || stripeCount < 0 || stripeCount > MAX_STRIPE_COUNT) {
    throw new RangeError(`galewright: stripeCount ${stripeCount}, expected 0 to ${MAX_STRIPE_COUNT}`);
  }
}

/** Reads the claims without verifying them, which is the signaling node's job. */
function parseToken(token: string): { sessionId: string; role: Role } {
  let cause: unknown;
  try {
    const payload = (token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/");
    const { sid, role } = JSON.parse(atob(payload)) as Record<string, unknown>;
    if (typeof sid === "string" && (role === "field" || role === "expert")) return { sessionId: sid, role };
  } catch (error: unknown) {
    cause = error;
  }
  throw new TypeError('galewright: the token is not a JSON Web Token with the claims "sid" and "role"', { cause });
}

function checkBrowserSupport(): void {
  if (!isSecureContext) throw new Error("galewright: the page must be served over HTTPS or from localhost");
  const required = ["RTCRtpScriptTransform", "MediaStreamTrackProcessor", "MediaStreamTrackGenerator", "VideoFrame"];
  const missing =
    required.find((name: string): boolean => !(name in globalThis)) ??
    ("metadata" in VideoFrame.prototype ? null : "VideoFrame.metadata");
  if (missing) throw new Error(`galewright: this browser lacks ${missing}; use a current Chromium-based browser`);
}
