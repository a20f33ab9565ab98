export { drawThumbnail, exportMarkedImage, getAuthorName } from "./mark-drawing.js";
export { MarkEditor, type MarkTool } from "./mark-editor.js";
export { listStoredMarks } from "./mark-store.js";
export { hashImage, type Mark, type MarkRecord, type Point, type Shape, type Tombstone } from "./mark.js";
export { presentImage, watchPresentations, type Presentation } from "./presentation.js";
export { shareMarks, type MarkedImage, type SharedMarks } from "./shared-marks.js";
export * from "./shutter.js";
