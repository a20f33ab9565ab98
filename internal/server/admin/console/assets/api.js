// The key stays in the tab's session storage and travels in a header, so other sites cannot use it.

const storageKey = "galewright-api-key";
// Longer than the 5 s after which the node itself reports an unavailable shard.
const requestTimeoutMs = 8000;

export class UnauthenticatedError extends Error {}

export function storeAPIKey(key) {
  sessionStorage.setItem(storageKey, key.trim());
}

export async function fetchResource(path, query = {}) {
  const key = sessionStorage.getItem(storageKey);
  if (!key) throw new UnauthenticatedError("");
  if (/[^ -~]/.test(key)) throw new UnauthenticatedError("The API key has characters outside printable ASCII.");
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    headers: { Authorization: `Bearer ${key}` },
    signal: AbortSignal.timeout(requestTimeoutMs),
  });
  if (response.status === 401) throw new UnauthenticatedError("The API key is not valid.");
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}
