// A PulseAudio server that gives one browser a real speaker and microphone. The microphone hears the sink "room".

import { execFile, spawn } from "node:child_process";
import { existsSync, mkdirSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import type { Network } from "./network.js";
import { waitUntil } from "./process.js";
import { computeLevels, recordDelivery, RECORDING_RATE, type Recording } from "./recording.js";

export type SinkName = "speaker" | "room";

export interface Tone {
  /** The share of the time in which there was sound. */
  soundRatio: number;
  /** The median over that time, in Hz. */
  frequency: number;
}

const STREAM_FLAGS: string[] = ["--raw", "--format=s16le", "--channels=1", `--rate=${RECORDING_RATE}`];
/** Each 100 ms of a tone has its own frequency. */
const TONE_BLOCK_SIZE: number = RECORDING_RATE / 10;
const MIN_SOUND_LEVEL = 0.01;

function computeFrequency(samples: Int16Array): number {
  const crossings: number[] = [];
  for (const [index, sample] of samples.entries()) {
    const previous = samples[index - 1] ?? 0;
    if (previous < 0 && sample >= 0) crossings.push(index - sample / (sample - previous));
  }
  return (RECORDING_RATE * (crossings.length - 1)) / ((crossings.at(-1) ?? 0) - (crossings[0] ?? 0));
}

export class SoundCard {
  /** The value of PULSE_SERVER. */
  readonly address: string;
  private readonly moduleIds: string[] = [];

  private constructor(private readonly directory: string) {
    this.address = `unix:${join(directory, "socket")}`;
  }

  static async start(network: Network, directory: string): Promise<SoundCard> {
    mkdirSync(directory, { mode: 0o700 });
    const socketPath = join(directory, "socket");
    network.startProcess("servers", [
      ...["env", `HOME=${directory}`, `XDG_RUNTIME_DIR=${directory}`, "pulseaudio", "-n", "--exit-idle-time=-1"],
      ...["--disable-shm", `--load=module-native-protocol-unix auth-anonymous=1 socket=${socketPath}`],
    ]);
    await waitUntil("PulseAudio listens", (): boolean => existsSync(socketPath));
    const card = new SoundCard(directory);
    await card.plugHeadset();
    return card;
  }

  async plugHeadset(sampleRate: number = 48_000): Promise<void> {
    for (const name of ["speaker", "room"] as const) {
      await this.loadModule("module-null-sink", `sink_name=${name}`, `rate=${sampleRate}`, "channels=1", "norewinds=1");
      // An idle null sink renders 2 s at once, as no real device does. A reader keeps its blocks short.
      this.startReader(name).resume();
    }
    await this.loadModule("module-remap-source", "source_name=microphone", "master=room.monitor");
    await this.runControl("set-default-source", "microphone");
    await this.runControl("set-default-sink", "speaker");
    await sleep(2000);
  }

  /** Leaves the system without any sound device, and ends the room's sound. */
  async unplugHeadset(): Promise<void> {
    for (const moduleId of this.moduleIds.splice(0).reverse()) await this.runControl("unload-module", moduleId);
  }

  /** Mutes the microphone in the operating system. */
  async setMicrophoneMuted(isMuted: boolean): Promise<void> {
    await this.runControl("set-source-mute", "microphone", String(Number(isMuted)));
  }

  startTone(frequency: number): Promise<void> {
    return this.loadModule("module-sine", "sink=room", `frequency=${frequency}`);
  }

  playSamples(samples: Int16Array): void {
    const player = spawn("pacat", ["--device=room", ...STREAM_FLAGS], { env: this.getVariables() });
    // The player ends with the server.
    player.stdin.on("error", (): void => undefined).end(Buffer.from(samples.buffer));
  }

  /** The result stops the recording and returns it. */
  startRecording(sink: SinkName): () => Recording {
    const [blocks, originTimes]: [Buffer[], number[]] = [[], []];
    let size = 0;
    const reader = this.startReader(sink).on("data", (block: Buffer): void => {
      blocks.push(block);
      recordDelivery(originTimes, (size += block.length) / 2, Date.now());
    });
    return (): Recording => {
      reader.destroy();
      return { samples: new Int16Array(new Uint8Array(Buffer.concat(blocks)).buffer, 0, size >> 1), originTimes };
    };
  }

  /** Describes what the speaker plays during the next `durationMs`. */
  async measureTone(durationMs: number): Promise<Tone> {
    const stopRecording = this.startRecording("speaker");
    await sleep(durationMs);
    const { samples } = stopRecording();
    const levels = computeLevels(samples, TONE_BLOCK_SIZE);
    const frequencies = levels
      .flatMap((level: number, index: number): number[] =>
        level < MIN_SOUND_LEVEL
          ? []
          : [computeFrequency(samples.subarray(index * TONE_BLOCK_SIZE, (index + 1) * TONE_BLOCK_SIZE))],
      )
      .sort((first: number, second: number): number => first - second);
    return {
      soundRatio: frequencies.length / (levels.length || 1),
      frequency: frequencies[frequencies.length >> 1] ?? 0,
    };
  }

  private startReader(sink: SinkName): NodeJS.ReadableStream & { destroy(): void } {
    const flags = [`--device=${sink}.monitor`, "--latency-msec=10", ...STREAM_FLAGS];
    return spawn("parec", flags, { env: this.getVariables(), stdio: ["ignore", "pipe", "ignore"] }).stdout;
  }

  private async loadModule(...words: string[]): Promise<void> {
    this.moduleIds.push((await this.runControl("load-module", ...words)).trim());
  }

  private async runControl(...words: string[]): Promise<string> {
    return (await promisify(execFile)("pactl", words, { env: this.getVariables() })).stdout;
  }

  private getVariables(): NodeJS.ProcessEnv {
    return { ...process.env, HOME: this.directory, PULSE_SERVER: this.address };
  }
}
