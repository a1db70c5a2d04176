// Credits each deposit to an address exactly once, however often this program is killed.
//
//   node dist/examples/deposits.js GENESIS ADDRESS BOOKS URL...
//
// The one rule: a block's credits and its cursor are saved together or not at all. Here that is a file
// replaced atomically. With a database, it is one transaction. Run one copy at a time.

import { Client, type Cursor, loadChain, spelled } from "../src/index.js";
import { load, save } from "./save.js";

interface Books {
  address: string;
  cursor: Cursor;
  /** Customers are known by the tag that they put on their deposits. */
  balances: Record<string, string>;
}

const [genesisFile, typed, booksFile, ...urls] = process.argv.slice(2);
if (!genesisFile || !typed || !booksFile || urls.length === 0) {
  console.error("usage: node dist/examples/deposits.js GENESIS ADDRESS BOOKS URL...");
  process.exit(2);
}

const [chain, address] = [loadChain(genesisFile), spelled(typed)];
const client = new Client(chain, urls);
const isOurs = (json: Partial<Books>) => json.address === address && !!json.cursor && !!json.balances;
const books = load<Books>(booksFile, isOurs) ?? { address, cursor: chain.firstCursor, balances: {} };

for await (const { deposits, cursor } of client.deposits(address, books.cursor)) {
  for (const { tag, amount } of deposits) {
    const customer = String(tag ?? "untagged");
    books.balances[customer] = String(BigInt(books.balances[customer] ?? 0) + amount);
  }
  books.cursor = cursor;
  save(booksFile, books, isOurs);
  for (const { id, tag, amount } of deposits)
    console.log(`credited ${amount} to ${tag ?? "untagged"} for ${id}`);
}
