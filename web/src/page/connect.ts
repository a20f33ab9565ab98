import { findMissingInterface } from "../doctor/check-browser.js";
import { checkTakeover } from "../doctor/token.js";
import { retryLoad } from "../loading.js";
import { completeVideoOptions } from "../media/page-tracks.js";
import { prepareDatabase } from "../storage/state-store.js";
import { formatKey } from "../storage/layout.js";
import type { ConnectOptions, Role } from "../types.js";
import { compileEngine } from "./engine-download.js";
import type { Session } from "./session.js";
import { WorkerSession } from "./worker-session.js";

/**
 * Opens the session that the token names, and resolves without waiting for the other peer or a signaling
 * node. It replaces any earlier instance of the same role, in this browser or another.
 */
export async function connect(options: ConnectOptions): Promise<Session> {
  const limitation = findMissingInterface("call");
  if (limitation) throw new Error(`galewright: ${limitation}`);
  validateOptions(options);
  const video = completeVideoOptions(options.video);
  void compileEngine(options.onLoadProgress);
  void prepareDatabase();
  const token = await options.getToken();
  const { sessionId, role } = parseToken(token);
  const disabled = Boolean(options.video?.disabled || findMissingInterface(role === "field" ? "camera" : "picture"));
  const storageKey = formatKey({ sessionId, role });
  await checkTakeover(storageKey, options.urls, token);
  return retryLoad(async (loadTimeoutMs: number): Promise<Session> => {
    const session = new WorkerSession(role, storageKey, { ...options, video: { ...options.video, disabled } });
    await session.startEngine(
      {
        role,
        token,
        urls: [...options.urls],
        maxAudioDelay: options.maxAudioDelay ?? 0,
        video: { ...video, disabled },
      },
      loadTimeoutMs,
    );
    return session;
  });
}

function validateOptions({ urls }: ConnectOptions): void {
  for (const url of urls) {
    if (!/^(ws|http)s?:\/\//.test(url) || !URL.canParse(url)) {
      throw new TypeError(`galewright: signaling URL "${url}", expected wss://host:port`);
    }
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
