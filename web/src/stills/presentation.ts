// Tells the other participants which image a user wants them to see.

import type { Session } from "../page/session.js";
import type { Message } from "../types.js";
import { generateId, isHexadecimal } from "./mark.js";

const TOPIC = "marks-view";

/** Identifies an image file. With its size, a receiver need not hash every file that it has. */
export interface Presentation {
  sha256: string;
  size: number;
}

/** Asks the others to show `image`, also those who join later. Undefined withdraws that. */
export function presentImage(session: Pick<Session, "sendMessage">, image: Presentation | undefined): Promise<void> {
  return session.sendMessage(TOPIC, image ? `${image.sha256} ${image.size} ${generateId()}` : "", {
    latestValue: true,
  });
}

/** Calls `listener` once for each `presentImage` that arrives. `sender` is that of a Message. */
export function watchPresentations(
  session: Pick<Session, "on">,
  listener: (image: Presentation | undefined, sender: string) => void,
): () => void {
  // A rejoin repeats each latest value.
  const previousTexts = new Map<string, string>();
  return session.on("message", ({ topic, text, sender }: Message): void => {
    if (topic !== TOPIC || text === (previousTexts.get(sender) ?? "")) return;
    previousTexts.set(sender, text);
    const [sha256, size = ""] = text.split(" ");
    listener(isHexadecimal(sha256, 64) && /^\d{1,10}$/.test(size) ? { sha256, size: Number(size) } : undefined, sender);
  });
}
