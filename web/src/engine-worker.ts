// Entry point of the engine's worker, whose timers a hidden tab does not throttle.

import "go-wasm-runtime";
import { expose, wrap } from "comlink";
import type { PageApi } from "./engine-module.js";
import { EngineDriver } from "./worker/driver.js";

expose(new EngineDriver(wrap<PageApi>(self)));
// See waitForWorker.
self.postMessage(null);
