import { checkBrowser, type BrowserFeature, type BrowserLimitation, type Role } from "../src/index.js";
import { createElement, findElement } from "./dom.js";

const UPDATE_ADVICE = "Update it, or use Chrome or Firefox.";

function describeLimitation(feature: BrowserFeature, role: Role): string {
  const texts: Record<BrowserFeature, string> = {
    call: "",
    camera: role === "field" ? `This browser cannot send video. ${UPDATE_ADVICE}` : "",
    picture: role === "expert" ? `This browser cannot show video. ${UPDATE_ADVICE}` : "",
    microphone: `This browser cannot send your voice. ${UPDATE_ADVICE}`,
    sound: `This browser cannot play the other side's voice. ${UPDATE_ADVICE}`,
    files:
      "This window cannot send or receive files, and closing it loses the chat. For both, open the link in a normal window that allows site data.",
  };
  return texts[feature];
}

/** Says which parts of the call this browser cannot provide. */
export async function showLimitations(role: Role): Promise<void> {
  const notices = (await checkBrowser()).flatMap(({ feature, cause }: BrowserLimitation): HTMLElement[] => {
    const text = describeLimitation(feature, role);
    return text ? [Object.assign(createElement("p", text, "notice"), { title: cause })] : [];
  });
  findElement("#link-notice").after(...notices);
}
