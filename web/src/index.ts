export { connect } from "./page/connect.js";
export type { Session } from "./page/session.js";
export * from "./devices/index.js";
export * from "./doctor/index.js";
export * from "./storage/index.js";
export type * from "./types.js";
