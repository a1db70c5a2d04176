// Slots and beats: when they are, and how much a block may hold.

import type { Genesis } from "./formats.js";

const MAX_BLOCK_BYTES = 2_000_000;
/** Version 3 allowed no other number. */
export const V3_SLOT_BYTES = 2_000_000;
/** What each block sets aside for its header. */
const HEADER_BYTES = 2_000;
export const MAX_BODY_BYTES = MAX_BLOCK_BYTES - HEADER_BYTES;
const LAST_BEAT = 2 ** 32 - 1;

type Calendar = Pick<Genesis, "blocks_per_slot" | "slot_bytes">;

export function slotOf({ blocks_per_slot }: Calendar, beat: number): number {
  return Math.floor(beat / blocks_per_slot);
}

/** The last slot that can hold no descendant of a block with this beat. */
export function slotClosedBy(calendar: Calendar, beat: number): number {
  return Math.max(slotOf(calendar, Math.min(beat + 1, LAST_BEAT)) - 1, 0);
}

/** The most bytes in a body: the shares of its own beat, and of those of its slot since its parent's. */
export function room({ blocks_per_slot, slot_bytes }: Calendar, parentBeat: number, beat: number): number {
  const eve = Math.max(beat - (beat % blocks_per_slot) - 1, 0);
  const beats = beat - Math.max(parentBeat, eve);
  const share = Math.floor((slot_bytes ?? V3_SLOT_BYTES) / blocks_per_slot);
  return Math.max(Math.min(beats * share, MAX_BLOCK_BYTES) - HEADER_BYTES, 0);
}
