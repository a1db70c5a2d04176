// An exchange's process, for kills.test.ts to kill. It prints the id of each order's transfer once that is paid.
//
//   node payer.js GENESIS DEV_WALLET JOURNAL ORDERS_FILE URL...

import { readFileSync } from "node:fs";

import { Client, type Order, Wallet, Withdrawals, loadChain, transferId } from "../src/index.js";

const [genesis = "", wallet, journal = "", orders = "", ...urls] = process.argv.slice(2);
const client = new Client(loadChain(genesis), urls);
const queue = await Withdrawals.open(client, Wallet.dev(Number(wallet)), journal, {
  maxFee: 64n,
  validSlots: 3,
  journalBytes: Number(process.env.TESSEL_JOURNAL_BYTES ?? Infinity),
  // Its nodes lie and freeze, so a reason may be given that ends by itself.
  onBlocked: () => {},
});
console.log("ready");
const pay = async (order: Order) => console.log(order.id, transferId((await queue.pay(order)).transfer));
await Promise.all(JSON.parse(readFileSync(orders, "utf8")).map(pay));
