// What a relayer keeps on disk: where it is, and every deposit that it has seen and not paid.

import { appendFileSync, existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";

import { type Cursor, type Transfer, readText } from "tessel-sdk";

import type { Bridge, Proof } from "./bridge.js";

export interface Progress {
  bridge: string;
  cursor: Cursor;
  /** Deposits up to the cursor that are not yet paid, oldest first. */
  waiting: Proof[];
  /** Those whose tags the EVM node does not know, while it may only be behind. Left out if there are none. */
  unregistered?: Proof[];
}

export async function loadProgress(file: string, bridge: Bridge): Promise<Progress> {
  const { address } = bridge;
  if (!existsSync(file)) return { bridge: address, cursor: await bridge.firstCursor(), waiting: [] };
  const progress = jsonIn(readText(file)) as Progress | undefined;
  if (!progress?.bridge) throw new Error(`${file} is not a relayer's file`);
  if (progress.bridge !== address) throw new Error(`${file} belongs to the bridge ${progress.bridge}`);
  return progress;
}

export function saveProgress(file: string, progress: Progress): void {
  writeFileSync(`${file}.new`, JSON.stringify(progress), { flush: true });
  renameSync(`${file}.new`, file);
}

/**
 * Notes deposits that the relayer will not carry. Anyone can make many, so they are appended to a file of their own.
 * Call it before the progress is saved: a crash then tears or repeats a line, and loses none.
 */
export function leave(file: string, deposits: Transfer[]): void {
  const lines = deposits.map((deposit) => `\n${JSON.stringify(deposit)}`).join("");
  if (lines) appendFileSync(`${file}.left`, lines, { flush: true });
}

/** Every deposit up to the cursor that this relayer has not seen paid. Some may be repeated. */
export function unpaidIn(file: string, { waiting, unregistered = [] }: Progress): Transfer[] {
  const lines = existsSync(`${file}.left`) ? readFileSync(`${file}.left`, "utf8").split("\n") : [];
  const left = lines.flatMap((line) => (jsonIn(line) as Transfer | undefined) ?? []);
  return left.concat([...waiting, ...unregistered].map(({ transfer }) => transfer));
}

/** The parser's own error would quote the text, which may be a key that was named by mistake. */
function jsonIn(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}
