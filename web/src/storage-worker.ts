// Entry point of the storage worker. Its one message is the port of the engine's worker.

import { expose } from "comlink";
import { SessionStore } from "./storage/session-store.js";

self.onmessage = (event: MessageEvent<MessagePort>): void => expose(new SessionStore(), event.data);
// See waitForWorker.
self.postMessage(null);
