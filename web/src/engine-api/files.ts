// The part of the WebAssembly module's interface for files and messages.

import type { SendFileOptions } from "../storage/types.js";
import type { Transfer } from "../types.js";

export interface FileInputs {
  sendFile(transferId: string, file: File, options: SendFileOptions): Promise<void>;
  setMeteredFilesAllowed(allowed: boolean): void;
}

export interface FileCommands {
  /** Reports a transfer once the state holds it, so that no later instance omits or contradicts it. */
  reportTransfer(transfer: Transfer): void;
  /** Resolves when the application has received all earlier reports. */
  waitForTransferReports(): Promise<unknown>;
  /** Rejects unless the newest state is stored so that it survives a crash. */
  waitForState(): Promise<void>;
  /** Returns `data`, which a call to the store then moves instead of copying. */
  markForTransfer(data: Uint8Array<ArrayBuffer>): Uint8Array<ArrayBuffer>;
  /** Takes storage work whose end is an input of the engine. */
  trackOperation(operation: Promise<void>): void;
}

export interface FilePageApi {
  transferProgressed(transfer: Transfer): void;
}

export interface MessageInputs {
  sendMessage(topic: string, data: Uint8Array, latestValue: boolean): Error | null;
  /** Follows each reliable message once the application has it. The other peer keeps the message until then. */
  markMessageConsumed(): void;
}

export interface MessageCommands {
  deliverMessage(topic: string, data: Uint8Array, latestValue: boolean, sender: string, isRoster: boolean): void;
}

export interface MessagePageApi {
  /** Resolves when the application has received the message. */
  deliverMessage(
    topic: string,
    data: Uint8Array,
    latestValue: boolean,
    sender: string,
    isRoster: boolean,
  ): Promise<void>;
}
