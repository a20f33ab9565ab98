// A service worker that keeps a copy of the page, so that it opens, and lists received files, without a network.
// It also serves the page's downloads.

import type { DownloadRequest } from "./download-request.js";
import { prepareDownload, takeDownloadResponse } from "./download-service.js";

const CACHE_NAME = "galewright-call-page";
/** The engine is left out, because its 5 MB would count against the quota of files. */
const ASSET_PATHS: string[] = ["./", "call.css", "call.js", "index.js", "storage-worker.js"];
/** How long the server may take to start answering before the copy is used. */
const RESPONSE_TIMEOUT_MS = 4000;
/** After a failure, the rest of that page load uses the copy at once, which also keeps its files of one version. */
const OFFLINE_HOLD_MS = 10_000;

const scope = self as unknown as ServiceWorkerGlobalScope;
const assetUrls = new Set(ASSET_PATHS.map((path: string): string => new URL(path, location.href).href));
let failedAt = -Infinity;

async function fetchAndStore(event: FetchEvent, cache: Cache, url: string): Promise<Response> {
  const response = await fetch(event.request);
  // Full storage leaves the earlier copy.
  if (response.ok) event.waitUntil(cache.put(url, response.clone()).catch(console.warn));
  return response;
}

async function loadAsset(event: FetchEvent, url: string): Promise<Response> {
  // A full disk can break the cache.
  const cache = await caches.open(CACHE_NAME).catch((): undefined => undefined);
  if (!cache) return fetch(event.request);
  const copy = await cache.match(url).catch((): undefined => undefined);
  if (!copy) return fetchAndStore(event, cache, url);
  const update = fetchAndStore(event, cache, url).catch((): undefined => undefined);
  event.waitUntil(update);
  if (performance.now() - failedAt < OFFLINE_HOLD_MS) return copy;
  const timeout = new Promise<undefined>(
    (resolve: (value: undefined) => void): void => void setTimeout(resolve, RESPONSE_TIMEOUT_MS),
  );
  const response = await Promise.race([update, timeout]);
  if (response && response.status < 500) return response;
  failedAt = performance.now();
  return copy;
}

scope.oninstall = (event: ExtendableEvent): void => {
  void scope.skipWaiting();
  const storeAssets = (cache: Cache): Promise<void> => cache.addAll(ASSET_PATHS);
  // Downloads must also work while storage is full.
  event.waitUntil(caches.open(CACHE_NAME).then(storeAssets).catch(console.warn));
};

scope.onmessage = ({ data, ports: [port] }: ExtendableMessageEvent): void => {
  if (port) void prepareDownload(data as DownloadRequest, port);
};

scope.onfetch = (event: FetchEvent): void => {
  const url = event.request.url.replace(/[?#].*/, "");
  const response = assetUrls.has(url) ? loadAsset(event, url) : takeDownloadResponse(url);
  if (response) event.respondWith(response);
};
