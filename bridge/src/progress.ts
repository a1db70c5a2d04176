// What a relayer keeps on disk: where it is, and every deposit that it has not seen minted for good.

import { appendFileSync, createReadStream, existsSync } from "node:fs";
import { createInterface } from "node:readline";

import { type Cursor, Invalid, type Transfer, readText, replaceFile } from "tessel-sdk";

import type { Bridge, Proof } from "./bridge.js";

export interface Progress {
  bridge: string;
  cursor: Cursor;
  /** Deposits up to the cursor that are not yet paid, oldest first. */
  waiting: Proof[];
  /** Those whose tags the EVM node does not know, while it may only be behind. Left out if there are none. */
  unregistered?: Proof[];
  /** Those whose mints a reorganization could still take back. */
  minted: Proof[];
  /** How many transfers `leave` has noted. */
  left: number;
}

const leftOf = (file: string): string => `${file}.left`;

/** Throws `Invalid` unless the file is this bridge's, and all that it has left is beside it. */
export async function loadProgress(file: string, bridge: Bridge): Promise<Progress> {
  const { address } = bridge;
  const saved = existsSync(file)
    ? savedIn(file)
    : { bridge: address, cursor: await bridge.firstCursor(), waiting: [] };
  if (saved.bridge !== address) throw new Invalid(`${file} belongs to the bridge ${saved.bridge}`);
  let left = 0;
  for await (const _ of leftIn(file)) left++;
  const progress = { minted: [], left, ...saved };
  if (left < progress.left)
    throw new Invalid(
      `${leftOf(file)} has ${left} of the ${progress.left} deposits that the relayer left unpaid. ` +
        "Copy it along with --file, and after that. Or name a new --file, and give an archive's URL",
    );
  return { ...progress, left };
}

/** An earlier release's file does not say how much it has left, so only the other file's presence can. */
export function checkNothingIsLost(file: string): void {
  if (!existsSync(file) || existsSync(leftOf(file)) || savedIn(file).left !== undefined) return;
  throw new Invalid(
    `there is no ${leftOf(file)}. Copy it from beside the relayer's file, or make an empty one if there is none there`,
  );
}

export function saveProgress(file: string, progress: Progress): void {
  replaceFile(file, JSON.stringify(progress));
}

/**
 * Notes deposits that the relayer will not carry, and refunds. Anyone can make many, so they go to a file of their own.
 * Call it before the progress is saved: a crash then tears or repeats a line, and loses none.
 */
export function leave(file: string, progress: Progress, deposits: Transfer[]): void {
  if (deposits.length === 0) return;
  // Its name must outlast a power cut, before any count relies on it.
  if (!existsSync(leftOf(file))) replaceFile(leftOf(file), "");
  appendFileSync(leftOf(file), deposits.map((deposit) => `\n${JSON.stringify(deposit)}`).join(""), {
    flush: true,
  });
  progress.left += deposits.length;
}

/** Every deposit up to the cursor that this relayer has not seen minted for good, and each refund. Some may be repeated. */
export async function* unpaidIn(
  file: string,
  { waiting, unregistered = [], minted }: Progress,
): AsyncGenerator<Transfer> {
  yield* leftIn(file);
  for (const { transfer } of [...waiting, ...unregistered, ...minted]) yield transfer;
}

async function* leftIn(file: string): AsyncGenerator<Transfer> {
  if (!existsSync(leftOf(file))) return;
  for await (const line of createInterface(createReadStream(leftOf(file)))) {
    const deposit = jsonIn(line) as Transfer | undefined;
    if (deposit) yield deposit;
  }
}

function savedIn(file: string): Omit<Progress, "minted" | "left"> & Partial<Progress> {
  const progress = jsonIn(readText(file)) as Progress | undefined;
  if (!progress?.bridge) throw new Invalid(`${file} is not a relayer's file`);
  return progress;
}

/** The parser's own error would quote the text, which may be a key that was named by mistake. */
function jsonIn(text: string): unknown {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}
