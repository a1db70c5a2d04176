// A client for Tessel that takes no node's word. docs/protocol/formats.md specifies all that it encodes and checks.

export * from "./browser.js";

// These need files or sockets.
export { type LoadOptions, loadChain, loadChainAsync, readText } from "./load.js";
export { type Block, Blocked } from "./withdrawals/blocks.js";
export type { Order } from "./withdrawals/facts.js";
export { FolderJournal, type Journal, type Pruning } from "./withdrawals/journal.js";
export { AlreadyPaid, type WithdrawalOptions, Withdrawals } from "./withdrawals/queue.js";
export { replaceFile } from "./platform/files.js";
export { proxyFor } from "./platform/proxy.js";
