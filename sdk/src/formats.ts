// The types of docs/protocol/formats.md. Amounts, nonces and tags stay strings of digits: use BigInt on them.

import {
  type Json,
  type Type,
  added,
  address,
  bool,
  bytes,
  fixed,
  hash,
  kind,
  list,
  longList,
  optional,
  struct,
} from "./encoding.js";
import { text, time, u8, u16, u32, u64, variants, versioned } from "./encoding.js";

const version = versioned(3, 4);

export const Hash = fixed(32);
const Signature = fixed(96);
export const MAX_VALIDATORS = 2048;
const Signers = bytes(MAX_VALIDATORS / 8);
/** No tree has more than 2^32 leaves. */
const Path = list(Hash, 32);

export const Transfer = struct({
  chain: Hash,
  from: address,
  to: address,
  amount: u64,
  fee: u64,
  nonce: u64,
  last_valid_slot: u32,
  tag: optional(u64),
});
export type Transfer = Json<typeof Transfer>;

export interface SignedTransfer {
  transfer: Transfer;
  signature: string;
  /** The sender's spending key, if that has signed. */
  signer?: string;
}

export function transferId(transfer: Transfer): string {
  return hash("tessel/transfer", Transfer, transfer);
}

export const Account = struct({ address, balance: u64, nonce: u64 });
export type Account = Json<typeof Account>;

export const Settings = struct({
  policy: struct({ takes_orders: bool, tags_from: optional(u32), spending_key: optional(address) }),
  changes: u64,
  orders: u64,
  fees: u64,
  pieces: u64,
  used: Hash,
});
export type Settings = Json<typeof Settings>;

const leaf = { account: Account, settings: added(Settings) };
/** What the state's tree holds for an account. */
export const Leaf = struct(leaf);
export type Leaf = Json<typeof Leaf>;

const State = struct({ root: Hash, accounts: u32, burned: u64 });

const Fees = struct({ least: u64, opening: u64 });

const Validator = struct({
  name: text,
  vote_key: fixed(48),
  proof_of_possession: Signature,
  network_key: Hash,
});
export type Validator = Json<typeof Validator>;

const Parameters = struct({
  rules: u32,
  blocks_per_slot: u8,
  slot_bytes: u32,
  fees: Fees,
  epoch_slots: u32,
  deposit: u64,
  seats: u16,
});
export type Parameters = Json<typeof Parameters>;

export const Genesis = struct({
  version,
  name: text,
  start: time,
  slot_ms: u32,
  blocks_per_slot: u8,
  fees: Fees,
  supply: u64,
  state: State,
  validators: list(Validator),
  rules: added(u32),
  slot_bytes: added(u32),
  epoch_slots: added(u32),
  deposit: added(u64),
  seats: added(u16),
});
export type Genesis = Json<typeof Genesis>;

export const Checkpoint = struct({ round: u32, hash: Hash });
export type Checkpoint = Json<typeof Checkpoint>;

export const Vote = variants({
  justify: { source: Checkpoint, target: Checkpoint },
  finalize: { target: Checkpoint },
});
export type Vote = Json<typeof Vote>;

export const Statement = variants({
  vote: { vote: Vote },
  proposal: { block: Checkpoint },
  probe: {},
  skip: { round: u32 },
  keep: { round: u32 },
  enter: { round: u32 },
});
export type Statement = Json<typeof Statement>;

export const Certificate = struct({ vote: Vote, signers: Signers, signature: Signature });
export type Certificate = Json<typeof Certificate>;

const Extension = struct({
  epoch: u32,
  registry: Hash,
  role: variants({ plain: {}, closing: { terms: Hash }, trailing: {} }),
  heard: optional(Signers),
  reserved: optional(Hash),
});

/** It comes after four zero bytes, with which no header of version 3 begins. */
const marked: Type<Json<typeof Extension>> = (value, out) => {
  u32(0, out);
  Extension(value, out);
};

export const Header = struct({
  extension: added(marked),
  round: u32,
  beat: u32,
  height: u32,
  proposer: u16,
  parent: Checkpoint,
  parent_certificate: optional(Certificate),
  body: struct({ root: Hash, bytes: u32 }),
  transfers: u32,
  transfers_root: Hash,
  state: State,
});
export type Header = Json<typeof Header>;

export const Finality = struct({ header: Header, descendants: longList(Header), certificate: Certificate });
export type Finality = Json<typeof Finality>;

export const Terms = struct({
  epoch: u32,
  previous_origin: Hash,
  blocks: Hash,
  parameters: Parameters,
  left: list(u16, MAX_VALIDATORS),
  seated: list(struct({ number: u16, validator: Validator }), MAX_VALIDATORS),
});
export type Terms = Json<typeof Terms>;

export const Handover = struct({ finality: Finality, terms: Terms });
export type Handover = Json<typeof Handover>;

const EpochId = struct({ number: u32, origin: Hash });

export const HeaderPage = struct({ headers: list(Header, 256) });

const inclusion = { kind: kind("receipt"), version, transfer: Transfer, index: u32, path: Path };
/** A receipt less its `finality`. */
export const Inclusion = struct(inclusion);

export const Receipt = struct({ ...inclusion, finality: Finality });
export type Receipt = Json<typeof Receipt>;

export const AccountProof = struct({
  kind: kind("balance"),
  version,
  ...leaf,
  number: u32,
  path: Path,
  finality: Finality,
});
export type AccountProof = Json<typeof AccountProof>;

/** Those of some addresses that have an account after a block. With no `finality`, that is the genesis. */
export const Balances = struct({
  finality: optional(Finality),
  accounts: list(struct({ ...leaf, number: u32, path: Path }), 100),
});
export type Balances = Json<typeof Balances>;

export const FailureProof = struct({
  kind: kind("failure"),
  version,
  id: Hash,
  transfer: Transfer,
  reason: variants({ expired: { sender: AccountProof }, replaced: { rival: Receipt } }),
});
export type FailureProof = Json<typeof FailureProof>;

export const FeedBlock = struct({
  kind: kind("block"),
  version,
  finality: Finality,
  justification: Certificate,
  transfers: longList(Transfer),
});
export type FeedBlock = Json<typeof FeedBlock>;

export const FeedPage = struct({ kind: kind("feed"), blocks: list(FeedBlock) });
export type FeedPage = Json<typeof FeedPage>;

const Finalization = struct({ justify: Certificate, finalize: Certificate });
export type Finalization = Json<typeof Finalization>;

/** What `tessel checkpoint` saves. Its handovers are checked as they are followed. */
export const TrustedCheckpoint = struct({
  version: u32,
  header: Header,
  finalized_by: Finalization,
  handovers: () => {},
  justifications: (value, out) => list(Certificate)(value === undefined ? [] : value, out),
});

const place = { height: u32, checkpoint: Checkpoint, epoch: optional(EpochId) };
/** What a cursor says of its block. */
export const Place = struct(place);
export type Place = Json<typeof Place>;

const SeenFork = struct({ epoch: u32, ends: list(Finalization) });

/** Save it whole. After a fork, its certificates may be the only proof that an honest party holds. */
export const Cursor = struct({
  ...place,
  finalized_by: optional(Finalization),
  ahead: optional(list(Finalization)),
  /** The forks that the feed has verified, and the ends of their branches. It credits nothing until their signers are retired. */
  forks: optional(list(SeenFork)),
  /** A fork of `chain`, if a block of that chain is at `place`. It stops only a feed that starts there. */
  doubt: optional(struct({ chain: Hash, place: Place, fork: SeenFork })),
});
export type Cursor = Json<typeof Cursor>;

const Proposal = struct({ header: Header, signature: Signature });
export type Proposal = Json<typeof Proposal>;

const Offence = variants({
  votes: { first: Certificate, second: Certificate },
  proposals: { first: Proposal, second: Proposal },
});

export const Evidence = struct({
  kind: kind("evidence"),
  version,
  chain: Hash,
  epoch: added(EpochId),
  charges: list(struct({ culprits: list(u16, MAX_VALIDATORS), offence: Offence })),
});
export type Evidence = Json<typeof Evidence>;
