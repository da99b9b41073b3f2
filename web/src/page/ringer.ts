import type { AudioCallState } from "@vanterra/mist";
import { ringVibration } from "../notifications.ts";

/** Each beep has a start in seconds, a duration and a frequency. */
const tones: Partial<Record<AudioCallState, { periodSeconds: number; gain: number; beeps: [number, number, number][] }>> = {
  incoming: {
    periodSeconds: 3,
    gain: 0.5,
    beeps: [
      [0, 0.25, 880],
      [0.3, 0.25, 1100],
      [0.6, 0.25, 880],
      [0.9, 0.5, 1100],
    ],
  },
  ringback: { periodSeconds: 3, gain: 0.1, beeps: [[0, 1, 425]] },
  queued: {
    periodSeconds: 10,
    gain: 0.05,
    beeps: [
      [0, 0.2, 425],
      [0.3, 0.2, 530],
    ],
  },
};

/** Plays the ringtone, the ringback, and the tone that tells a queued caller that the call still waits. */
export class Ringer {
  #state: AudioCallState | undefined;
  #context: AudioContext | undefined;
  #vibrationTimer: number | undefined;

  /** A browser plays sound only after the user has touched the page. Until then, only a notification is heard. */
  get isAudible(): boolean {
    return navigator.userActivation?.hasBeenActive ?? false;
  }

  setState(state: AudioCallState | undefined): void {
    if (state === this.#state || !this.isAudible) return;
    this.#state = state;
    clearInterval(this.#vibrationTimer);
    void this.#context?.close();
    this.#context = undefined;
    const tone = state && tones[state];
    if (!tone) return;

    const context = new AudioContext();
    const buffer = context.createBuffer(1, tone.periodSeconds * context.sampleRate, context.sampleRate);
    for (const [start, duration, frequency] of tone.beeps) {
      const samples = Float32Array.from({ length: duration * context.sampleRate }, (_, index) => {
        const time = index / context.sampleRate;
        const envelope = Math.min(1, 100 * time, 100 * (duration - time)); // An abrupt edge would click.
        return tone.gain * envelope * Math.sin(2 * Math.PI * frequency * time);
      });
      buffer.copyToChannel(samples, 0, start * context.sampleRate);
    }
    const source = new AudioBufferSourceNode(context, { buffer, loop: true });
    source.connect(context.destination);
    source.start();
    this.#context = context;
    if (state === "incoming") this.#vibrationTimer = setInterval(() => navigator.vibrate?.(ringVibration), tone.periodSeconds * 1000);
  }
}
