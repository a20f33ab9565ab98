import { isSessionOpen } from "../storage/layout.js";
import { fetchEndpoints } from "./endpoints.js";
import type { TokenStatus } from "./types.js";

/** Allows for TCP, TLS, a preflight and the request at a round trip of 1 s. */
const CHECK_TIMEOUT_MS = 5000;

/** Asks the nodes whether they accept `token`, without joining its session. One node's acceptance is enough. */
export async function checkToken(urls: string[], token: string): Promise<TokenStatus> {
  const signal = AbortSignal.timeout(CHECK_TIMEOUT_MS);
  let refusal: TokenStatus = "unknown";
  const requireAcceptance = async (url: string): Promise<TokenStatus> => {
    const { token_status: status = "unknown" } = await fetchEndpoints(url, signal, token);
    if (status === "valid") return status;
    refusal = status;
    throw new Error(`token status ${status}`);
  };
  return Promise.any(urls.map(requireAcceptance)).catch((): TokenStatus => refusal);
}

/** Keeps a token that the nodes refuse from replacing a tab that runs the session `storageKey`. */
export async function checkTakeover(storageKey: string, urls: string[], token: string): Promise<void> {
  const status = (await isSessionOpen(storageKey)) ? await checkToken(urls, token) : "unknown";
  if (status === "valid" || status === "unknown") return;
  throw new Error(`galewright: token status "${status}", so the session stays in the tab that runs it`);
}
