import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import path from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import typescript from "typescript";

type ImportGraph = Map<string, string[]>;

const SOURCE_DIRECTORY = fileURLToPath(new URL("../../src", import.meta.url));

/** Maps each source file to the source files that it imports. Imports of types count. */
function readImportGraph(): ImportGraph {
  const graph: ImportGraph = new Map();
  for (const file of readdirSync(SOURCE_DIRECTORY, { recursive: true, encoding: "utf8" })) {
    if (!file.endsWith(".ts")) continue;
    const { importedFiles } = typescript.preProcessFile(readFileSync(path.join(SOURCE_DIRECTORY, file), "utf8"));
    const imports = importedFiles
      .filter(({ fileName }: typescript.FileReference): boolean => fileName.startsWith("."))
      .map(({ fileName }: typescript.FileReference): string =>
        path.join(path.dirname(file), fileName.replace(/\.js$/, ".ts")),
      );
    graph.set(file, imports);
  }
  return graph;
}

function findCycle(graph: ImportGraph): string[] | undefined {
  const visited = new Set<string>();
  const visitFile = (file: string, ancestors: string[]): string[] | undefined => {
    if (ancestors.includes(file)) return [...ancestors.slice(ancestors.indexOf(file)), file];
    if (visited.has(file)) return undefined;
    visited.add(file);
    return visitFiles(graph.get(file) ?? [], [...ancestors, file]);
  };
  const visitFiles = (files: string[], ancestors: string[]): string[] | undefined =>
    files.map((file: string): string[] | undefined => visitFile(file, ancestors)).find(Boolean);
  return visitFiles([...graph.keys()], []);
}

test("the source files have no import cycle", (): void => {
  assert.equal(findCycle(readImportGraph())?.join(" -> "), undefined);
});

test("an import of an implementation by the engine's interface is found as a cycle", (): void => {
  const graph = readImportGraph();
  graph.get("engine-api/paths.ts")?.push("worker/driver.ts");
  assert.ok(findCycle(graph)?.includes("engine-api/paths.ts"));
});
