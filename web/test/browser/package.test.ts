// Uses the product as a newcomer would: the packed SDK in an outside Vite project, against `galewright dev`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { join, resolve } from "node:path";
import { test } from "node:test";
import { CallPage } from "../support/call.js";
import { Environment, GALEWRIGHT_PATH } from "../support/environment.js";
import { waitUntil } from "../support/process.js";

const PREVIEW_PORT = 8081;
/** The strictest policy that docs/browser.md allows, for a cluster without TLS. */
const CONTENT_SECURITY_POLICY =
  "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; connect-src 'self' ws: http:";
const VITE_PATH: string = resolve("node_modules/.bin/vite");

function packArchive(directory: string): string {
  return execFileSync("npm", ["pack", "--silent", "--pack-destination", directory], { encoding: "utf8" }).trim();
}

/** Commits the package's part of the working tree, without the Go source, and returns its git URL. */
function createRepository(directory: string): string {
  const repository = join(directory, "../repository");
  for (const path of ["package.json", ".gitignore", "web", "internal/server/callpage/assets"]) {
    const filter = (source: string): boolean => !/web\/(node_modules|dist)$/.test(source);
    cpSync(resolve("..", path), join(repository, path), { recursive: true, filter });
  }
  const script = "git init -q && git add . && git -c user.name=test -c user.email=test@example.test commit -qm test";
  execFileSync("sh", ["-c", script], { cwd: repository });
  return `git+file://${repository}`;
}

/** Builds the example in the manual, so that the documentation is tested too. */
function buildExample(directory: string, link: URLSearchParams, createPackage: (directory: string) => string): void {
  const example = /```ts\n(.*?)```/s.exec(readFileSync("../docs/manual/2-integrate.md", "utf8"))?.[1];
  assert.ok(example);
  const files: Record<string, string> = {
    "package.json": '{ "type": "module" }',
    "index.html":
      `<meta http-equiv="Content-Security-Policy" content="${CONTENT_SECURITY_POLICY}">` +
      '<video autoplay></video><output></output><script type="module" src="main.ts"></script>',
    "main.ts": example.replace("wss://signaling-1.example.com", link.get("url") ?? ""),
    "public/call-token": link.get("token") ?? "",
  };
  mkdirSync(join(directory, "public"), { recursive: true });
  for (const [name, content] of Object.entries(files)) writeFileSync(join(directory, name), content);
  const runCommand = (program: string, ...flags: string[]): void =>
    void execFileSync(program, flags, { cwd: directory, encoding: "utf8" });
  runCommand("npm", "install", "--offline", "--no-audit", createPackage(directory));
  runCommand(resolve("node_modules/.bin/tsc"), "--strict", "--noEmit", "--module", "nodenext", "main.ts");
  runCommand(VITE_PATH, "build");
}

function runExample(createPackage: (directory: string) => string): Promise<void> {
  return Environment.run(async (environment: Environment): Promise<void> => {
    const { network, directory } = environment;
    const dev = network.startProcess("field", [
      GALEWRIGHT_PATH,
      "dev",
      "--signaling=1",
      "--relays=1",
      `--data-dir=${join(directory, "dev")}`,
    ]);
    await waitUntil("the cluster is ready", (): boolean => dev.output.includes("The cluster is ready"));
    const findLink = (label: string): URL => new URL(new RegExp(`${label} +(http\\S+)`).exec(dev.output)?.[1] ?? "");
    const projectDirectory = join(directory, "example");
    buildExample(projectDirectory, new URLSearchParams(findLink("expert").hash.slice(1)), createPackage);
    const preview = network.startProcess("field", [
      VITE_PATH,
      "preview",
      projectDirectory,
      "--host=127.0.0.1",
      `--port=${PREVIEW_PORT}`,
    ]);
    await waitUntil("the example is served", (): boolean => preview.output.includes(String(PREVIEW_PORT)));

    const technician = new CallPage(await environment.openTab("field", findLink("technician").href));
    const example = await environment.openTab("field", `http://127.0.0.1:${PREVIEW_PORT}/`);
    await Promise.all([technician.waitForStatus("healthy"), new CallPage(example).waitForText("healthy")]);
    await example.waitForFunction((): boolean => Boolean(document.querySelector("video")?.videoWidth));
  });
}

test("the documented example, bundled from the npm package, calls the technician link of `galewright dev`", (): Promise<void> =>
  runExample(packArchive));

test("the documented example also works from a package that is installed by its git URL", (): Promise<void> =>
  runExample(createRepository));
