// What a group call adds to the page: who is in it, and how it differs from a call between two people.

import type { Participant, Session } from "../src/index.js";
import { createElement, findElement, setText } from "./dom.js";
import { hasSfu, isInCall } from "./status-texts.js";

const GROUP_NOTICE = "Group call: not end-to-end encrypted.";
const DIRECT_NOTICE =
  "Direct call: end-to-end encrypted, except files. If a third person joins, they and the server get the chat.";

export function findSenderName(session: Session, sender: string): string | undefined {
  return session.participants.find(({ id }: Participant): boolean => id === sender)?.name;
}

/** `isVideoExpected` is true while the technician's video reaches the SFU. */
function describeParticipant(participant: Participant, isVideoExpected: boolean): string {
  const { name, role, state, isSelf, muted, videoPaused, hasPicture } = participant;
  const isConnected = state === "connected";
  const remarks = [
    isSelf && "you",
    role === "field" && "technician",
    state === "invited" && "not joined",
    state === "disconnected" && "offline",
    isConnected && muted && "muted",
    isConnected && videoPaused && "paused",
    isConnected && isVideoExpected && !videoPaused && !hasPicture && "no picture",
  ].filter(Boolean);
  return remarks.length > 0 ? `${name} (${remarks.join(", ")})` : name;
}

export function showParticipants(session: Session): void {
  // A cached index.html of an earlier release would lack these elements.
  const notice = Object.assign(createElement("p", ""), { id: "group-notice", role: "status" });
  const list = Object.assign(createElement("ul", ""), { id: "participants", ariaLabel: "Participants" });
  findElement("#remote-settings").after(notice, list);
  for (const name of ["status", "settings"] as const)
    session.on(name, (): void => void (list.hidden = !isInCall(session)));
  const showKind = (): void => {
    const { usesSfu } = session.status;
    if (!hasSfu(session) || !isInCall(session)) return;
    document.body.toggleAttribute("data-group", true);
    setText("#group-notice", usesSfu ? GROUP_NOTICE : DIRECT_NOTICE);
    setText("#leave", "Leave call");
  };
  session.on("status", showKind);
  session.on("participants", (participants: Participant[]): void => {
    showKind();
    const isVideoExpected = participants.some(
      ({ role, hasPicture }: Participant): boolean => role === "field" && hasPicture,
    );
    const remaining = participants.filter(({ state }: Participant): boolean => state !== "left");
    list.replaceChildren(
      ...remaining.map((participant: Participant): HTMLElement =>
        createElement("li", describeParticipant(participant, isVideoExpected)),
      ),
    );
  });
}
