// An exchange's payer, for restore.test.ts to kill. It makes the calls that its parent sends, and reports how they end.
//
//   node exchange.js GENESIS DEV_WALLET JOURNAL VALID_SLOTS URL...

import { Client, type Order, Wallet, Withdrawals, loadChain, transferId } from "../src/index.js";

export type Call =
  { recover: true } | { pay: Order } | { cancel: string } | { skip: string; paid: Order | null };
export type Report =
  | { isReady: true }
  | { unopened: string }
  | { usedNonce: string }
  | { number: number; result?: string | boolean | undefined; error?: string };

const [genesis = "", wallet, journal = "", validSlots, ...urls] = process.argv.slice(2);
const report = (message: Report) => void process.send!(message);
process.on("disconnect", () => process.exit());
const queue = await Withdrawals.open(
  new Client(loadChain(genesis), urls),
  Wallet.dev(Number(wallet)),
  journal,
  {
    maxFee: 64n,
    validSlots: Number(validSlots),
    onBlocked: (block) => block.reason === "nonce" && report({ usedNonce: String(block.nonce) }),
  },
).catch((error) => (report({ unopened: `${error}` }), new Promise<never>(() => {})));

async function make(call: Call): Promise<string | boolean | undefined> {
  if ("pay" in call) return transferId((await queue.pay(call.pay)).transfer);
  if ("cancel" in call) return queue.cancel(call.cancel);
  await ("skip" in call ? queue.skip(call.skip, call) : queue.recover());
  return undefined;
}

process.on("message", ({ number, call }: { number: number; call: Call }) =>
  make(call).then(
    (result) => report({ number, result }),
    (error) => report({ number, error: `${error}` }),
  ),
);
report({ isReady: true });
