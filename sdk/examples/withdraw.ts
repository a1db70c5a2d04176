// Pays one withdrawal exactly once, however often this program is killed, run again, or run twice at once.
//
//   node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...
//
// Exits 0 if the order is paid, 1 if that is not proved yet and it should be run again, and 2 for a mistake
// in the arguments. Two rules make it safe:
//
// 1. An order is paid at most once. Its transfer is saved in the file ORDER before it is sent, and only a
//    failure proof allows another, in ORDER.retry-1 and so on. None of these files is ever replaced.
// 2. A transfer pays at most one order. Two orders with the same payee, amount and nonce would be one
//    transfer with one receipt, so each is first claimed by its id, in the folder KEY_FILE.signed.
//
// Orders that run at once compete for each nonce, so one is paid in each block. To pay many, keep a counter
// of nonces in a database, as docs/exchanges.md describes.

import { mkdirSync, readFileSync, readdirSync, realpathSync } from "node:fs";
import { dirname, join } from "node:path";

import { Chain, Client, type Settlement, type SignedTransfer, Wallet } from "../src/index.js";
import { isAddress, parseJson, transferId } from "../src/index.js";
import { create, load, save, sync } from "./save.js";

const VALID_SLOTS = 30;
/** How long to wait for a proof once the transfer has expired, before each node gets a last turn. */
const PROOF_SLOTS = 10;

function quit(status: number, reason: string): never {
  console.error(reason);
  process.exit(status);
}

const [genesisFile, keyFile, to = "", amount = "", orderFile, ...urls] = process.argv.slice(2);
if (!genesisFile || !keyFile || !orderFile || urls.length === 0) {
  quit(2, "usage: node dist/examples/withdraw.js GENESIS KEY_FILE TO AMOUNT ORDER URL...");
}
if (!isAddress(to)) quit(2, `${to} is not an address that can be paid`);
if (!/^(0|[1-9][0-9]*)$/.test(amount)) quit(2, `${amount} is not a whole number`);

const chain = new Chain(parseJson(readFileSync(genesisFile, "utf8")));
const client = new Client(chain, urls, { onTrouble: (url, trouble) => console.error(`${url}: ${trouble}`) });
const wallet = new Wallet(readFileSync(keyFile, "utf8"));
const claims = `${realpathSync(keyFile)}.signed`;
mkdirSync(claims, { recursive: true });
sync(dirname(claims));

/** Rule 2. If somebody has claimed this very transfer, a later last valid slot makes it another. */
function claim(signed: SignedTransfer): SignedTransfer {
  const { transfer } = signed;
  if (create(join(claims, `${transfer.nonce}-${transferId(transfer)}`), transfer)) return signed;
  return claim(wallet.sign({ ...transfer, last_valid_slot: transfer.last_valid_slot + 1 }));
}

/** The ids that were claimed with a nonce. A node may need them to prove that one replaced another. */
function claimedWith(nonce: string): string[] {
  const names = readdirSync(claims).filter((name) => name.startsWith(`${nonce}-`) && !name.endsWith(".new"));
  return names.map((name) => name.slice(nonce.length + 1));
}

/** Rule 1. Signs a transfer for `file` if the wallet can pay it. Another run of this order may get there first. */
async function signInto(file: string): Promise<void> {
  const { nonce, balance } = (await client.account(wallet.address, { minBeat: chain.beatNow() })).account;
  const last_valid_slot = chain.slotNow() + VALID_SLOTS;
  const signed = await client.sign(wallet, { to, amount, nonce, last_valid_slot });
  if (BigInt(amount) + BigInt(signed.transfer.fee) <= BigInt(balance)) create(file, claim(signed));
}

/** A node finds an old rival only by its id. So if a stranger to `claims` used the nonce, no proof ever comes. */
async function settle(signed: SignedTransfer): Promise<Settlement> {
  const { nonce, last_valid_slot } = signed.transfer;
  const slots = Math.max(last_valid_slot - chain.slotNow(), 0) + PROOF_SLOTS;
  const lastRound = AbortSignal.timeout(slots * chain.genesis.slot_ms);
  try {
    return await client.send(signed, { lastRound, rivals: claimedWith(nonce) });
  } catch (error) {
    if (error !== lastRound.reason) throw error;
    const rival = `If another program used nonce ${nonce}, first create ${join(claims, `${nonce}-ID`)} with its transfer's id`;
    quit(1, `no proof yet, so the order may have been paid: run it again, with the same file. ${rival}`);
  }
}

for (let attempt = 0; ; attempt++) {
  const file = attempt === 0 ? orderFile : `${orderFile}.retry-${attempt}`;
  if (!load(file)) await signInto(file);
  const signed = load<SignedTransfer>(file) ?? quit(1, "not sent: fund the wallet, and run this order again");
  const { transfer } = signed;
  const terms = transfer.chain === chain.id && transfer.from === wallet.address;
  if (!terms || transfer.to !== to || transfer.amount !== amount) {
    quit(2, `${file} is another order, of ${transfer.amount} to ${transfer.to}: give each its own file`);
  }
  const settlement = await settle(signed);
  if (settlement.paid) {
    save(`${orderFile}.receipt`, settlement.receipt);
    console.log(`paid at height ${settlement.receipt.finality.header.height}`);
    break;
  }
  save(`${file}.failure`, settlement.proof);
  console.error(`${file} failed for good (${settlement.proof.reason.kind}), so the order is signed anew`);
}
