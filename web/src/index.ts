export { connect } from "./page/connect.js";
export type { Session } from "./page/session.js";
export * from "./call-files.js";
export * from "./devices/index.js";
export * from "./doctor/index.js";
export * from "./stills/index.js";
export * from "./storage/index.js";
export type * from "./types.js";

/** Rises with each addition to this interface, so that a page can detect an older SDK from a cache. */
export const API_LEVEL: number = 5;
