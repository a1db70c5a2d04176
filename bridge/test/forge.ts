// A chain whose secret keys the tests hold, so that they can have a quorum sign anything.

import { readFileSync } from "node:fs";

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { concat, getBytes, hexlify, sha256, toBeHex, toUtf8Bytes } from "ethers";
import { Chain, type Evidence, type Header, type Receipt, type Transfer, Wallet, treeOf } from "tessel-sdk";
import { chainOf, checkpointOf, encode, formats, linkOf } from "tessel-sdk";

export const vectors = JSON.parse(
  readFileSync(new URL("../../../docs/vectors.json", import.meta.url), "utf8"),
);
export const VAULT = Wallet.dev(1).address;
export const { G1, G2 } = bls12_381;
export const { Fr } = bls12_381.fields;

const SIGNATURE_TAG = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_TAG = "BLS_POP_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_";
const SENDER = Wallet.dev(0).address;

export const range = (count: number) => Array.from({ length: count }, (_, i) => i);
/** 32 bytes that look random, in hex. */
export const noise = (seed: unknown) => sha256(toUtf8Bytes(String(seed))).slice(2);

export const at = (round: number, branch = "") => ({ round, hash: noise(`${round}${branch}`) });
export const justify = (source: number, target: number, branch = ""): formats.Vote => ({
  kind: "justify",
  source: at(source),
  target: at(target, branch),
});
export const finalize = (round: number, branch = ""): formats.Vote => ({
  kind: "finalize",
  target: at(round, branch),
});

function sign(secret: bigint, tag: string, message: Uint8Array): string {
  if (secret === 0n) return "c0".padEnd(192, "0");
  return G2.hashToCurve(message, { DST: tag }).multiplyUnsafe(secret).toHex(true);
}

export function possession(secret: bigint, key: Uint8Array): string {
  return sign(secret, POSSESSION_TAG, key);
}

/** `new Chain` would check every proof of possession, which is here the contract's work. */
export function unchecked(genesis: formats.Genesis): Chain {
  const id = sha256(concat(["0x0e000000", toUtf8Bytes("tessel/genesis"), encode(formats.Genesis, genesis)]));
  return new Chain(genesis, { checkedId: id.slice(2) });
}

export function validatorOf(secret: bigint, name: number): formats.Validator {
  const key = G1.Point.BASE.multiplyUnsafe(secret).toBytes(true);
  return {
    name: `validator ${name}`,
    vote_key: hexlify(key).slice(2),
    proof_of_possession: possession(secret, key),
    network_key: hexlify(x25519.getPublicKey(getBytes(`0x${noise(name)}`))).slice(2),
  };
}

type Role = NonNullable<Header["extension"]>["role"];

/** A chain in one epoch. */
export class Forge {
  readonly chain: Chain;

  /** Small secrets sign quickly, and their keys cost the same gas as any. */
  static of(validators: number, changes: Partial<formats.Genesis> = {}): Forge {
    return new Forge(
      range(validators).map((i) => BigInt(1000 + i * i)),
      changes,
    );
  }

  /** `secrets` are by the validators' numbers. */
  constructor(
    readonly secrets: bigint[],
    chainOrChanges: Chain | Partial<formats.Genesis> = {},
  ) {
    this.chain =
      chainOrChanges instanceof Chain
        ? chainOrChanges
        : unchecked({ ...vectors.genesis, validators: secrets.map(validatorOf), ...chainOrChanges });
  }

  get members(): number[] {
    return [...this.chain.epoch.validators.keys()];
  }

  /** These numbers leave, and those get fresh keys. */
  terms(left: number[] = [], joined: number[] = [], changes: Partial<formats.Terms> = {}): formats.Terms {
    const { number, origin, parameters } = this.chain.epoch;
    const seatOf = (number: number) => {
      const secret = this.#freshSecret(number);
      return { number, validator: validatorOf(secret, Number(secret)) };
    };
    const usual = { epoch: number + 1, previous_origin: origin.hash, blocks: noise("blocks") };
    return {
      ...usual,
      parameters: { ...parameters, rules: 5 },
      left,
      seated: joined.map(seatOf),
      ...changes,
    };
  }

  extension(role: Role): Pick<Header, "extension"> {
    return { extension: { epoch: this.chain.epoch.number, registry: noise("registry"), role } };
  }

  /** An empty child of `parent`, or of the origin, closes the epoch. */
  handover(terms = this.terms(), parent?: Header, signers?: number[]): formats.Handover {
    const hash = sha256(concat(["0x0c000000", toUtf8Bytes("tessel/terms"), encode(formats.Terms, terms)]));
    const header = this.header(parent, [], this.extension({ kind: "closing", terms: hash.slice(2) }));
    return { finality: this.finality([header], signers), terms };
  }

  /** The next epoch, as the SDK verifies it. */
  after(handover: formats.Handover): Forge {
    const secrets = [...this.secrets];
    for (const { number } of handover.terms.seated) secrets[number] = this.#freshSecret(number);
    return new Forge(secrets, chainOf(this.chain, { handovers: [...this.chain.handovers, handover] }));
  }

  next(left: number[] = [], joined: number[] = [], parent?: Header): Forge {
    return this.after(this.handover(this.terms(left, joined), parent));
  }

  #freshSecret(number: number): bigint {
    return BigInt(10_000_000 + 10_000 * this.chain.epoch.number + number);
  }

  /** The signers' bitmap, and their signature of a vote in Borsh, which need be no true vote. */
  signBytes(vote: Uint8Array, signers = this.members.slice(0, this.chain.quorum)) {
    const prefix = ["0x10000000", toUtf8Bytes("tessel/statement"), `0x${this.chain.origin.hash}`, "0x00"];
    const secret = signers.reduce((sum, i) => Fr.add(sum, this.secrets[i] as bigint), 0n);
    const bits = signers.reduce((bits, i) => bits | (1n << BigInt(i)), 0n);
    return {
      signers: hexlify(getBytes(toBeHex(bits, (Math.max(...this.members) >> 3) + 1)).reverse()).slice(2),
      signature: sign(secret, SIGNATURE_TAG, getBytes(concat([...prefix, vote]))),
    };
  }

  certify(vote: formats.Vote, signers?: number[]): formats.Certificate {
    return { vote, ...this.signBytes(encode(formats.Vote, vote), signers) };
  }

  /** Evidence that a quorum has finalized two blocks of one round. */
  fork(): Evidence {
    const { id, epoch, origin, quorum, handovers } = this.chain;
    const [first, second] = ["a", "b"].map((branch) => this.certify(finalize(origin.round + 1, branch)));
    return {
      kind: "evidence",
      chain: id,
      ...(epoch.parameters.rules === 3
        ? { version: 3 }
        : { version: 4, epoch: { number: epoch.number, origin: origin.hash } }),
      charges: [
        {
          culprits: this.members.slice(0, quorum),
          offence: { kind: "votes", first: first!, second: second! },
        },
      ],
      ...(handovers.length > 0 && { handovers }),
    };
  }

  deposit(tag: bigint, changes: Partial<Transfer> = {}): Transfer {
    const usual = { chain: this.chain.id, from: SENDER, to: VAULT, amount: "5", fee: "1", nonce: "0" };
    return { ...usual, last_valid_slot: 1000, tag: String(tag), ...changes };
  }

  /** The child of `parent`, or of the origin. */
  header(parent: Header | undefined, transfers: Transfer[], changes: Partial<Header> = {}): Header {
    const { number, origin, height } = this.chain.epoch;
    return {
      ...(number > 0 && this.extension({ kind: "plain" })),
      round: (parent?.round ?? origin.round) + 1,
      beat: (parent?.beat ?? 0) + 1,
      height: (parent?.height ?? height) + 1,
      proposer: 0,
      parent: parent ? checkpointOf(parent) : this.chain.origin,
      parent_certificate: parent ? this.certify(linkOf(parent)) : null,
      body: { root: noise("body"), bytes: 1000 },
      transfers: transfers.length,
      transfers_root: treeOf(transfers).root,
      state: this.chain.genesis.state,
      ...changes,
    };
  }

  finality([header, ...descendants]: [Header, ...Header[]], signers?: number[]): formats.Finality {
    const target = checkpointOf(descendants.at(-1) ?? header);
    return { header, descendants, certificate: this.certify({ kind: "finalize", target }, signers) };
  }

  /** The receipt of one of the transfers of a final block, which is the first block unless you give another. */
  receipt(
    transfers: Transfer[],
    index = 0,
    finality = this.finality([this.header(undefined, transfers)]),
  ): Receipt {
    const [transfer, path] = [transfers[index] as Transfer, treeOf(transfers).path(index)];
    const { handovers } = this.chain;
    const later = {
      ...(finality.header.extension && { version: 4 }),
      ...(handovers.length > 0 && { handovers }),
    };
    return { ...vectors.proofs[0].proof, transfer, index, path, finality, ...later };
  }
}
