// What a user can do with received files, singly or all at once.

import { deleteStoredFile, setStoredFileEvictable, type StoredFile } from "../src/index.js";
import { formatFileKey, listDownloadingIds } from "./download-request.js";
import { downloadFiles, type DownloadOutcome } from "./download.js";
import type { Actions } from "./file-row.js";
import { getViewer } from "./photo-view.js";
import { isPhoto } from "./photo.js";
import { askQuestion } from "./question.js";

const DOWNLOAD_NOTES: Record<DownloadOutcome | "running" | "evictable", string> = {
  running: "Downloading.",
  started: "Its download has started. Press Mark as saved once it is complete in your downloads.",
  evictable: "Marked as saved, so this copy is deleted when space runs out.",
  interrupted: "The download did not finish.",
};

function isEvictable({ evictable }: StoredFile): boolean {
  return evictable;
}

async function deleteFiles(files: StoredFile[]): Promise<void> {
  const subject = files.length === 1 ? (files[0]?.name ?? "") : `${files.length} files`;
  const unsavedCount = files.length - files.filter(isEvictable).length;
  const warning = files.length === 1 ? "It is not known to be" : `${unsavedCount} of them are not known to be`;
  const question = `Delete ${subject} from this browser?${unsavedCount > 0 ? ` ${warning} saved elsewhere.` : ""}`;
  if (!(await askQuestion(question))) return;
  const downloadingIds = await listDownloadingIds();
  const downloading = files.find((file: StoredFile): boolean => downloadingIds.has(formatFileKey(file)));
  if (downloading) throw new Error(`${downloading.name} is being downloaded`);
  for (const file of files) await deleteStoredFile(file);
}

export class StoredActions {
  private downloadingIds = new Set<string>();
  /** The files of this page's running downloads, which `downloadingIds` has only after the next listing. */
  private readonly startedIds = new Set<string>();
  /** The outcomes of this page's downloads, by file key. */
  private readonly outcomes = new Map<string, DownloadOutcome>();

  constructor(private readonly handleChange: () => void) {}

  /** Returns whether a tab or the service worker is downloading a file. */
  async updateDownloads(): Promise<boolean> {
    this.downloadingIds = await listDownloadingIds();
    return this.downloadingIds.size > 0;
  }

  /** Returns what is known of the download of all of `files`, or "". */
  describeDownload(files: StoredFile[]): string {
    if (this.isDownloading(files)) return DOWNLOAD_NOTES.running;
    if (files.every(isEvictable)) return DOWNLOAD_NOTES.evictable;
    const [outcome, ...others] = new Set(
      files.map((file: StoredFile): DownloadOutcome | undefined => this.outcomes.get(formatFileKey(file))),
    );
    return outcome && others.length === 0 ? DOWNLOAD_NOTES[outcome] : "";
  }

  buildActions(files: StoredFile[], renderRow: () => void): Actions {
    const suffix = files.length > 1 ? " all" : "";
    const [first] = files;
    const actions: Actions = {};
    if (first && !suffix && isPhoto(first)) actions.View = (): Promise<void> => getViewer().openPhoto(first);
    actions[`Download${suffix}`] = (): Promise<void> => this.startDownload(files, renderRow);
    if (!this.isDownloading(files)) actions[`Delete${suffix}`] = (): Promise<void> => deleteFiles(files);
    const setEvictable = (isAllowed: boolean): Promise<unknown> =>
      Promise.all(files.map((file: StoredFile): Promise<void> => setStoredFileEvictable(file, isAllowed)));
    // Only the user knows whether a download was saved: a browser reads a small file before its dialog is answered.
    if (this.isDownloaded(files) && !files.every(isEvictable))
      actions["Mark as saved"] = (): Promise<unknown> => setEvictable(true);
    if (files.some(isEvictable)) actions[`Keep${suffix}`] = (): Promise<unknown> => setEvictable(false);
    return actions;
  }

  private isDownloaded(files: StoredFile[]): boolean {
    const hasStarted = (file: StoredFile): boolean => this.outcomes.get(formatFileKey(file)) === "started";
    return files.every(hasStarted) && !this.isDownloading(files);
  }

  private isDownloading(files: StoredFile[]): boolean {
    return files
      .map(formatFileKey)
      .some((key: string): boolean => this.downloadingIds.has(key) || this.startedIds.has(key));
  }

  private async startDownload(files: StoredFile[], renderRow: () => void): Promise<void> {
    for (const file of files) this.startedIds.add(formatFileKey(file));
    // The row must not keep a Delete button that would be refused.
    queueMicrotask(renderRow);
    const outcome = await downloadFiles(files).finally((): void => {
      for (const file of files) this.startedIds.delete(formatFileKey(file));
      this.handleChange();
    });
    for (const file of files) this.outcomes.set(formatFileKey(file), outcome);
  }
}
