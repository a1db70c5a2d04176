// A chain whose secret keys the tests hold, so that they can have a quorum sign anything.

import { readFileSync } from "node:fs";

import { bls12_381 } from "@noble/curves/bls12-381.js";
import { x25519 } from "@noble/curves/ed25519.js";
import { concat, getBytes, hexlify, sha256, toBeHex, toUtf8Bytes } from "ethers";
import { Chain, type Header, type Receipt, type Transfer, Wallet, treeOf } from "tessel-sdk";
import { checkpointOf, encode, formats, linkOf } from "tessel-sdk";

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

export class Forge {
  readonly chain: Chain;

  /** Small secrets sign quickly, and their keys cost the same gas as any. */
  static of(validators: number, changes: Partial<formats.Genesis> = {}): Forge {
    return new Forge(
      range(validators).map((i) => BigInt(1000 + i * i)),
      changes,
    );
  }

  constructor(
    readonly secrets: bigint[],
    changes: Partial<formats.Genesis> = {},
  ) {
    const validators = secrets.map((secret, i) => {
      const key = G1.Point.BASE.multiplyUnsafe(secret).toBytes(true);
      return {
        name: `validator ${i}`,
        vote_key: hexlify(key).slice(2),
        proof_of_possession: possession(secret, key),
        network_key: hexlify(x25519.getPublicKey(getBytes(`0x${noise(i)}`))).slice(2),
      };
    });
    this.chain = unchecked({ ...vectors.genesis, validators, ...changes });
  }

  /** The signers' bitmap, and their signature of a vote in Borsh, which need be no true vote. */
  signBytes(vote: Uint8Array, signers = range(this.chain.quorum)) {
    const prefix = ["0x10000000", toUtf8Bytes("tessel/statement"), `0x${this.chain.id}`, "0x00"];
    const secret = signers.reduce((sum, i) => Fr.add(sum, this.secrets[i] as bigint), 0n);
    const bits = signers.reduce((bits, i) => bits | (1n << BigInt(i)), 0n);
    return {
      signers: hexlify(getBytes(toBeHex(bits, Math.ceil(this.chain.size / 8))).reverse()).slice(2),
      signature: sign(secret, SIGNATURE_TAG, getBytes(concat([...prefix, vote]))),
    };
  }

  certify(vote: formats.Vote, signers?: number[]): formats.Certificate {
    return { vote, ...this.signBytes(encode(formats.Vote, vote), signers) };
  }

  deposit(tag: bigint, changes: Partial<Transfer> = {}): Transfer {
    const usual = { chain: this.chain.id, from: SENDER, to: VAULT, amount: "5", fee: "1", nonce: "0" };
    return { ...usual, last_valid_slot: 1000, tag: String(tag), ...changes };
  }

  /** The child of `parent`, or of the genesis. */
  header(parent: Header | undefined, transfers: Transfer[], changes: Partial<Header> = {}): Header {
    return {
      round: (parent?.round ?? 0) + 1,
      beat: (parent?.beat ?? 0) + 1,
      height: (parent?.height ?? 0) + 1,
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
    return { ...vectors.proofs[0].proof, transfer, index, path, finality };
  }
}
