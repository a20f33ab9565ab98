import { spawn, type ChildProcessWithoutNullStreams } from "node:child_process";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

/** Bounds every wait, with room for a machine that is fully loaded. */
export const WAIT_TIMEOUT_MS = 60_000;

export class TimeoutError extends Error {}

export async function waitUntil(
  description: string,
  condition: () => boolean | Promise<boolean>,
  timeoutMs: number = WAIT_TIMEOUT_MS,
): Promise<void> {
  const deadline = Date.now() + timeoutMs;
  while (!(await condition())) {
    if (Date.now() > deadline) throw new TimeoutError(`timed out after ${timeoutMs} ms waiting until ${description}`);
    await sleep(100);
  }
}

/** A program in a network namespace. Its events are the JSON lines of internal/harness/testbed. */
export class NamespaceProcess {
  /** The standard output so far. */
  output: string = "";
  private readonly child: ChildProcessWithoutNullStreams;
  private readonly events = new Map<string, string[]>();

  constructor(namespace: string, command: string[]) {
    let errorOutput = "";
    this.child = spawn("ip", ["netns", "exec", namespace, ...command]);
    this.child.stderr.on("data", (data: Buffer): void => void (errorOutput += data.toString()));
    this.child.on("close", (exitCode: number | null): void => {
      if (exitCode) console.error(`${command.slice(0, 2).join(" ")} exited with code ${exitCode}: ${errorOutput}`);
    });
    createInterface(this.child.stdout).on("line", (line: string): void => {
      this.output += `${line}\n`;
      if (!line.startsWith("{")) return;
      const { name, value } = JSON.parse(line) as { name: string; value: string };
      this.events.set(name, [...this.listEvents(name), value]);
    });
  }

  listEvents(name: string): string[] {
    return this.events.get(name) ?? [];
  }

  waitForEvent(name: string, value: string = ""): Promise<void> {
    return waitUntil(`the newest event ${name} is "${value}"`, (): boolean => this.listEvents(name).at(-1) === value);
  }

  kill(): void {
    this.child.kill("SIGKILL");
  }
}
