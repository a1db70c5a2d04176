// What watchers sign, as Watchers.sol checks it.

import { AbiCoder, getAddress, keccak256 } from "ethers";
import type { Header } from "tessel-sdk";

const coder = AbiCoder.defaultAbiCoder();

/** The watchers' addresses, ascending, and how many of them must sign. */
export interface Roster {
  watchers: string[];
  threshold: number;
}

/** One contract on one EVM chain. A signature is good nowhere else. */
export interface Site {
  evmChain: bigint;
  address: string;
}

/** With the Tessel chain's id and the delay, this is all that a watcher knows of its bridge. */
export interface Post extends Site {
  chain: string;
  delaySeconds: number;
}

export const byAddress = (one: string, other: string): number => Number(BigInt(one) - BigInt(other));

/** The threshold is a bare majority, unless it is given. */
export function rosterOf(watchers: string[], threshold = Math.floor(watchers.length / 2) + 1): Roster {
  return { watchers: watchers.map((each) => getAddress(each)).sort(byAddress), threshold };
}

function digestOf({ evmChain, address }: Site, kind: string, terms: string): string {
  const types = ["string", "uint256", "address", "string", "bytes"];
  return keccak256(coder.encode(types, ["tessel/watcher", evmChain, address, kind, terms]));
}

/** A block with this header's transfers has been final for the whole delay. */
export function blockDigest(post: Post, { transfers_root, transfers }: Header): string {
  const terms = [`0x${post.chain}`, post.delaySeconds, `0x${transfers_root}`, transfers];
  return digestOf(post, "block", coder.encode(["bytes32", "uint256", "bytes32", "uint256"], terms));
}

/** `next` is to replace the roster of this generation. */
export function rosterDigest(site: Site, generation: bigint, next: Roster): string {
  const types = ["uint256", "(address[] watchers, uint8 threshold)"];
  return digestOf(site, "watchers", coder.encode(types, [generation, next]));
}

/** The roster of this generation freezes the bridge. */
export function closeDigest(site: Site, generation: bigint): string {
  return digestOf(site, "close", coder.encode(["uint256"], [generation]));
}
