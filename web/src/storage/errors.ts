export function hasName(error: unknown, name: string): boolean {
  return error instanceof Error && error.name === name;
}

export function isQuotaError(error: unknown): boolean {
  return hasName(error, "QuotaExceededError");
}

export function ignoreQuotaError(error: unknown): void {
  if (!isQuotaError(error)) throw error;
}

/** Browsers report a full disk under many names, so this rethrows only the error that fences a replaced instance. */
export function ignoreStorageFailure(error: unknown): void {
  if (hasName(error, "ReplacedError")) throw error;
}

/** Resolves with undefined if the file or directory is missing. Another tab can delete one at any time. */
export async function ignoreMissing<Result>(operation: Promise<Result>): Promise<Result | undefined> {
  try {
    return await operation;
  } catch (error: unknown) {
    if (hasName(error, "NotFoundError")) return undefined;
    throw error;
  }
}

/** Returns a rejection handler that only logs that `action` failed. */
export function logFailure(action: string): (error: unknown) => undefined {
  return (error: unknown): undefined => {
    console.warn(`galewright: cannot ${action}: ${String(error)}`);
  };
}

/** Returns a function whose calls share one run of `operation`, unless that run has failed. */
export function cacheUntilFailure<Result>(operation: () => Promise<Result>): () => Promise<Result> {
  let result: Promise<Result> | undefined;
  return (): Promise<Result> =>
    (result ??= operation().catch((error: unknown): never => {
      result = undefined;
      throw error;
    }));
}
