// Computes a trial's metrics. docs/browser-benchmark.md defines them.

import type { PageLog, Picture, Sample, ScoredWord, StatusChange, TrialLog } from "./trial-log.js";

const STALE_AGE_MS = 2000;
const LATE_MS = 1000;
const FULL_HEIGHT = 720;
const THUMBNAIL_HEIGHT = 90;
/** A file's rate is measured from this long after its start. */
const FILE_RAMP_MS = 15_000;
const STATUS_STEP_MS = 20;

export function getQuantile(values: number[], share: number): number {
  return (
    values.toSorted((first: number, second: number): number => first - second)[
      Math.round(share * (values.length - 1))
    ] ?? NaN
  );
}

function getAge({ time, captureTime }: Picture): number {
  return time - captureTime;
}

function getTime({ time }: { time: number }): number {
  return time;
}

function getValue({ value }: Sample): number {
  return value;
}

function selectInterval<Item extends { time: number }>(items: Item[], startTime: number, endTime: number): Item[] {
  return items.filter(({ time }: Item): boolean => time >= startTime && time <= endTime);
}

function findCurrent<Item extends Picture | StatusChange>(items: Item[], now: number): Item | undefined {
  return items.findLast(({ time }: Item): boolean => time <= now);
}

/** Returns when the first of ten fresh pictures within 3 s was shown, all captured after `routeTime`, or Infinity. */
export function findRecoveryTime(pictures: Picture[], routeTime: number): number {
  const times = pictures
    .filter((picture: Picture): boolean => picture.captureTime > routeTime && getAge(picture) < STALE_AGE_MS)
    .map(getTime);
  return times.find((time: number, index: number): boolean => (times[index + 9] ?? Infinity) < time + 3000) ?? Infinity;
}

function findFullPictureTime(pictures: Picture[], sinceTime: number): number {
  return (
    pictures.find(({ captureTime, height }: Picture): boolean => captureTime > sinceTime && height >= FULL_HEIGHT)
      ?.time ?? Infinity
  );
}

/** Returns the total length of the gaps between `times` that are longer than `minGapMs`. */
function sumGaps(times: number[], { startTime, endTime }: TrialLog, minGapMs: number): number {
  let [totalMs, previousTime] = [0, startTime];
  for (const time of [...times, endTime]) {
    if (time < startTime || time > endTime) continue;
    if (time - previousTime > minGapMs) totalMs += time - previousTime;
    previousTime = time;
  }
  return totalMs;
}

function computeKilobitRate(totals: Sample[]): number {
  const [first, last] = [totals[0], totals.at(-1)];
  return first && last ? (8 * (last.value - first.value)) / (last.time - first.time) : NaN;
}

/** Compares the expert's status with the picture on its screen. */
function measureStatusErrors({ startTime, endTime, expert }: TrialLog): {
  staleHealthyMs: number;
  fineUnhealthyMs: number;
} {
  let [staleHealthyMs, fineUnhealthyMs, flawTime] = [0, 0, startTime];
  for (let now = startTime; now < endTime; now += STATUS_STEP_MS) {
    const { time = 0, captureTime = 0 } = findCurrent(expert.pictures, now) ?? {};
    const isHealthy = findCurrent(expert.statuses, now)?.isHealthy;
    if (now - time > 500 || now - captureTime > 1000) flawTime = now;
    if (isHealthy && now - captureTime > STALE_AGE_MS) staleHealthyMs += STATUS_STEP_MS;
    if (!isHealthy && now - flawTime > 2000) fineUnhealthyMs += STATUS_STEP_MS;
  }
  return { staleHealthyMs, fineUnhealthyMs };
}

/** Returns by how much each tone was later than the picture shown with it. */
function listSoundOffsets(toneDelays: Sample[], { pictures }: PageLog): number[] {
  return toneDelays.flatMap(({ time, value }: Sample): number[] => {
    const picture = findCurrent(pictures, time);
    return picture ? [value - getAge(picture)] : [];
  });
}

/** Returns the time in which the picture on the screen was captured more than LATE_MS earlier. */
function measureLateTime({ startTime, endTime, expert }: TrialLog): number {
  let totalMs = 0;
  for (let now = startTime; now < endTime; now += STATUS_STEP_MS) {
    if (now - (findCurrent(expert.pictures, now)?.captureTime ?? 0) > LATE_MS) totalMs += STATUS_STEP_MS;
  }
  return totalMs;
}

/** Returns the time in which the picture on the screen had a thumbnail's size, up to LATE_MS for each. */
function measureThumbnailTime(pictures: Picture[]): number {
  return pictures.reduce((totalMs: number, { time, height }: Picture, index: number): number => {
    const shownMs = Math.min((pictures[index + 1]?.time ?? time) - time, LATE_MS);
    return totalMs + (height <= THUMBNAIL_HEIGHT ? shownMs : 0);
  }, 0);
}

function computeSpeechMetrics(direction: string, words: ScoredWord[]): Record<string, number> {
  const delays = words.flatMap(({ delayMs }: ScoredWord): number[] => (delayMs === null ? [] : [delayMs]));
  // The recognizer's word boundaries are inexact, so each delay is the median of five words.
  const smoothed = delays
    .slice(4)
    .map((_: number, index: number): number => getQuantile(delays.slice(index, index + 5), 0.5));
  return {
    [`Words ${direction}, %`]: (100 * delays.length) / words.length,
    [`Within 1 s ${direction}, %`]:
      (100 * delays.filter((delayMs: number): boolean => delayMs < LATE_MS).length) / words.length,
    [`Delay ${direction} p50, ms`]: getQuantile(smoothed, 0.5),
    [`Delay ${direction} p95, ms`]: getQuantile(smoothed, 0.95),
  };
}

/** The keys are the column titles. */
export function computeMetrics(trial: TrialLog): Record<string, number> {
  const { startTime, endTime, routeTime = startTime, field, expert, usage } = trial;
  const durationMs = endTime - startTime;
  const pictures = selectInterval(expert.pictures, startTime, endTime);
  const afterOutage = { ...trial, startTime: routeTime };
  const toneDelays = selectInterval(expert.toneDelays, routeTime, endTime);
  const { staleHealthyMs, fineUnhealthyMs } = measureStatusErrors(trial);
  return {
    "First picture, s": ((expert.pictures[0]?.time ?? Infinity) - field.connectTime) / 1000,
    "First 720p, s": (findFullPictureTime(selectInterval(expert.pictures, 0, startTime), 0) - field.connectTime) / 1000,
    "Recovery, s": (findRecoveryTime(pictures, routeTime) - routeTime) / 1000,
    "720p again, s": (findFullPictureTime(pictures, routeTime) - routeTime) / 1000,
    "Frozen, s": sumGaps(pictures.map(getTime), afterOutage, 500) / 1000,
    "Silent, s": sumGaps(expert.soundTimes, afterOutage, 500) / 1000,
    "Gaps over 1 s, %": (100 * sumGaps(pictures.map(getTime), trial, 1000)) / durationMs,
    "Gaps over 1 s, s": sumGaps(pictures.map(getTime), trial, 1000) / 1000,
    "Over 1 s old, s": measureLateTime(trial) / 1000,
    "On thumbnails, s": measureThumbnailTime(pictures) / 1000,
    ...computeSpeechMetrics("up", selectInterval(trial.words?.field ?? [], startTime, endTime)),
    ...computeSpeechMetrics("down", selectInterval(trial.words?.expert ?? [], startTime, endTime)),
    "Delay p50, ms": getQuantile(pictures.map(getAge), 0.5),
    "Delay p95, ms": getQuantile(pictures.map(getAge), 0.95),
    Height: getQuantile(
      pictures.map(({ height }: Picture): number => height),
      0.5,
    ),
    "Frames/s": (1000 * pictures.length) / durationMs,
    "PSNR, dB": getQuantile(selectInterval(expert.qualities, routeTime, endTime).map(getValue), 0.5),
    "Sound behind picture, ms": getQuantile(listSoundOffsets(toneDelays, expert), 0.5),
    "Sound after unmute, ms": getQuantile(trial.unmuteDelays ?? [], 0.5),
    "Video kbit/s": computeKilobitRate(selectInterval(expert.videoBytes, startTime, endTime)),
    "Uplink kbit/s": (8 * (usage.firstLinkBytes + usage.secondLinkBytes)) / durationMs,
    "Second link, %": (100 * usage.secondLinkBytes) / (usage.firstLinkBytes + usage.secondLinkBytes),
    "File Mbit/s": computeKilobitRate(selectInterval(expert.fileBytes, startTime + FILE_RAMP_MS, endTime)) / 1000,
    "Stale but healthy, s": staleHealthyMs / 1000,
    "Fine but not healthy, s": fineUnhealthyMs / 1000,
    "Field CPU, %": (100_000 * usage.fieldCpuSeconds) / durationMs,
    "Expert CPU, %": (100_000 * usage.expertCpuSeconds) / durationMs,
    "Machine busy, %": 100 - (100 * usage.machineIdleMs) / usage.machineTotalMs,
  };
}
