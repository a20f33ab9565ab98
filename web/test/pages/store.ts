// Lets a test call the storage worker as the engine does.

import { wrap, type Remote } from "comlink";
import type { FileStore } from "../../src/storage/file-store.js";
import type { SessionStore } from "../../src/storage/session-store.js";
import { commitWrites } from "../../src/storage/write-database.js";

declare global {
  var files: Remote<FileStore>;
  var openStore: () => Promise<void>;
  var saveText: (name: string, offset: number, text: string) => Promise<void>;
  /** Commits as an instance does that has passed its check of ownership, and was then suspended and replaced. */
  var saveLateText: (name: string, offset: number, text: string) => Promise<void>;
  var readText: (name: string) => Promise<string>;
}

const KEY = "expert.store";
let startCount = 0;

globalThis.openStore = async (): Promise<void> => {
  const { port1, port2 } = new MessageChannel();
  const worker = new Worker("storage-worker.js", { type: "module" });
  worker.postMessage(port1, [port1]);
  const store = wrap<SessionStore>(port2);
  Object.assign(globalThis, { worker, store, files: store.files });
  ({ startCount } = await store.openSession(KEY, undefined));
};

globalThis.saveText = (name: string, offset: number, text: string): Promise<void> =>
  files.commitWrites([{ name, offset, size: text.length }], new TextEncoder().encode(text));

globalThis.saveLateText = (name: string, offset: number, text: string): Promise<void> =>
  commitWrites(KEY, startCount, [{ name, offset, data: new TextEncoder().encode(text) }]);

globalThis.readText = async (name: string): Promise<string> =>
  new TextDecoder().decode(await files.readFile(name, 0, new Uint8Array(100)));
