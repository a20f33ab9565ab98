// Browsers delay a page's WebSockets after failed dials. Chromium adds 1 to 5 s once the last minutes have had 16 failures
// for each success, and Firefox up to 60 s for a host. The dials to dead signaling nodes would so delay the rendezvous
// that replaces them. After a few failures, a host must therefore first answer an HTTP request.

import { ABNORMAL_CLOSURE_CODE, type SignalingSocket } from "./bridge-socket.js";

const MAX_FAILURES_PER_SUCCESS = 4;
/** Chromium forgets a dial after 2 to 4 minutes. */
const SUCCESS_MEMORY_MS = 120_000;
const FAILURE_MEMORY_MS = 240_000;
/** A host that has answered needs no further request for this long. */
const ANSWER_MEMORY_MS = 10_000;
/** A policy of the page may block the requests, so one dial skips its request at doubling intervals. */
const MIN_SKIP_INTERVAL_MS = 15_000;
const MAX_SKIP_INTERVAL_MS = 60_000;

/** A WebSocket that is dialed once its host has answered an HTTP request, with any status. */
class ProbedSocket implements SignalingSocket {
  binaryType: BinaryType = "arraybuffer";
  onopen: SignalingSocket["onopen"] = null;
  onmessage: SignalingSocket["onmessage"] = null;
  onclose: SignalingSocket["onclose"] = null;
  private socket: WebSocket | undefined;
  private readonly probe = new AbortController();

  constructor(url: string, openSocket: () => WebSocket) {
    const { signal } = this.probe;
    fetch(url.replace(/^ws/, "http"), { mode: "no-cors", cache: "no-store", credentials: "omit", signal })
      .then((): void => {
        signal.throwIfAborted();
        const { binaryType, onopen, onmessage, onclose } = this;
        this.socket = Object.assign(openSocket(), { binaryType, onopen, onmessage, onclose });
      })
      .catch((): void => {
        this.probe.abort();
        this.onclose?.(new CloseEvent("close", { code: ABNORMAL_CLOSURE_CODE }));
      });
  }

  get readyState(): number {
    return this.socket?.readyState ?? (this.probe.signal.aborted ? WebSocket.CLOSED : WebSocket.CONNECTING);
  }

  get bufferedAmount(): number {
    return this.socket?.bufferedAmount ?? 0;
  }

  send(message: Uint8Array): void {
    this.socket?.send(message);
  }

  close(): void {
    this.probe.abort();
    this.socket?.close();
  }
}

/** Dials the WebSockets of one engine, and keeps its failed dials few. */
export class SocketDialer {
  /** The least time in which a socket has opened; 0 before the first. */
  minDialMs: number = 0;
  private successTimes: number[] = [];
  private failureTimes: number[] = [];
  private readonly answerTimes = new Map<string, number>();
  private dialedAt: number = 0;
  private skipIntervalMs: number = MIN_SKIP_INTERVAL_MS;

  /** With `isUrgent`, the dial never waits for a request. It may throw a DOMException. */
  dialSocket(url: string, isUrgent: boolean = false): SignalingSocket {
    if (isUrgent || !this.needsProbe(url)) return this.openSocket(url);
    return new ProbedSocket(url, (): WebSocket => {
      this.answerTimes.set(url, performance.now());
      return this.openSocket(url);
    });
  }

  /** Takes a socket whose dial has just begun. */
  measureDial(socket: WebSocket): void {
    const dialedAt = performance.now();
    socket.addEventListener("open", (): void => {
      this.minDialMs = Math.min(this.minDialMs || Infinity, performance.now() - dialedAt);
    });
  }

  private needsProbe(url: string): boolean {
    const now = performance.now();
    this.successTimes = this.successTimes.filter((time: number): boolean => now - time < SUCCESS_MEMORY_MS);
    this.failureTimes = this.failureTimes.filter((time: number): boolean => now - time < FAILURE_MEMORY_MS);
    // An isolated page gets no response from another origin.
    if (globalThis.crossOriginIsolated || now - (this.answerTimes.get(url) ?? -Infinity) < ANSWER_MEMORY_MS)
      return false;
    if (this.failureTimes.length < MAX_FAILURES_PER_SUCCESS * (this.successTimes.length + 1)) return false;
    if (now - this.dialedAt < this.skipIntervalMs) return true;
    this.skipIntervalMs = Math.min(2 * this.skipIntervalMs, MAX_SKIP_INTERVAL_MS);
    return false;
  }

  private openSocket(url: string): WebSocket {
    const socket = new WebSocket(url);
    this.dialedAt = performance.now();
    this.measureDial(socket);
    const recordFailure = (): void => void this.failureTimes.push(performance.now());
    socket.addEventListener("close", recordFailure);
    socket.addEventListener("open", (): void => {
      socket.removeEventListener("close", recordFailure);
      this.successTimes.push(performance.now());
      this.skipIntervalMs = MIN_SKIP_INTERVAL_MS;
    });
    return socket;
  }
}
