import { compareFreezes } from "./freeze.js";
import { compareGoodput } from "./goodput.js";
import { transferLargeFile } from "./large-file.js";

const BENCHMARKS: Record<string, (argument?: string) => Promise<void>> = {
  freeze: compareFreezes,
  goodput: compareGoodput,
  "large-file": transferLargeFile,
};

const runBenchmark = BENCHMARKS[process.argv[2] ?? ""];
if (!runBenchmark)
  throw new Error("usage: npm run bench -- freeze [FAULT] | goodput [stock,STRIPE_COUNT,...] | large-file [MIB]");
await runBenchmark(process.argv[3]);
