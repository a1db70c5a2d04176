// From Tessel's JSON to the contract's arguments. Nothing is checked here: that is the contract's work.

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ZeroHash, concat, hexlify, keccak256, toBeHex } from "ethers";
import { type Chain, type Evidence, type Receipt, encode, formats } from "tessel-sdk";

/** As in Members.sol. */
const PAGE_KEYS = 16;
/** A little over what `enroll` takes for a key and for a page. Their sum leaves room under the cap of EIP-7825. */
const [KEY_GAS, PAGE_GAS, BATCH_GAS] = [220_000, 470_000, 15_000_000];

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

/** A validator's number, and its key and proof of possession uncompressed. */
export interface Entry {
  number: number;
  key: bigint[];
  proof: bigint[];
}

export function entryOf({ number, validator }: formats.Terms["seated"][number]): Entry {
  return { number, key: keyWords(validator.vote_key), proof: signatureWords(validator.proof_of_possession) };
}

/** Those of a genesis or an epoch, by their numbers. */
export function entriesOf({ validators }: formats.Genesis | Chain["epoch"]): Entry[] {
  const seats = [...validators.entries()].sort(([one], [other]) => one - other);
  return seats.map(([number, validator]) => entryOf({ number, validator }));
}

/** As `Bls.compress`, which takes any coordinates. */
function compressed(key: bigint[]): string {
  const [x, y] = [0, 2].map((at) => (key[at]! << 256n) | key[at + 1]!) as [bigint, bigint];
  return toBeHex(x | ((2n * y > bls12_381.fields.Fp.ORDER ? 0xa0n : 0x80n) << 376n), 48);
}

/** The contract's `awaitedKeys` before each of these is enrolled, and after the last. */
export function keysHashes(entries: Entry[]): string[] {
  const hashes = [ZeroHash];
  for (const { number, key } of entries.toReversed())
    hashes.push(keccak256(concat([toBeHex(number, 2), compressed(key), hashes.at(-1)!])));
  return hashes.reverse();
}

/** The arguments of each call of `enroll`. */
export function batchesOf(entries: Entry[]): [Entry[], laterKeys: string][] {
  const [hashes, batches] = [keysHashes(entries), [] as [Entry[], string][]];
  const pageAt = (at: number) => Math.floor((entries[at]?.number ?? -1) / PAGE_KEYS);
  let gas = Infinity;
  for (let start = 0, end = 1; start < entries.length; start = end++) {
    while (pageAt(end) === pageAt(start)) end++;
    const more = PAGE_GAS + (end - start) * KEY_GAS;
    const earlier = gas + more <= BATCH_GAS ? batches.pop()![0] : [];
    gas = earlier.length > 0 ? gas + more : more;
    batches.push([earlier.concat(entries.slice(start, end)), hashes[end]!]);
  }
  return batches;
}

/** The constructor's first argument, for a contract that starts in the chain's epoch. */
export function startOf({ id, epoch }: Chain, entries: Entry[]) {
  const { number, origin, height, parameters } = epoch;
  const first = [`0x${origin.hash}`, origin.round, height, parameters.blocks_per_slot, parameters.slot_bytes];
  return [`0x${id}`, number, first, keysHashes(entries)[0]];
}

export function handOverArguments({ finality, terms }: formats.Handover) {
  return [encode(formats.Header, finality.header), encode(formats.Terms, terms)] as const;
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

export function freezeArguments(one: formats.Certificate, other: formats.Certificate, epoch = 0) {
  return [
    epoch,
    [one, other].map(({ vote }) => encode(formats.Vote, vote)),
    [one, other].map(sealOf),
  ] as const;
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
