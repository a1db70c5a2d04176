// The part of the SDK that also runs in a browser: the client, the verifiers and the wallets.

export { isAddress, readPayee, spelled, taggedAddress } from "./address.js";
export { Chain } from "./chain.js";
export { Client, type ClientOptions, type Deposit, type Progress, type Settlement } from "./client.js";
export { Invalid } from "./encoding.js";
export type { Verdict } from "./evidence.js";
export type {
  Account,
  AccountProof,
  Cursor,
  Evidence,
  FailureProof,
  FeedBlock,
  Genesis,
  Header,
  Receipt,
  Settings,
  SignedTransfer,
  Transfer,
} from "./formats.js";
export { transferId } from "./formats.js";
export { withCheckpoint } from "./handovers.js";
export { parseJson } from "./json.js";
export { openWallet } from "./keyfile.js";
export { type NumberedOrder, Payer, type PayerOptions } from "./payer.js";
export { type PaymentRequest, readRequest, requestQr, requestUri } from "./payment-request.js";
export { type Expected, verifyFeedBlock } from "./proofs.js";
export { chainOf, verifyAccount, verifyEvidence, verifyFailure, verifyFeed, verifyReceipt } from "./saved.js";
export { type Choice, type Serial, isCancellation, nonceOfOrder, serialOf } from "./serial.js";
export type { AccountStatement, Posting, Standing } from "./statements/audit.js";
export type { Period } from "./statements/history.js";
export { Cancelled, Forked, OtherTerms, Problem, Unavailable } from "./trouble.js";
export { RemoteWallet, type SignId, type Signer, Wallet, isDevelopment } from "./wallet.js";

// For a verifier that runs elsewhere, such as a contract, and must be handed the bytes that are hashed.
export { addressOf, encode } from "./encoding.js";
export * as formats from "./formats.js";
export { checkpointOf, epochOf, linkOf, roleOf } from "./header.js";
export { type Tree, treeOf } from "./tree.js";

// For a program that questions each node by itself, such as a bridge's watcher, within the client's own bounds.
export { hiding, httpUrl, secretsIn } from "./endpoint.js";
export { headerAt } from "./branch.js";
export { forkIn } from "./evidence.js";
export { type Ask, Nodes } from "./nodes.js";
export { abridged, isAbridged } from "./runs.js";
export { verifyFinality } from "./proofs.js";
