// From Tessel's JSON to the contract's arguments. Nothing is checked here: that is the contract's work.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ZeroHash, concat, hexlify, keccak256, toBeHex } from "ethers";
import { type Chain, type Evidence, type Receipt, encode, formats } from "tessel-sdk";

/** As in Validators.sol. */
const PAGE_KEYS = 64;

/** Two words for each coordinate, as EIP-2537 lays them out. */
export function words(...coordinates: bigint[]): bigint[] {
  return coordinates.flatMap((each) => [each >> 256n, BigInt.asUintN(256, each)]);
}

function keyWords(compressed: string): bigint[] {
  const { x, y } = bls12_381.G1.Point.fromHex(compressed).toAffine();
  return words(x, y);
}

export function signatureWords(compressed: string): bigint[] {
  const { x, y } = bls12_381.G2.Point.fromHex(compressed).toAffine();
  return words(x.c0, x.c1, y.c0, y.c1);
}

/** A validator's key and its proof of possession, uncompressed. */
export interface Entry {
  key: bigint[];
  proof: bigint[];
}

export function entriesOf({ validators }: formats.Genesis): Entry[] {
  return validators.map((each) => ({
    key: keyWords(each.vote_key),
    proof: signatureWords(each.proof_of_possession),
  }));
}

/** The arguments of each call of `enroll`, and the hash that commits to them all. */
export function pagesOf(entries: Entry[]) {
  const pages: [keys: string, proofs: bigint[][], laterKeysHash: string][] = [];
  let keysHash = ZeroHash;
  for (let page = Math.ceil(entries.length / PAGE_KEYS) - 1; page >= 0; page--) {
    const own = entries.slice(page * PAGE_KEYS, (page + 1) * PAGE_KEYS);
    const keys = concat(own.flatMap(({ key }) => key.map((word) => toBeHex(word, 32))));
    pages.unshift([keys, own.map(({ proof }) => proof), keysHash]);
    keysHash = keccak256(concat([keys, keysHash]));
  }
  return { pages, keysHash };
}

/** The Ed25519 key that an address spells. */
export function keyOf(address: string): string {
  return hexlify(encode(formats.Account, { address, balance: "0", nonce: "0" }).subarray(0, 32));
}

export function sealOf({ signers, signature }: formats.Certificate) {
  return { signers: `0x${signers}`, signature: signatureWords(signature) };
}

export function acceptArguments({ header, descendants, certificate }: formats.Finality) {
  return [[header, ...descendants].map((each) => encode(formats.Header, each)), sealOf(certificate)] as const;
}

export function payArguments({ transfer, index, path, finality }: Omit<Receipt, "kind" | "version">) {
  const siblings = path.map((sibling) => `0x${sibling}`);
  return [encode(formats.Transfer, transfer), index, finality.header.transfers, siblings] as const;
}

export function freezeArguments(one: formats.Certificate, other: formats.Certificate) {
  return [one, other].flatMap((each) => [encode(formats.Vote, each.vote), sealOf(each)]);
}

/** The first charge that sets two quorums against each other, if it is true. */
export function allegedFork(chain: Chain, { charges }: Evidence) {
  const claimsQuorum = ({ signers }: formats.Certificate) => chain.members(signers).length >= chain.quorum;
  for (const { offence } of charges) {
    if (offence.kind === "votes" && claimsQuorum(offence.first) && claimsQuorum(offence.second))
      return [offence.first, offence.second] as const;
  }
  return undefined;
}
