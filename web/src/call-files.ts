// The files that a call has stored on the service. They need only a participant's token, and no running session.

import { formatNodeUrl } from "./doctor/endpoints.js";

/** Exceeds the time for which a node works on one request. */
const REQUEST_TIMEOUT_MS = 30_000;
/** After these statuses, another node may answer. */
const TEMPORARY_STATUSES: number[] = [429, 502, 503, 504];

export interface CallFile {
  id: string;
  name: string;
  directory: string;
  originalName: string;
  mimeType: string;
  size: number;
  sha256: string;
  sender: { id: string; name: string };
  storedAt: Date;
  /** Takes the token in the header "Authorization: Bearer", and serves ranges. */
  url: string;
}

type Entry = Pick<CallFile, "id" | "name" | "size" | "sha256" | "sender"> & {
  kind: string;
  directory?: string;
  original_name?: string;
  mime_type?: string;
  stored_at: string;
};

function convertEntry(entry: Entry, listUrl: string): CallFile {
  const { id, name, size, sha256, sender, directory = "" } = entry;
  const description = { originalName: entry.original_name ?? "", mimeType: entry.mime_type ?? "" };
  const storedAt = new Date(entry.stored_at);
  return { id, name, directory, ...description, size, sha256, sender, storedAt, url: `${listUrl}/${id}` };
}

async function fetchFiles(nodeUrl: string, token: string): Promise<CallFile[] | null> {
  const listUrl = formatNodeUrl(nodeUrl, "http", "/v1/files");
  const files: CallFile[] = [];
  for (let after: string | undefined = ""; after !== undefined;) {
    const response = await fetch(after ? `${listUrl}?after=${after}` : listUrl, {
      headers: { Authorization: `Bearer ${token}` },
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    if (TEMPORARY_STATUSES.includes(response.status)) throw new Error(`HTTP status ${response.status}`);
    if (!response.ok) return null;
    const page = (await response.json()) as { files: Entry[]; next?: string };
    for (const entry of page.files) if (entry.kind === "file") files.push(convertEntry(entry, listUrl));
    after = page.next;
  }
  return files.sort((a: CallFile, b: CallFile): number => a.storedAt.getTime() - b.storedAt.getTime());
}

/** Returns the oldest file first, or null if `token` opens no storage. Rejects if no node answers. */
export async function listCallFiles(urls: string[], token: string): Promise<CallFile[] | null> {
  const errors: unknown[] = [];
  const firstIndex = Math.floor(Math.random() * urls.length);
  for (const url of [...urls.slice(firstIndex), ...urls.slice(0, firstIndex)]) {
    try {
      return await fetchFiles(url, token);
    } catch (error: unknown) {
      errors.push(error);
    }
  }
  throw new AggregateError(errors, "galewright: no node has listed the call's files");
}

/**
 * Lets the browser download `file` by itself, and needs a user's click. The token is in no URL, and a refusal opens
 * in another tab, so that the call continues.
 */
export function downloadCallFile({ url }: CallFile, token: string): void {
  const form = Object.assign(document.createElement("form"), { action: url, method: "post", target: "_blank" });
  form.append(Object.assign(document.createElement("input"), { type: "hidden", name: "access_token", value: token }));
  document.body.append(form);
  form.submit();
  form.remove();
}
