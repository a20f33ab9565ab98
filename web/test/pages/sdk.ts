// Lets a test use the SDK without the call page.

import type * as Sdk from "../../src/index.js";

declare global {
  var session: Sdk.Session;
  var statuses: string[];
  var transfers: Record<string, Sdk.Transfer>;
  /** The stream of the newest `publishDevices`. */
  var devices: MediaStream;
  var publishDevices: (constraints: MediaStreamConstraints) => Promise<void>;
  /** Connects with each of `tokens` in turn, then keeps using the last. */
  var connectSession: (options: Omit<Sdk.ConnectOptions, "getToken">, tokens: string[]) => Promise<void>;
}

globalThis.connectSession = async (options: Omit<Sdk.ConnectOptions, "getToken">, tokens: string[]): Promise<void> => {
  const { connect } = (await import(new URL("index.js", location.href).href)) as typeof Sdk;
  globalThis.statuses = [];
  globalThis.transfers = {};
  globalThis.session = await connect({
    ...options,
    getToken: (): string => (tokens.length > 1 ? tokens.shift() : tokens[0]) ?? "",
  });
  session.on("status", ({ status, reason, path }: Sdk.Status): void => {
    console.log(status, reason, path);
    statuses.push(status);
  });
  session.on("transfer", (transfer: Sdk.Transfer): void => void (transfers[transfer.name] = transfer));
};

globalThis.publishDevices = async (constraints: MediaStreamConstraints): Promise<void> => {
  globalThis.devices = await navigator.mediaDevices.getUserMedia(constraints);
  session.publishStream(devices);
};
