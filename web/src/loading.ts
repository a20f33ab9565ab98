// Loads the SDK's own files over a link that may break or change its address meanwhile.

/** How long a load may make no progress. It doubles with each failure, so that no link is too slow for it. */
const FIRST_TIMEOUT_MS = 8000;
const MAX_TIMEOUT_MS = 64_000;
const RETRY_DELAY_MS = 1000;
/** After this many consecutive attempts without any progress, the server is taken to be unreachable. */
const MAX_FAILURE_COUNT = 4;

/** A failure that the network may have caused. */
export class LoadError extends Error {
  constructor(
    fileName: string,
    cause: unknown,
    readonly hasProgressed: boolean = false,
  ) {
    super(`galewright: cannot load ${fileName} (${String(cause)})`, { cause });
  }
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve: () => void): void => void setTimeout(resolve, durationMs));
}

/** Repeats `load` while it rejects with a LoadError. */
export async function retryLoad<Result>(
  load: (timeoutMs: number) => Promise<Result>,
  maxFailureCount: number = MAX_FAILURE_COUNT,
): Promise<Result> {
  for (let timeoutMs = FIRST_TIMEOUT_MS, failureCount = 0; ; timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS)) {
    try {
      return await load(timeoutMs);
    } catch (error: unknown) {
      if (!(error instanceof LoadError)) throw error;
      failureCount = error.hasProgressed ? 0 : failureCount + 1;
      // The plain Error keeps an enclosing retryLoad from repeating these attempts.
      if (failureCount === maxFailureCount) throw new Error(error.message, { cause: error });
      console.warn(`${error.message}; trying again`);
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/**
 * Resolves at the first message of `worker`, which each of the SDK's workers posts when its script runs. Rejects with
 * a LoadError if the script fails before that, or if `timeout` resolves first.
 */
export function waitForWorker(worker: Worker, fileName: string, timeout: Promise<unknown>): Promise<void> {
  const { promise, resolve, reject }: PromiseWithResolvers<void> = Promise.withResolvers();
  worker.addEventListener("message", (): void => resolve(), { once: true });
  // Firefox runs a truncated script, so a syntax error can also be a failure of the network.
  worker.addEventListener("error", (event: Event): void =>
    reject(new LoadError(fileName, event instanceof ErrorEvent ? event.message : "the request failed")),
  );
  timeout.then((): void => reject(new LoadError(fileName, "the request timed out")), reject);
  return promise;
}
