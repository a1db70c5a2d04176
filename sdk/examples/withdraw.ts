// Pays one withdrawal exactly once, however often this program is killed, run again, or run twice at once.
//
//   node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...
//
// ORDER is your name for it, and its receipt goes to ORDER.receipt. The queue is kept in KEY_FILE.queue. Exits 0
// if the order is paid, 1 if it is not known to be paid and stays in the queue, 2 if this run ordered nothing, as
// for a mistake in the arguments, and 3 if the order is paid but its receipt could not be saved.
// If KEY_FILE has a password, name a file that holds it in TESSEL_WALLET_PASSWORD_FILE.

import { accessSync, constants, realpathSync } from "node:fs";
import { dirname } from "node:path";

import {
  type Block,
  Cancelled,
  Client,
  Invalid,
  Withdrawals,
  loadChain,
  openWallet,
  readText,
} from "../src/index.js";
import { load, save } from "./save.js";

function quit(status: number, reason: string): never {
  console.error(reason);
  process.exit(status);
}

const [genesisFile, keyFile, to = "", amount = "", id, ...urls] = process.argv.slice(2);
if (!genesisFile || !keyFile || !id || urls.length === 0) {
  quit(2, "usage: node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...");
}

function onBlocked(block: Block): void {
  if ("orders" in block && !block.orders.includes(id!)) return;
  if (block.reason === "funds") quit(1, "not paid yet: fund the wallet, and run this again");
  const message = `the queue is blocked (${Object.values(block).join(" ")}): see docs/use/exchanges.md`;
  // These can end by themselves, with the order paid.
  if (["clock", "stalled", "untaken"].includes(block.reason)) console.error(message);
  else quit(1, message);
}

const receiptFile = `${id}.receipt`;
const isReceipt = (json: { kind?: unknown }) => json.kind === "receipt";

async function openQueue(genesisFile: string, keyFile: string): Promise<Withdrawals> {
  accessSync(dirname(receiptFile), constants.W_OK);
  load(receiptFile, isReceipt);
  const client = new Client(loadChain(genesisFile), urls);
  const passwordFile = process.env.TESSEL_WALLET_PASSWORD_FILE;
  const wallet = await openWallet(readText(keyFile), passwordFile && readText(passwordFile));
  return Withdrawals.open(client, wallet, `${realpathSync(keyFile)}.queue`, { maxFee: 100n, onBlocked });
}

const queue = await openQueue(genesisFile, keyFile).catch((error) => quit(2, `${error}`));
const receipt = await queue
  .pay({ id, to, amount })
  .catch((error) => quit(error instanceof Invalid || error instanceof Cancelled ? 2 : 1, `${error}`));
console.log(`paid at height ${receipt.finality.header.height}`);
try {
  save(receiptFile, receipt, isReceipt);
} catch (error) {
  quit(3, `the order is paid, and its receipt is not saved. Run this again to save it. ${error}`);
}
