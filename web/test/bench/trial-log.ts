import type { Role } from "../../src/index.js";

/** What one page observes. Times are in milliseconds since 1970; all pages share the machine's clock. */
export interface PageLog {
  connectTime: number;
  pictures: Picture[];
  /** The luma PSNR in dB of one presented picture a second. */
  qualities: Sample[];
  soundTimes: number[];
  /** The delay of each marker tone. */
  toneDelays: Sample[];
  statuses: StatusChange[];
  /** Running totals. */
  videoBytes: Sample[];
  fileBytes: Sample[];
}

export function createPageLog(): PageLog {
  return {
    connectTime: 0,
    pictures: [],
    qualities: [],
    soundTimes: [],
    toneDelays: [],
    statuses: [],
    videoBytes: [],
    fileBytes: [],
  };
}

export interface Sample {
  time: number;
  value: number;
}

export interface Picture {
  time: number;
  captureTime: number;
  height: number;
}

export interface ScoredWord {
  text: string;
  /** When it was said. */
  time: number;
  /** From mouth to ear, or null if the listener did not understand it. */
  delayMs: number | null;
}

export interface StatusChange {
  time: number;
  isHealthy: boolean;
  text: string;
}

export interface TrialLog {
  caseName: string;
  systemName: string;
  /** The measured interval. */
  startTime: number;
  endTime: number;
  /** When a working route existed again, if the case has a fault. */
  routeTime?: number;
  field: PageLog;
  expert: PageLog;
  /** The words that each user said, if the case has speech. */
  words?: Record<Role, ScoredWord[]>;
  /** In milliseconds, if the case mutes the microphone. */
  unmuteDelays?: number[];
  usage: Usage;
  consoleLines: string[];
}

/** Counters, or their growth in the measured interval. */
export interface Usage {
  fieldCpuSeconds: number;
  expertCpuSeconds: number;
  firstLinkBytes: number;
  secondLinkBytes: number;
  machineIdleMs: number;
  machineTotalMs: number;
}
