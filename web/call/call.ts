// The call page: the reference application of the browser SDK.

import { connect, type Session } from "../src/index.js";
import * as sdk from "../src/index.js";
import { sleep } from "../src/loading.js";
import { restoreBatches } from "./batch-view.js";
import { settlePageAtEnd } from "./call-end.js";
import { showCallFiles } from "./call-files-view.js";
import { deleteExpiredRecords } from "./call-records.js";
import { ChatLog } from "./chat-log.js";
import { showChat } from "./chat-view.js";
import { showConnection } from "./connection-view.js";
import { playRemoteStream, showControls } from "./controls-view.js";
import { showDevices } from "./device-view.js";
import { showNetworkCheck } from "./doctor-view.js";
import { setText, showError } from "./dom.js";
import { showLimitations } from "./limitations-view.js";
import { findLinkProblem, parseLink, type Link } from "./link.js";
import { showPanel } from "./panel-view.js";
import { showParticipants } from "./participants-view.js";
import { PhotoSharing } from "./photo-sharing.js";
import { showPointers } from "./pointer-view.js";
import { showShutter } from "./shutter-view.js";
import { showRecording } from "./recording-view.js";
import { describeStartError, LINK_PROBLEMS, ROLE_NAMES } from "./status-texts.js";
import { showNoCall, showStatus } from "./status-view.js";
import { StoredView } from "./stored-view.js";
import { announceRefusal, waitUntilOpenedByUser, waitUntilVisible, watchRefusals } from "./tab-takeover.js";
import { showTracks } from "./tracks-view.js";
import { TransferLog } from "./transfer-log.js";
import { TransferView } from "./transfer-view.js";
import { holdWakeLock } from "./wake-lock.js";

const ONLINE_POLL_INTERVAL_MS = 2000;
const MIN_API_LEVEL = 5;
const ONLINE_POLL_TIMEOUT_MS = 15_000;
const MIN_RELOAD_INTERVAL_MS = 5000;

/** A call that has started outlives its token, but can no longer reach a node after it loses its socket. */
async function reportRefusedLink(session: Session, link: Link): Promise<void> {
  const problem = await findLinkProblem(link);
  if (!problem || problem === "invalid") return;
  const [title, advice] = LINK_PROBLEMS[problem];
  if (session.status.status === "connecting" || session.status.reason === "signaling_unreachable") {
    await session.close();
    showNoCall(title, advice);
    announceRefusal(session);
  } else {
    setText("#link-notice", `${title}, so files cannot finish and the call may drop. A new link continues both.`);
  }
}

function showLoadProgress(ratio: number): void {
  // The last part can be reported after the call has begun to show its status.
  if (document.querySelector("#status[data-status]")) return;
  setText("#status", ratio < 1 ? `Loading ${Math.floor(100 * ratio)}%` : "Connecting");
}

/** On a slow link, the service worker can answer with the previous release's copy of some files. */
function checkAssetVersions(): void {
  const apiLevel = (sdk as Partial<typeof sdk>).API_LEVEL ?? 0;
  if (apiLevel < MIN_API_LEVEL || !document.querySelector("#photo-marks"))
    throw new Error("cannot load the files of one release");
}

async function startCall(link: Link, storedView: StoredView): Promise<void> {
  let onRefusal = (): void => undefined;
  // The SDK asks again only after a node has refused the token.
  const getToken = (): string => {
    onRefusal();
    return link.token;
  };
  checkAssetVersions();
  await waitUntilOpenedByUser();
  const session = await connect({ urls: link.urls, getToken, onLoadProgress: showLoadProgress });
  onRefusal = (): void => void reportRefusedLink(session, link);
  const chatLog = new ChatLog(session);
  const transferLog = new TransferLog(session);
  // No wait may follow, because the first message listener gets all the messages that have arrived.
  await Promise.all([
    restoreBatches(session),
    transferLog.restoreEntries(),
    chatLog.restoreEntries().catch(console.warn),
  ]);
  setText("#role", ROLE_NAMES[session.role]);
  watchRefusals(session);
  holdWakeLock(session);
  settlePageAtEnd(session);
  void showLimitations(session.role);
  showConnection(session);
  showControls(session);
  storedView.setCurrentCall(session, transferLog);
  const photos = new PhotoSharing(session);
  const devices = showDevices(session, new TransferView(session, storedView, photos, transferLog));
  showShutter(session, devices, photos);
  showStatus(session, devices);
  showParticipants(session);
  showRecording(session);
  showCallFiles(session, link);
  showPointers(session);
  showTracks(session, devices);
  showChat(session, chatLog);
  playRemoteStream(session);
}

/** Loads the page again once its server answers, if it was offline or `isTemporary` says that this may help. */
async function reloadWhenOnline(isTemporary: boolean): Promise<void> {
  const request = { method: "HEAD", cache: "no-store", signal: AbortSignal.timeout(ONLINE_POLL_TIMEOUT_MS) } as const;
  const response = await fetch("engine-worker.js", request).catch((): null => null);
  if (!response?.ok) {
    showNoCall("No connection", "Check Wi-Fi or mobile data. The call starts by itself when the connection is back.");
    setTimeout((): void => void reloadWhenOnline(true), ONLINE_POLL_INTERVAL_MS);
  } else if (isTemporary) {
    await sleep(MIN_RELOAD_INTERVAL_MS - performance.now());
    await waitUntilVisible();
    location.reload();
  }
}

async function openLink(link: Link): Promise<void> {
  const storedView = new StoredView();
  storedView.scheduleRefresh();
  deleteExpiredRecords().catch(console.warn);
  showPanel();
  showNetworkCheck(link.urls);
  try {
    if (link.problem) showNoCall(...LINK_PROBLEMS[link.problem]);
    else await startCall(link, storedView);
  } catch (error: unknown) {
    const problem = String(error).includes("JSON Web Token") ? "damaged" : await findLinkProblem(link);
    showNoCall(...(problem ? LINK_PROBLEMS[problem] : describeStartError(error)));
    setText("#detail", String(error));
    if (!problem) void reloadWhenOnline(String(error).includes("cannot load"));
  }
  // Unfinished files of this call are no longer those of a closed one.
  storedView.scheduleRefresh();
}

/** Pasting another link changes only the fragment. One that cannot work must not end the running call. */
async function switchLink({ oldURL }: HashChangeEvent): Promise<void> {
  const problem = await findLinkProblem(parseLink(location.hash));
  if (!problem || document.querySelector("#status[data-status=ended]")) {
    location.reload();
    return;
  }
  history.replaceState(history.state, "", oldURL);
  showError(`${LINK_PROBLEMS[problem].join(". ")} The call that was open continues.`, `link status ${problem}`);
}

// This also tells the inline script of index.html that the page has started.
window.onhashchange = (event: HashChangeEvent): void => void switchLink(event);
await openLink(parseLink(location.hash));
// The call's own requests come first. A private window may have no service workers.
if ("serviceWorker" in navigator) navigator.serviceWorker.register("offline-worker.js").catch(console.warn);
