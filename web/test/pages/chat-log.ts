// Lets a test use the call page's chat log without a call.

import * as chatLog from "../../call/chat-log.js";

declare global {
  var ChatLog: typeof chatLog.ChatLog;
}

globalThis.ChatLog = chatLog.ChatLog;
