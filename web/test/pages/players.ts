// Lets a test play the page's `session` in an element, and observe that element without the SDK's help.

import { openCardCamera, readCard, type CardOptions } from "./test-card.js";

declare global {
  var player: HTMLVideoElement;
  /** The colour of the top left patch of each picture that `player` has presented. */
  var presentedColors: number[][];
  /** With `isAttached` false, it sets `srcObject` itself. */
  /** `owner` is the document that gets the element. */
  var addPlayer: (isAttached: boolean, owner?: Document) => void;
  var card: CardOptions;
  /** Publishes a camera that shows `card` as it was `latencyMs` before each frame's timestamp. */
  var publishCard: (latencyMs: number, otherTracks?: MediaStreamTrack[]) => Promise<void>;
}

globalThis.addPlayer = (isAttached: boolean, owner: Document = document): void => {
  const video = (globalThis.player = owner.createElement("video"));
  const host = owner.createElement("div");
  // No query reaches an element in a closed shadow tree.
  (isAttached ? host : host.attachShadow({ mode: "closed" })).append(video);
  owner.body.replaceChildren(host);
  globalThis.presentedColors = [];
  const recordPicture = (): void => {
    if (video === player && !video.paused) presentedColors.push(readCard(video)?.colors[0] ?? []);
    video.requestVideoFrameCallback(recordPicture);
  };
  video.requestVideoFrameCallback(recordPicture);
  if (isAttached) session.attachPlayer(video);
  else Object.assign(video, { autoplay: true, srcObject: session.remoteStream });
};

globalThis.card = { width: 320, height: 180 };
globalThis.publishCard = async (latencyMs: number, otherTracks: MediaStreamTrack[] = []): Promise<void> => {
  const history: { time: number; card: CardOptions }[] = [];
  const getDelayedCard = (): CardOptions => {
    history.push({ time: performance.now(), card });
    while (history[1] && history[1].time <= performance.now() - latencyMs) history.shift();
    return latencyMs === 0 ? card : (history[0]?.card ?? card);
  };
  session.publishStream(new MediaStream([await openCardCamera(getDelayedCard), ...otherTracks]));
};
