// Fills dist/ from the SDK that the Go binary embeds, so that an installation by git URL needs no Go compiler.

import { copyFileSync, mkdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { gunzipSync } from "node:zlib";
import { ASSET_DIRECTORY, ENTRY_NAMES } from "./layout.js";

rmSync("dist", { recursive: true, force: true });
mkdirSync("dist");
for (const name of ENTRY_NAMES) copyFileSync(`${ASSET_DIRECTORY}/${name}.js`, `dist/${name}.js`);
writeFileSync("dist/engine.wasm", gunzipSync(readFileSync(`${ASSET_DIRECTORY}/engine.wasm.gz`)));
