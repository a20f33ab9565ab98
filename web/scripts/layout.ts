export const ASSET_DIRECTORY = "../internal/server/callpage/assets";
/** The JavaScript files of the SDK. */
export const ENTRY_NAMES: string[] = ["index", "engine-worker", "storage-worker", "audio-worklet"];
