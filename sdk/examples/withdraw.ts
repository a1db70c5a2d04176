// Pays one withdrawal exactly once, however often this program is killed, run again, or run twice at once.
//
//   node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...
//
// ORDER is your name for it, and its receipt goes to ORDER.receipt. The queue is kept in KEY_FILE.queue. Exits 0
// if the order is paid, 1 if it is not paid yet and stays in the queue, and 2 for a mistake in the arguments.

import { readFileSync, realpathSync } from "node:fs";

import { type Block, Client, Invalid, Wallet, Withdrawals, loadChain } from "../src/index.js";
import { save } from "./save.js";

function quit(status: number, reason: string): never {
  console.error(reason);
  process.exit(status);
}

const [genesisFile, keyFile, to = "", amount = "", id, ...urls] = process.argv.slice(2);
if (!genesisFile || !keyFile || !id || urls.length === 0) {
  quit(2, "usage: node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...");
}

function onBlocked(block: Block): void {
  if (block.reason === "nonce")
    quit(1, `nonce ${block.nonce} was used outside the queue: see docs/exchanges.md`);
  if (block.orders.includes(id!)) quit(1, "not paid yet: fund the wallet, and run this again");
}

const client = new Client(loadChain(genesisFile), urls, {
  onTrouble: (url, trouble) => console.error(`${url}: ${trouble}`),
});
const wallet = new Wallet(readFileSync(keyFile, "utf8"));
const queue = await Withdrawals.open(client, wallet, `${realpathSync(keyFile)}.queue`, {
  maxFee: 100n,
  onBlocked,
});
const receipt = await queue
  .pay({ id, to, amount })
  .catch((error) => quit(error instanceof Invalid ? 2 : 1, `${error}`));
save(`${id}.receipt`, receipt);
console.log(`paid at height ${receipt.finality.header.height}`);
