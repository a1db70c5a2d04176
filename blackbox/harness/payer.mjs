// An exchange's payer, on the SDK's withdrawal queue. It takes commands as lines of JSON, and answers in the same way.
// Usage: node payer.mjs SDK GENESIS WALLET JOURNAL URL...
// JOURNAL_BYTES in the environment makes it prune its journal sooner.

import { createInterface } from "node:readline";

const [sdk, genesis, wallet, journal, ...urls] = process.argv.slice(2);
const { Cancelled, Client, Wallet, Withdrawals, loadChain } = await import(`${sdk}/dist/src/index.js`);

const say = (fields) => console.log(JSON.stringify(fields, (_, it) => (typeof it === "bigint" ? `${it}` : it)));
const chain = loadChain(genesis);
const queue = await Withdrawals.open(new Client(chain, urls), Wallet.dev(Number(wallet)), journal, {
  maxFee: 64n,
  journalBytes: Number(process.env.JOURNAL_BYTES) || undefined,
  onBlocked: (block) => say({ word: "blocked", ...block }),
});

const whole = ({ order, to, amount }) => ({ id: `${order}`, to, amount, tag: `${order}` });
let skipping = Promise.resolve();

const commands = {
  // A process may have been killed while it cancelled the order.
  pay: (order) =>
    queue.pay(whole(order)).then(
      () => "paid",
      (error) => (error instanceof Cancelled ? "cancelled" : Promise.reject(error)),
    ),
  cancel: async ({ order }) => ((await queue.cancel(`${order}`)) ? "cancelled" : "too_late"),
  skip: ({ transfer, ...order }) =>
    (skipping = skipping.catch(() => {}).then(() => queue.skip(transfer, { paid: whole(order) }))).then(() => "skipped"),
  reconcile: ({ closed }) =>
    queue.reconcile(chain.firstCursor, (id) => closed[id] && whole(closed[id])).then(() => "reconciled"),
  // The SDK of 1f00fe2 has no such step.
  recover: async () => (await queue.recover?.(), "recovered"),
};

for await (const line of createInterface({ input: process.stdin })) {
  const { command, order, ...rest } = JSON.parse(line);
  commands[command]({ order, ...rest }).then(
    (word) => say({ word, order }),
    (error) => say({ word: `${command}_failed`, order, error: `${error}` }),
  );
}
process.exit();
