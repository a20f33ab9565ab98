import { spawn, type ChildProcessWithoutNullStreams } from "node:child_process";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

/** Bounds every wait, with room for a machine that is fully loaded. */
export const WAIT_TIMEOUT_MS = 60_000;

export class TimeoutError extends Error {}

/** Polls `condition` and returns its first truthy result. */
export async function waitUntil<Result>(
  description: string,
  condition: () => Result | Promise<Result>,
  timeoutMs: number = WAIT_TIMEOUT_MS,
): Promise<NonNullable<Result>> {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    const result = await condition();
    if (result) return result;
    if (Date.now() > deadline) throw new TimeoutError(`timed out after ${timeoutMs} ms waiting until ${description}`);
    await sleep(100);
  }
}

/** A running program. Its events are the JSON lines of internal/harness/testbed. */
export class NamespaceProcess {
  /** The standard output and the standard error so far. */
  output: string = "";
  errorOutput: string = "";
  private readonly child: ChildProcessWithoutNullStreams;
  private readonly events = new Map<string, string[]>();

  constructor([program = "", ...flags]: string[], label: string) {
    this.child = spawn(program, flags);
    this.child.stderr.on("data", (data: Buffer): void => void (this.errorOutput += data.toString()));
    this.child.on("close", (exitCode: number | null): void => {
      if (exitCode) console.error(`${label} exited with code ${exitCode}: ${this.errorOutput}`);
    });
    createInterface(this.child.stdout).on("line", (line: string): void => {
      this.output += `${line}\n`;
      if (!line.startsWith('{"name"')) return;
      const { name, value } = JSON.parse(line) as { name: string; value: string };
      this.events.set(name, [...this.listEvents(name), value]);
    });
  }

  listEvents(name: string): string[] {
    return this.events.get(name) ?? [];
  }

  async waitForEvent(name: string, value: string = ""): Promise<void> {
    await waitUntil(`the newest event ${name} is "${value}"`, (): boolean => this.listEvents(name).at(-1) === value);
  }

  sendCommand(command: string): void {
    this.child.stdin.write(`${command}\n`);
  }

  /** Returns once the program has shut down gracefully. */
  async stop(): Promise<void> {
    this.child.kill("SIGTERM");
    await waitUntil("the process has exited", (): boolean => this.child.exitCode !== null);
  }

  kill(): void {
    this.child.kill("SIGKILL");
  }
}
