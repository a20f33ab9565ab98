import type { StoredFile, StoredSession } from "./types.js";

/** The engine describes a withheld file with this directory; see `GetWithheldDirectory` of package store. */
function isWithheld({ directory, transferId }: StoredFile): boolean {
  return directory === `withheld/${transferId}`;
}

export function separateWithheldFiles(files: StoredFile[]): Pick<StoredSession, "files" | "withheldFiles"> {
  return {
    files: files.filter((file: StoredFile): boolean => !isWithheld(file)),
    withheldFiles: files.filter(isWithheld),
  };
}
