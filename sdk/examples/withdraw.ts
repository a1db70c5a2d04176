// Pays one withdrawal at most once, however often this program is killed and run again.
//
//   node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...
//
// The one rule: the signed transfer is saved (in the file ORDER) before it is sent, and from then on only
// that transfer is sent, until a failure proof allows a new one.

import { existsSync, readFileSync } from "node:fs";

import { Chain, Client, type SignedTransfer, Wallet } from "../src/index.js";
import { save } from "./save.js";

const VALID_SLOTS = 30;

const [genesisFile, keyFile, to, amount, orderFile, ...urls] = process.argv.slice(2);
if (!genesisFile || !keyFile || !to || !amount || !orderFile || urls.length === 0) {
  console.error("usage: node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...");
  process.exit(2);
}

const chain = new Chain(JSON.parse(readFileSync(genesisFile, "utf8")));
const client = new Client(chain, urls, { onTrouble: (url, trouble) => console.error(`${url}: ${trouble}`) });

if (!existsSync(orderFile)) {
  const wallet = new Wallet(readFileSync(keyFile, "utf8"));
  const { nonce } = (await client.account(wallet.address, { minSlot: chain.slotNow() })).account;
  const last_valid_slot = chain.slotNow() + VALID_SLOTS;
  save(orderFile, await client.sign(wallet, { to, amount, nonce, last_valid_slot }));
}

const signed: SignedTransfer = JSON.parse(readFileSync(orderFile, "utf8"));
const settlement = await client.send(signed);
if (settlement.paid) {
  save(`${orderFile}.receipt`, settlement.receipt);
  console.log(`paid in slot ${settlement.receipt.finality.header.slot}`);
} else {
  save(`${orderFile}.failure`, settlement.proof);
  console.log(`failed for good (${settlement.proof.reason.kind}): it is safe to make a new order`);
  process.exitCode = 1;
}
