// Prints the file and the name of each browser test, separated by a tab, without running any. .ci/run queues them.

import { readdirSync } from "node:fs";
import { basename } from "node:path";
import { run } from "node:test";

const TEST_DIRECTORY = "test/browser";

const files: string[] = readdirSync(TEST_DIRECTORY).filter((name: string): boolean => name.endsWith(".test.ts"));

// Node.js 20 reports each test whose name does not match as skipped.
run({
  files: files.map((name: string): string => `${TEST_DIRECTORY}/${name}`),
  testNamePatterns: "^$",
  concurrency: true,
})
  .on("test:pass", ({ file = "", name, skip, details }): void => {
    if (skip && details.type !== "suite") console.log(`${basename(file)}\t${name}`);
  })
  .on("test:stderr", ({ message }): void => console.error(message))
  .on("test:fail", ({ name, details }): void => {
    console.error(name, details.error);
    process.exitCode = 1;
  })
  .resume();
