// Which of a block's transfers concern the vault.

import { concat, getBytes, sha256, toUtf8Bytes } from "ethers";
import { type FeedBlock, type Transfer, addressOf, isAddress } from "tessel-sdk";

import type { Bridge } from "./bridge.js";
import { keyOf } from "./calldata.js";

export const vaultOf = async (bridge: Bridge) => addressOf(getBytes(await bridge.read<string>("vault")));

/** Where the stake of a seat that this wallet owns is kept. */
function escrowOf(chain: string, owner: string): string {
  const domain = ["0x0d000000", toUtf8Bytes("tessel/escrow")];
  return addressOf(getBytes(sha256(concat([...domain, `0x${chain}`, keyOf(owner)]))));
}

/** A vault that owns a seat also gets wages, and its stake back. Those are nobody's deposits, and cannot be returned. */
export const isFromAWallet = ({ chain, from, to }: Transfer): boolean =>
  isAddress(from) && from !== escrowOf(chain, to);

export const isDeposit = (transfer: Transfer, vault: string): boolean =>
  transfer.to === vault && transfer.from !== vault && isFromAWallet(transfer);

/** The vault's deposits, and its payments, which may be refunds. One to an account that requires tags has a tag. */
export const dealingsIn = ({ transfers }: Pick<FeedBlock, "transfers">, vault: string): Transfer[] =>
  transfers.filter((each) => isDeposit(each, vault) || (each.from === vault && each.to !== vault));
