// Prints an account's transfers of the last hour, and then each new one, with the balance after it.
//
//   node dist/examples/statement.js GENESIS ADDRESS URL...

import { Client, type Posting, loadChain } from "../src/index.js";

const [genesisFile, address, ...urls] = process.argv.slice(2);
if (!genesisFile || !address || urls.length === 0) {
  console.error("usage: node dist/examples/statement.js GENESIS ADDRESS URL...");
  process.exit(2);
}

function print({ time, receipt: { transfer }, account }: Posting): void {
  console.log(time.toISOString(), transfer.from, transfer.to, transfer.amount, account.balance);
}

const client = new Client(loadChain(genesisFile), urls);
const { postings, closing } = await client.history(address, { since: new Date(Date.now() - 3_600_000) });
postings.forEach(print);
for await (const news of client.watch([address], { after: closing.height })) news.postings.forEach(print);
