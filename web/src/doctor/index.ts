export { checkBrowser } from "./check-browser.js";
export { checkNetwork } from "./check-network.js";
export { checkToken } from "./token.js";
export type * from "./types.js";
