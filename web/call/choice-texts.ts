import type { Settings } from "../src/index.js";

/** Explains a local mute or pause that the user has not chosen on this page. Returns "" if there is none. */
export function describeImposedStops({ local }: Settings): string {
  const [isMuted, isPaused] = [local.muteOrigin !== "user", local.pauseOrigin !== "user"];
  if (!isMuted && !isPaused) return "";
  const state = [isMuted && "you are muted", isPaused && "the video is paused"].filter(Boolean).join(" and ");
  const buttons = [isMuted && "Unmute", isPaused && "Resume video"].filter(Boolean).join(" and ");
  const cause = [local.muteOrigin, local.pauseOrigin].includes("unproven")
    ? "This page cannot confirm your last choices, as after a change of device"
    : "You stopped sending on another device";
  return `${cause}, so ${state}. Press ${buttons} to continue.`;
}

export function describeOtherDevice({ otherDeviceMaySend }: Settings): string {
  return otherDeviceMaySend
    ? "If this call is open on another device, that one may still send sound and video. Close the call there."
    : "";
}
