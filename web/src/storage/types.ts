import type { Role } from "../role.js";

/** What the sender says about a file. Treat all of its text as untrusted. */
export interface FileDescription {
  /** A name that is safe on every common file system. */
  name: string;
  /** A safe relative path with slashes, or "". */
  directory: string;
  /** The sender's directory and name if they had to be changed, or "". Show it, but never use it as a path. */
  originalName: string;
  size: number;
  mimeType: string;
  /** The application's metadata, decoded as UTF-8. */
  metadata: string;
}

export interface SendFileOptions {
  /** The default is the type of the File. */
  mimeType?: string;
  /** A relative path with slashes. The default is the directory in the File's `webkitRelativePath`. */
  directory?: string;
  /** At most 1,024 bytes as UTF-8. */
  metadata?: string;
  /** Sends the file before all that are not urgent. While it moves, video keeps only a small share of the link. */
  urgent?: boolean;
  /**
   * Gets the transfer's ID before `sendFile` returns. A pause or a cancellation of that ID applies even while the file
   * is being copied, so that none of its bytes is sent.
   */
  onTransferId?: (transferId: string) => void;
}

export interface Transfer extends FileDescription {
  /** A decimal number, as in the API and in webhooks. */
  id: string;
  outgoing: boolean;
  /** "offered" lasts until the registry has recorded the offer. "active" follows even if the other peer is absent. */
  state: "offered" | "active" | "finalizing" | "completed" | "failed" | "cancelled";
  /** Bytes that the receiver has flushed and a majority of the registry has recorded. */
  savedBytes: number;
  /** The cause, if `state` is "failed". */
  failure: string;
}

/** Names one peer's data in browser storage. */
export interface StoredSessionId {
  sessionId: string;
  role: Role;
}

export interface StoredFileId extends StoredSessionId {
  transferId: string;
}

/** A received and verified file. */
export interface StoredFile extends StoredFileId, FileDescription {
  /** In milliseconds since 1970. */
  receivedAt: number;
  /** Whether the SDK may delete the file when storage is full. See `setStoredFileEvictable`. */
  evictable: boolean;
}

export interface StoredSession extends StoredSessionId {
  /** Whether a tab is running the session. */
  isOpen: boolean;
  files: StoredFile[];
  /** Verified files whose transfers have failed, because their senders may have cancelled them. */
  withheldFiles: StoredFile[];
  /** The size of partly received files, and of the copies of files that are not yet delivered. */
  unfinishedBytes: number;
}

/** "changed": a received file was added, changed or deleted. "full": a write failed for lack of quota. */
export type StorageChange = "changed" | "full";
