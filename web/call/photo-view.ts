// The viewer for photos and drawings. It covers only the picture, so the call's status, chat and controls stay usable.

import type { Mark, MarkEditor, MarkTool, Presentation, Shape, SharedMarks, StoredSessionId } from "../src/index.js";
import * as sdk from "../src/index.js";
import { MAX_COORDINATE, MAX_TEXT_LENGTH } from "../src/stills/mark.js";
import { createElement, findElement, handleClick, setEnabled, setText, showError } from "./dom.js";
import { downloadBlob } from "./download.js";
import { formatMarkedName } from "./marked-copies.js";
import { decodePhoto, isSameCall, type DecodedPhoto, type Photo } from "./photo.js";
import { storeSentPhoto } from "./sent-photos.js";
import { describeActionError } from "./status-texts.js";

/** Another user's presentation does not replace a photo that has had input within this time. */
const ACTIVITY_TIMEOUT_MS = 10_000;
const SHAPE_NAMES: Record<Shape["kind"], string> = { arrow: "Arrow", freehand: "Line", text: "Text" };

/** The running call, whose photos can be marked. */
export interface SharedCall extends StoredSessionId {
  marks: SharedMarks;
  /** `isExplicit` is false if the user has only added a mark. */
  presentPhoto(photo: Presentation, isExplicit: boolean): void;
  /** Returns who presents the image with that SHA-256, such as "Ben shows", or "". */
  describePresenter(sha256: string): string;
  /** Is called when a photo is closed or replaced. */
  handleClose(): void;
}

function describeMark(mark: Mark): string {
  const [x = 0, y = 0] = (mark.points.at(-1) ?? []).map((value: number): number =>
    Math.round((100 * value) / MAX_COORDINATE),
  );
  const position = `${x}% from the left, ${y}% from the top`;
  return `${SHAPE_NAMES[mark.kind]} by ${sdk.getAuthorName(mark)}, ${position}${mark.text && `: ${mark.text}`}`;
}

function describeMarkError(error: unknown): string {
  return error instanceof RangeError
    ? "This call has reached its limit of 1,000 marks."
    : "The mark is shared, but this browser cannot store it. Free some space.";
}

class PhotoViewer {
  /** The open photo. */
  photo: DecodedPhoto | undefined;
  private call: SharedCall | undefined;
  private readonly dialog = findElement("#photo") as HTMLDialogElement;
  private readonly canvas = findElement("#photo canvas") as HTMLCanvasElement;
  private readonly textForm: HTMLElement = findElement("#mark-text");
  private readonly editor: MarkEditor = new sdk.MarkEditor(this.canvas, (shape: Shape): void =>
    this.handleShape(shape),
  );
  private marks: Mark[] = [];
  /** When the user last opened or operated the open photo. It is -Infinity if only another user has opened it. */
  private activeAt: number = -Infinity;
  /** Counts the openings and closings, so that only the newest takes effect. */
  private requestCount: number = 0;

  constructor() {
    const { dialog } = this;
    for (const button of dialog.querySelectorAll<HTMLElement>("[data-tool]")) {
      button.onclick = ({ detail: clickCount }: MouseEvent): void => {
        this.selectTool(button.dataset.tool as MarkTool);
        if (clickCount === 0) this.canvas.focus();
      };
    }
    const actions: Record<string, () => unknown> = {
      "#zoom-in": (): void => this.editor.changeZoom(1),
      "#zoom-out": (): void => this.editor.changeZoom(-1),
      "#undo-mark": (): void => this.undoMark(),
      "#present-photo": (): void => this.photo && this.getCall()?.presentPhoto(this.photo, true),
      "#download-marked": (): Promise<void> => this.downloadMarkedCopy(),
      "#close-photo": (): void => this.closeViewer(),
      "#cancel-text": (): void => this.closeTextForm(),
    };
    for (const [selector, action] of Object.entries(actions))
      handleClick(findElement(selector), action, describeActionError);
    for (const type of ["pointerdown", "keydown", "wheel"])
      dialog.addEventListener(type, (): void => void (this.activeAt = performance.now()), {
        capture: true,
        passive: true,
      });
    dialog.onkeydown = (event: KeyboardEvent): void => this.handleKey(event);
  }

  /** Without a call, as after its end, photos and their stored marks can only be viewed. */
  setCall(call: SharedCall | undefined): void {
    this.closeViewer();
    this.call = call;
  }

  async openPhoto(photo: Photo): Promise<void> {
    if (!(await this.loadPhoto(photo, "arrow"))) return;
    this.activeAt = performance.now();
    // On a phone, the panel takes half of the viewer's space.
    if (document.querySelector("#panel[data-open]")) findElement("#close-panel").click();
    this.dialog.show();
    this.canvas.focus();
    this.hideCoveredThumbnail();
  }

  /** Opens another user's photo without taking the focus. Resolves with false if this user is busy with a photo. */
  async followPresentation(photo: Photo): Promise<boolean> {
    const isBusy = performance.now() - this.activeAt < ACTIVITY_TIMEOUT_MS || !this.textForm.hidden;
    // An accidental touch then moves the photo, and adds no mark.
    if (isBusy || !(await this.loadPhoto(photo, "move"))) return false;
    this.activeAt = -Infinity;
    this.dialog.open = true;
    this.hideCoveredThumbnail();
    return true;
  }

  /** Closes the viewer if it shows that image only because of `followPresentation`. */
  endPresentation(sha256: string): void {
    if (this.activeAt === -Infinity && this.photo?.sha256 === sha256) this.closeViewer();
  }

  hideCoveredThumbnail(): void {
    const thumbnail = findElement("#thumbnail");
    thumbnail.toggleAttribute("data-open", thumbnail.dataset.image === this.photo?.sha256);
  }

  /** Follows each change of the running call's marks and presentations. */
  updatePhoto(): void {
    const call = this.getCall();
    if (this.photo)
      setText("#photo-name", `${call?.describePresenter(this.photo.sha256) ?? ""} ${this.photo.name}`.trim());
    if (call && this.photo) this.renderMarks(call.marks.listMarks(this.photo.sha256));
  }

  private getCall(): SharedCall | undefined {
    return this.call && this.photo && isSameCall(this.call, this.photo) ? this.call : undefined;
  }

  /** Resolves with false if a newer request has replaced this one. */
  private async loadPhoto(photo: Photo, tool: MarkTool): Promise<boolean> {
    const requestIndex = ++this.requestCount;
    const isShared = this.call && isSameCall(this.call, photo);
    const storedMarks = isShared ? [] : await sdk.listStoredMarks(photo);
    const decoded = await decodePhoto(photo);
    await storeSentPhoto(photo).catch(console.warn);
    if (requestIndex !== this.requestCount) {
      decoded.bitmap.close();
      return false;
    }
    this.setPhoto(decoded);
    this.dialog.toggleAttribute("data-shared", this.getCall() !== undefined);
    this.selectTool(this.getCall() ? tool : "move");
    this.renderMarks(storedMarks.filter(({ image }: Mark): boolean => image === decoded.sha256));
    this.updatePhoto();
    return true;
  }

  private setPhoto(photo: DecodedPhoto | undefined): void {
    const previous = this.photo;
    this.photo = photo;
    this.editor.setImage(photo?.bitmap);
    this.closeTextForm();
    previous?.bitmap.close();
    if (previous && previous.sha256 !== photo?.sha256) this.call?.handleClose();
  }

  private closeViewer(): void {
    this.requestCount++;
    this.activeAt = -Infinity;
    this.setPhoto(undefined);
    this.hideCoveredThumbnail();
    this.dialog.close();
  }

  private selectTool(tool: MarkTool): void {
    this.closeTextForm();
    this.editor.setTool(tool);
    for (const button of this.dialog.querySelectorAll<HTMLElement>("[data-tool]"))
      button.ariaPressed = String(button.dataset.tool === tool);
  }

  /** Keeps the rows that remain, which a screen reader would announce again. */
  private renderMarks(marks: Mark[]): void {
    const list = findElement("#photo-marks");
    const newMarks = new Map(marks.map((mark: Mark): [string, Mark] => [`mark-${mark.id}`, mark]));
    for (const row of [...list.children]) if (!newMarks.delete(row.id)) row.remove();
    for (const [id, mark] of newMarks) list.append(Object.assign(createElement("li", describeMark(mark)), { id }));
    this.marks = marks;
    this.editor.setMarks(marks);
    const canUndo = marks.some(({ id }: Mark): boolean => this.getCall()?.marks.isLocalMark(id) ?? false);
    if (!canUndo && document.activeElement?.id === "undo-mark") this.canvas.focus();
    setEnabled("#undo-mark", canUndo);
  }

  private handleKey(event: KeyboardEvent): void {
    const isTyping = !this.textForm.hidden;
    if (event.key === "Escape" && !event.isComposing) {
      if (isTyping) this.closeTextForm();
      else this.closeViewer();
    } else if (event.key === "z" && (event.ctrlKey || event.metaKey) && !isTyping) this.undoMark();
    else return;
    event.preventDefault();
    event.stopPropagation();
  }

  private handleShape(shape: Shape): void {
    if (shape.kind !== "text") return this.addMark(shape);
    const input = Object.assign(findElement("input", this.textForm) as HTMLInputElement, {
      maxLength: MAX_TEXT_LENGTH,
    });
    this.textForm.hidden = false;
    this.textForm.onsubmit = (event: SubmitEvent): void => {
      event.preventDefault();
      if (input.value.trim()) this.addMark({ ...shape, text: input.value.trim() });
      this.closeTextForm();
    };
    input.focus();
  }

  private closeTextForm(): void {
    if (this.textForm.contains(document.activeElement)) this.canvas.focus();
    this.textForm.hidden = true;
    (this.textForm as HTMLFormElement).reset();
    this.editor.discardDraft();
  }

  private addMark(shape: Shape): void {
    const call = this.getCall();
    if (!call || !this.photo) return;
    call.marks.addMark(this.photo, shape).catch((error: unknown): void => showError(describeMarkError(error), error));
    call.presentPhoto(this.photo, false);
  }

  private undoMark(): void {
    if (this.photo) this.getCall()?.marks.undoMark(this.photo).catch(console.warn);
  }

  private async downloadMarkedCopy(): Promise<void> {
    const { photo } = this;
    if (photo) downloadBlob(await sdk.exportMarkedImage(photo.bitmap, this.marks), formatMarkedName(photo.name));
  }
}

let viewer: PhotoViewer | undefined;

export function getViewer(): PhotoViewer {
  return (viewer ??= new PhotoViewer());
}
