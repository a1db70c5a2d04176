// A block from the feed holds all its transfers, so a relayer makes their receipts itself, however old they are.

import { concat, sha256 } from "ethers";
import { type Transfer, transferId } from "tessel-sdk";

export class Tree {
  /** From the leaves up to the root. */
  readonly #levels: string[][];

  constructor(transfers: Transfer[]) {
    let level = transfers.map((transfer) => sha256(`0x00${transferId(transfer)}`));
    this.#levels = [level];
    while (level.length > 1) {
      level = level.flatMap((left, i, nodes) => {
        const right = nodes[i + 1];
        return i % 2 === 1 ? [] : [right ? sha256(concat(["0x01", left, right])) : left];
      });
      this.#levels.push(level);
    }
  }

  get root(): string {
    return this.#levels.at(-1)?.[0]?.slice(2) ?? "00".repeat(32);
  }

  path(index: number): string[] {
    return this.#levels.flatMap((level, height) => level[(index >> height) ^ 1]?.slice(2) ?? []);
  }
}
