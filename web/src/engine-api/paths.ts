// The part of the WebAssembly module's interface for paths, routes and datagrams.

import type { Carrier, PathKind, RouteProtocol, Statistics, UplinkCost } from "../types.js";

export interface PathConfig {
  id: number;
  kind: PathKind;
  serverUrls: string[];
  username: string;
  password: string;
  isRemoteBrowser: boolean;
}

export interface RouteProperties {
  uplink: string;
  protocol: RouteProtocol;
  /** That of a connectivity check, in milliseconds; 0 if unknown. */
  roundTrip: number;
}

export interface RouteFailure {
  protocol: RouteProtocol;
  remote: string;
  cause: string;
}

/** What the worker knows about the link of the best route. */
export interface LinkState extends Pick<Statistics, "estimate" | "roundTrip"> {
  /** The least time in which a WebSocket has opened; 0 before the first. */
  dialMs: number;
  isFading: boolean;
}

export interface PathInputs {
  /** Whether the link of the best route is likely to hold its packets for a while. */
  isLinkFading(): boolean;
  descriptionChanged(pathId: number, sdp: string, iceUfrag: string, icePassword: string): void;
  routeOpened(pathId: number, routeId: number, properties: RouteProperties): void;
  routeVerified(pathId: number, routeId: number): void;
  routeClosed(pathId: number, routeId: number): void;
  routeFailed(pathId: number, failure: RouteFailure): void;
  pathFailed(pathId: number, cause: string): void;
  setUplinkCost(uplink: string, cost: UplinkCost): Error | null;
}

/** The engine calls these as `EngineHost.links`. */
export interface LinkCommands {
  /** Sends a batch of the form that carrier/datagram-batch.ts describes. */
  sendDatagrams(records: Uint8Array): void;
  checkRoute(routeId: number): void;
  getCarrier(routeId: number): Carrier | null;
}

/** The engine and its worker call these as `PageApi.paths`. Peer connections exist only on the page's thread. */
export interface PathCommands {
  openPath(config: PathConfig): void;
  /** Opens a signaling socket through a relay, and exchanges its events on `port`. */
  openBridge(url: string, port: MessagePort): void;
  closePath(pathId: number): void;
  setRemoteDescription(pathId: number, payload: string): void;
  setLaneEnabled(linkId: number, laneIndex: number, isEnabled: boolean): void;
  checkRoute(pathId: number, linkId: number, silenceMs: number, isSessionSilent: boolean): void;
}
