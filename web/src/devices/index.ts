export { publishDevices } from "./session-devices.js";
export type * from "./types.js";
