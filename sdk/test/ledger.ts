// A chain of one wallet for a queue to pay from, on which a slot passes whenever the queue looks. No node is asked.

import assert from "node:assert/strict";

import {
  type Chain,
  type Client,
  type Cursor,
  type Journal,
  type Receipt,
  type SignedTransfer,
  type Signer,
  type Transfer,
} from "../src/index.js";
import { Wallet, type WithdrawalOptions, Withdrawals, transferId } from "../src/index.js";
import { chain } from "./pinned.js";

export const wallet = Wallet.dev(500);

export class Ledger {
  readonly sent: Transfer[] = [];
  readonly fees = { least: "1", opening: "10" };
  /** The payees that have no account. */
  readonly newcomers = new Set<string>();
  /** What others pay, and so what gets into a block. */
  crowdFee = 0n;
  balance = 1_000_000n;
  slot = 100;
  /** How many blocks with no transfer follow each that has one, and how many blocks feeds have brought. */
  readonly blocks = { between: 0, read: 0 };
  /** Called before each offer is judged. */
  onOffer: (transfer: Transfer) => void = () => {};
  readonly #receipts: Receipt[] = [];

  /** The amounts of all that was paid, but for the queue's marks. */
  get amounts(): string[] {
    return this.sent.flatMap(({ amount }) => (amount === "0" ? [] : amount));
  }

  open(
    journal: Journal,
    options: Partial<WithdrawalOptions> = {},
    signer: Signer = wallet,
  ): Promise<Withdrawals> {
    const epochNow = () => ({
      number: Number(this.fees.least),
      parameters: { blocks_per_slot: 1, fees: this.fees },
    });
    const feeFor = (to: string) =>
      BigInt(this.fees.least) + BigInt(this.newcomers.has(to) ? this.fees.opening : 0);
    const client = {
      chain: {
        id: chain.id,
        genesis: { ...chain.genesis, name: "devnet" },
        epoch: epochNow(),
        beatMs: 1,
        beatNow: () => 0,
      },
      chainOf: () => ({ epoch: epochNow() }),
      chainNow: async () => ({ epoch: epochNow() }),
      whole: async (finality: unknown) => finality,
      account: async () => {
        assert.ok(++this.slot < 2000, "the queue goes round for ever");
        return {
          account: { balance: `${this.balance}`, nonce: `${this.sent.length}` },
          finality: this.#finality(),
        };
      },
      feeNow: async () => this.crowdFee || BigInt(this.fees.least),
      leastFees: async (payees: string[]) => new Map(payees.map((to) => [to, feeFor(to)])),
      receiptsAt: async () => this.#receipts,
      cursorBefore: async (_: string, nonce: bigint) => ({ height: Number(nonce) }),
      blocks: (cursor: Cursor) => this.#blocksAfter(cursor),
      sendAll: async (offers: SignedTransfer[], onReceipt: (receipt: Receipt) => void) => {
        for (const { transfer } of offers) {
          this.#offer(transfer);
          const receipt = this.#receipts[Number(transfer.nonce)];
          if (receipt && transferId(receipt.transfer) === transferId(transfer)) onReceipt(receipt);
        }
      },
    };
    return Withdrawals.open(client as unknown as Client, signer, journal, { maxFee: 100n, ...options });
  }

  *#blocksAfter({ height }: Cursor): Generator<object> {
    for (const { transfer, finality } of this.#receipts.slice(height)) {
      const cursor = { height: ++height };
      for (let at = 0; at <= this.blocks.between; at++, this.blocks.read++)
        yield { block: { transfers: at > 0 ? [] : [transfer], finality }, cursor };
    }
  }

  #offer(transfer: Transfer): void {
    this.onOffer(transfer);
    const cost = BigInt(transfer.amount) + BigInt(transfer.fee);
    const isDue = Number(transfer.nonce) === this.sent.length && transfer.last_valid_slot >= this.slot;
    if (!isDue || cost > this.balance || BigInt(transfer.fee) < BigInt(this.fees.least)) return;
    if (BigInt(transfer.fee) < this.crowdFee) return;
    this.balance -= cost;
    this.sent.push(transfer);
    this.#receipts.push({ transfer, finality: this.#finality() } as unknown as Receipt);
  }

  #finality(): object {
    return { header: { beat: this.slot, height: this.sent.length }, descendants: [] };
  }
}

/** A client whose nodes prove only that the wallet has made so many transfers, by this beat. */
export function provingOnly(chain: Chain, nonce: bigint, beat: number): Client {
  const finality = { header: { beat } };
  return {
    chain,
    chainOf: () => chain,
    whole: async (finality: unknown) => finality,
    account: async () => ({ account: { balance: "0", nonce: `${nonce}` }, finality }),
    sendAll: async () => {},
  } as unknown as Client;
}

export class MemoryJournal implements Journal {
  entries = new Map<number, string>();
  first = 0;

  readonly pruning = {
    first: async () => this.first,
    dropBefore: async (number: number, kept: number[]) => {
      this.first = Math.max(this.first, number);
      for (const each of this.entries.keys())
        if (each < number && !kept.includes(each)) this.entries.delete(each);
    },
  };

  async read(number: number): Promise<string | undefined> {
    return this.entries.get(number);
  }

  async create(number: number, text: string): Promise<boolean> {
    return !this.entries.has(number) && !!this.entries.set(number, text);
  }

  /** Returns what puts the journal back as it is now. */
  backUp(): () => void {
    const [entries, first] = [new Map(this.entries), this.first];
    return () => void Object.assign(this, { entries: new Map(entries), first });
  }
}
