// An exchange's payer, on the SDK's withdrawal queue. It takes commands as lines of JSON, and answers in the same way.
// Usage: node payer.mjs SDK GENESIS WALLET JOURNAL URL...

import { createInterface } from "node:readline";

const [sdk, genesis, wallet, journal, ...urls] = process.argv.slice(2);
const { Client, Wallet, Withdrawals, loadChain } = await import(`${sdk}/dist/src/index.js`);

const say = (fields) => console.log(JSON.stringify(fields, (_, it) => (typeof it === "bigint" ? `${it}` : it)));
const queue = await Withdrawals.open(new Client(loadChain(genesis), urls), Wallet.dev(Number(wallet)), journal, {
  maxFee: 64n,
  onBlocked: (block) => say({ word: "blocked", ...block }),
});

const commands = {
  pay: ({ order, to, amount }) => queue.pay({ id: `${order}`, to, amount, tag: `${order}` }).then(() => "paid"),
  cancel: async ({ order }) => ((await queue.cancel(`${order}`)) ? "cancelled" : "too_late"),
  skip: ({ transfer, options }) => queue.skip(transfer, options).then(() => "skipped"),
};

for await (const line of createInterface({ input: process.stdin })) {
  const { command, order, ...rest } = JSON.parse(line);
  commands[command]({ order, ...rest }).then(
    (word) => say({ word, order }),
    (error) => say({ word: `${command}_failed`, order, error: `${error}` }),
  );
}
process.exit();
