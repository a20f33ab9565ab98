// The key stays in the tab's session storage and travels in a header, so other sites cannot use it.

const storageKey = "galewright-api-key";
// Longer than the 5 s after which the node itself reports an unavailable shard.
const requestTimeoutMs = 8000;

export const noAnswerMessage =
  `${location.host} does not answer. Check your network, or open the console of another signaling node.`;
const errorMessages = {
  unavailable: "Part of the cluster does not answer. The overview shows which signaling nodes are down.",
  forbidden: "This API key is read-only. Sign out, then sign in with an admin key.",
};

export class UnauthenticatedError extends Error {}

export function storeAPIKey(key) {
  sessionStorage.setItem(storageKey, key.trim());
}

/** Returns a successful response. The message of any error says what to do. */
async function fetchResponse(method, path, signal) {
  const key = sessionStorage.getItem(storageKey);
  if (!key) throw new UnauthenticatedError("");
  if (/[^ -~]/.test(key)) throw new UnauthenticatedError("The API key has characters outside printable ASCII.");
  const response = await fetch(`v1/${path}`, { method, headers: { Authorization: `Bearer ${key}` }, signal }).catch(() => undefined);
  if (response?.status === 401) throw new UnauthenticatedError("The API key is not valid.");
  if (response?.ok) return response;
  const body = await readJSON(response);
  // A GET request is forbidden only to a key of a tenant, which the node's message says.
  const message = method === "GET" && body.code === "forbidden" ? undefined : errorMessages[body.code];
  throw new Error(message ?? body.message, { cause: body.code });
}

async function readJSON(response) {
  // A proxy answers for a dead node with a page that is not JSON.
  const body = await response?.json().catch(() => undefined);
  if (!body) throw new Error(noAnswerMessage);
  return body;
}

/** Returns the response's body, if it has one. */
export async function sendRequest(method, path) {
  const response = await fetchResponse(method, path, AbortSignal.timeout(requestTimeoutMs));
  return response.status === 202 ? undefined : readJSON(response);
}

/** `path` starts with /v1/. A file may be large, and the node answers 202 while it assembles one, so there is no timeout. */
export async function fetchBlob(path) {
  for (;;) {
    const response = await fetchResponse("GET", path.replace(/^\/v1\//, ""));
    if (response.status !== 202) return response.blob();
  }
}

export const fetchResource = (path, query = {}) => sendRequest("GET", `${path}?${new URLSearchParams(query)}`);
