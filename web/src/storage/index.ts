export { watchStorage } from "./changes.js";
export { deleteUnfinishedTransfers } from "./reclamation.js";
export { deleteStoredFile, listStoredSessions, openStoredFile, setStoredFileEvictable } from "./stored-files.js";
export type * from "./types.js";
