// What a call with storage adds to the page: the files that the service keeps, and the uploads that need this page.

import type { CallFile, Session, Transfer } from "../src/index.js";
// A named import would keep the page from loading beside a cached SDK of an earlier release.
import * as sdk from "../src/index.js";
import { sleep } from "../src/loading.js";
import { isFinished } from "./batch.js";
import { createElement, findElement } from "./dom.js";
import { createFileRow, renderFileRow } from "./file-row.js";
import { formatSize } from "./file-texts.js";
import type { Link } from "./link.js";
import { describeActionError } from "./status-texts.js";
import { throttleRendering } from "./throttle.js";

/** The ID of a call's session ends in this. Any other session has no storage, and needs no request. */
const CALL_SESSION_PATTERN = /\.[a-z2-7]{12}$/;
/** The least time between two listings. */
const MIN_LIST_INTERVAL_MS = 2000;
/** Follows a failure, and repeats the listing after the call, when no transfer reports a colleague's late upload. */
const POLL_INTERVAL_MS = 10_000;
/** A group call offers files once its storage is known, or after this time without an answer. */
const FIRST_ANSWER_TIMEOUT_MS = 5000;

export function hasStorage(): boolean {
  return document.body.dataset.storage === "yes";
}

class CallFilesView {
  private readonly section: HTMLElement = Object.assign(createElement("div", ""), { id: "call-files", hidden: true });
  private readonly list: HTMLElement = createElement("ul", "", "files");
  private readonly rows = new Map<string, HTMLElement>();
  private isOutdated: boolean = false;

  constructor(
    private readonly session: Session,
    private readonly link: Link,
  ) {
    this.list.dataset.empty = "No file is stored yet.";
    const explanation = createElement("p", "The service keeps these after the call, and can read them.", "summary");
    this.section.append(createElement("h2", "Stored for this call"), explanation, this.list);
    findElement("#transfers").after(this.section);
    session.on("transfer", (transfer: Transfer): void => {
      this.isOutdated ||= isFinished(transfer);
    });
    setTimeout((): string => (document.body.dataset.storage ??= "unknown"), FIRST_ANSWER_TIMEOUT_MS);
    void this.refreshRepeatedly();
  }

  private async refreshRepeatedly(): Promise<void> {
    for (;;) {
      this.isOutdated = false;
      const files = await sdk.listCallFiles(this.link.urls, this.link.token).catch((): undefined => undefined);
      // A token that has expired leaves the call as it is.
      if (!hasStorage()) document.body.dataset.storage = files ? "yes" : files === undefined ? "unknown" : "no";
      if (files === null) return;
      if (files) this.renderFiles(files);
      await this.waitUntilDue(files === undefined);
    }
  }

  private async waitUntilDue(hasFailed: boolean): Promise<void> {
    const pollAt = performance.now() + POLL_INTERVAL_MS;
    const isPolling = (): boolean => hasFailed || (this.session.status.status === "ended" && !document.hidden);
    do await sleep(MIN_LIST_INTERVAL_MS);
    while (!this.isOutdated && !(isPolling() && performance.now() >= pollAt));
  }

  /** Keeps the rows that remain, and so their focus. */
  private renderFiles(files: CallFile[]): void {
    this.section.hidden = false;
    const ids = new Set(files.map(({ id }: CallFile): string => id));
    for (const [id, row] of this.rows) if (!ids.has(id) && this.rows.delete(id)) row.remove();
    for (const file of files) {
      const row = this.rows.get(file.id) ?? createFileRow(file);
      if (!this.rows.has(file.id)) this.list.prepend(row);
      this.rows.set(file.id, row);
      const summary = `${formatSize(file.size)}, from ${file.sender.name}, ${file.storedAt.toLocaleString()}`;
      const actions = { Download: (): void => sdk.downloadCallFile(file, this.link.token) };
      renderFileRow(row, summary, actions, describeActionError);
    }
  }
}

/** After the call, says what is still to upload, and asks before the page closes. */
function showPendingUploads(session: Session): void {
  const notice = Object.assign(createElement("p", "", "notice"), { id: "upload-notice", role: "status" });
  findElement("#storage-notice").after(notice);
  const remainingSizes = new Map<string, number>();
  const askBeforeClosing = (event: Event): void => event.preventDefault();
  const renderNotice = throttleRendering((): void => {
    const count = remainingSizes.size;
    const isPending = count > 0 && session.settings.local.finishesUploads && session.status.status !== "ended";
    const size = formatSize([...remainingSizes.values()].reduce((sum: number, next: number): number => sum + next, 0));
    notice.textContent = isPending ? `Still to upload: ${count} ${count === 1 ? "file" : "files"}, ${size}.` : "";
    if (isPending) addEventListener("beforeunload", askBeforeClosing);
    else removeEventListener("beforeunload", askBeforeClosing);
  });
  session.on("transfer", (transfer: Transfer): void => {
    if (!transfer.outgoing) return;
    if (isFinished(transfer)) remainingSizes.delete(transfer.id);
    else remainingSizes.set(transfer.id, transfer.size - transfer.savedBytes);
    renderNotice();
  });
  session.on("settings", renderNotice);
  session.on("status", renderNotice);
}

export function showCallFiles(session: Session, link: Link): void {
  if (!CALL_SESSION_PATTERN.test(session.sessionId)) return;
  new CallFilesView(session, link);
  showPendingUploads(session);
}
