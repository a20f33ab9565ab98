function hasName(error: unknown, name: string): boolean {
  return error instanceof Error && error.name === name;
}

export function isQuotaError(error: unknown): boolean {
  return hasName(error, "QuotaExceededError");
}

export function ignoreQuotaError(error: unknown): void {
  if (!isQuotaError(error)) throw error;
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
