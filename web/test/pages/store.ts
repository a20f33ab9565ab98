// Lets a test call the storage worker as the engine does.

import { wrap, type Remote } from "comlink";
import { Instance } from "../../src/storage/instance.js";
import type { SessionStore } from "../../src/storage/session-store.js";

declare global {
  var store: Remote<SessionStore>;
  var openStore: () => Promise<void>;
  /** Writes and flushes. */
  var saveText: (name: string, offset: number, text: string) => Promise<void>;
  var readText: (name: string) => Promise<string>;
  /** Runs on the page's thread, whose storage interfaces a test can replace. Returns the store ID. */
  var takeOverInstance: (key: string) => Promise<string>;
}

globalThis.takeOverInstance = async (key: string): Promise<string> =>
  (await Instance.takeOver(key, undefined)).record.storeId;

globalThis.openStore = async (): Promise<void> => {
  const { port1, port2 } = new MessageChannel();
  const worker = new Worker("storage-worker.js", { type: "module" });
  worker.postMessage(port1, [port1]);
  Object.assign(globalThis, { worker, store: wrap(port2) });
  await store.openSession("expert.store", undefined);
};

globalThis.saveText = async (name: string, offset: number, text: string): Promise<void> => {
  await store.writeFile(name, offset, new TextEncoder().encode(text));
  await store.flushFile(name);
};

globalThis.readText = async (name: string): Promise<string> =>
  new TextDecoder().decode(await store.readFile(name, 0, new Uint8Array(100)));
