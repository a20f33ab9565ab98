// Connects the viewer to the running call: its marks, its new photos, and the photo that another user presents.

import type { MarkRecord, Participant, Presentation, Role, Session, SharedMarks, Transfer } from "../src/index.js";
import * as sdk from "../src/index.js";
import { hasStorage } from "./call-files-view.js";
import { findElement, setText } from "./dom.js";
import { findSenderName } from "./participants-view.js";
import { findPhoto, isPhoto, type Photo } from "./photo.js";
import { getViewer, type SharedCall } from "./photo-view.js";
import { addSentPhoto } from "./sent-photos.js";
import { getOtherName, isInCall } from "./status-texts.js";
import { showThumbnail } from "./thumbnail-view.js";

/** In a call with storage, changed marks are sent as a file after this time without a change, if not earlier. */
const MARK_FILE_DELAY_MS = 15_000;

export class PhotoSharing implements SharedCall {
  readonly role: Role;
  readonly sessionId: string;
  readonly marks: SharedMarks;
  /** What each other user presents, by sender. */
  private readonly presentations = new Map<string, Presentation>();
  /** The newest presentation, until this browser has its photo. */
  private pending: { image: Presentation; sender: string } | undefined;
  /** The photos that have been presented to or by this user, by SHA-256. */
  private readonly presentedPhotos = new Map<string, Photo>();
  /** This user presents the viewer's photo. */
  private isPresenting: boolean = false;
  private markFileTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly session: Session) {
    [this.role, this.sessionId, this.marks] = [session.role, session.sessionId, sdk.shareMarks(session)];
    getViewer().setCall(this);
    this.marks.watchMarks((records: MarkRecord[]): void => this.handleMarks(records));
    sdk.watchPresentations(session, this.handlePresentation.bind(this));
    session.on("participants", (participants: Participant[]): void => {
      for (const { id, state } of participants)
        if (state === "left" && this.presentations.has(id)) this.handlePresentation(undefined, id);
    });
    // A reload repeats the transfers that have completed earlier, and those get no thumbnail.
    const seenIds = new Set<string>();
    session.on("transfer", (transfer: Transfer): void => {
      const { id, name, size, state, outgoing } = transfer;
      if (outgoing || !isPhoto(transfer)) return;
      if (state !== "completed") return void seenIds.add(id);
      if (seenIds.delete(id))
        this.showPhoto({ role: this.role, sessionId: this.sessionId, transferId: id, name, size });
      if (size === this.pending?.image.size) this.openPendingPhoto();
    });
    let hasEnded = false;
    const handleEnd = (): void => {
      if (hasEnded || isInCall(session)) return;
      hasEnded = true;
      this.setPending(undefined);
      getViewer().setCall(undefined);
    };
    for (const name of ["status", "settings"] as const) session.on(name, handleEnd);
    // No file can be offered after the leave.
    findElement("#leave").addEventListener("click", (): void => this.sendMarkFiles());
  }

  /** `isAlone` is false for a photo of a batch, which gets no thumbnail. */
  addSentPhoto(transferId: string, file: File, isAlone: boolean): void {
    const photo = addSentPhoto(this, transferId, file);
    if (isAlone) this.showPhoto(photo);
  }

  presentPhoto(image: Presentation, isExplicit: boolean): void {
    if (!isExplicit && this.describePresenter(image.sha256) !== "") return;
    this.isPresenting = true;
    sdk.presentImage(this.session, image).catch(console.warn);
    getViewer().updatePhoto();
  }

  describePresenter(sha256: string): string {
    if (this.isPresenting) return "You show";
    for (const [sender, image] of this.presentations)
      if (image.sha256 === sha256) return `${this.getName(sender)} shows`;
    return "";
  }

  handleClose(): void {
    if (this.isPresenting) sdk.presentImage(this.session, undefined).catch(console.warn);
    this.isPresenting = false;
    this.sendMarkFiles();
  }

  private getName(sender: string): string {
    return findSenderName(this.session, sender) ?? `The ${getOtherName(this.role)}`;
  }

  private showPhoto(photo: Photo): void {
    showThumbnail(photo, this.marks);
  }

  private handleMarks(records: MarkRecord[]): void {
    getViewer().updatePhoto();
    const photo = this.presentedPhotos.get(records.at(-1)?.image ?? "");
    if (photo) this.showPhoto(photo);
    clearTimeout(this.markFileTimer);
    this.markFileTimer = setTimeout((): void => this.sendMarkFiles(), MARK_FILE_DELAY_MS);
  }

  private sendMarkFiles(): void {
    if (hasStorage() && isInCall(this.session)) this.marks.sendMarkFiles().catch(console.warn);
  }

  private handlePresentation(image: Presentation | undefined, sender: string): void {
    const previous = this.presentations.get(sender);
    if (image) this.presentations.set(sender, image);
    else this.presentations.delete(sender);
    getViewer().updatePhoto();
    if (image) {
      this.setPending({ image, sender });
      this.openPendingPhoto();
      return;
    }
    if (this.pending?.sender === sender) this.setPending(undefined);
    if (previous) getViewer().endPresentation(previous.sha256);
  }

  private setPending(pending: PhotoSharing["pending"]): void {
    this.pending = pending;
    setText("#photo-notice", "");
  }

  private openPendingPhoto(): void {
    const { pending, session } = this;
    if (!pending || !isInCall(session)) return;
    const openPhoto = async (photo: Photo | undefined): Promise<void> => {
      if (pending !== this.pending) return;
      const name = this.getName(pending.sender);
      if (!photo) {
        setText("#photo-notice", `${name} shows a photo that is not in this browser. It opens when it arrives.`);
        return;
      }
      this.setPending(undefined);
      this.presentedPhotos.set(pending.image.sha256, photo);
      this.showPhoto(photo);
      if (getViewer().photo?.sha256 !== pending.image.sha256) await getViewer().followPresentation(photo);
      // The presentation may have been withdrawn during the decoding.
      if (!this.presentations.has(pending.sender)) getViewer().endPresentation(pending.image.sha256);
    };
    findPhoto(this, pending.image).then(openPhoto).catch(console.warn);
  }
}
