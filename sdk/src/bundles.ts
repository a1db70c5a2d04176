// The compact answer to a batch, in which the receipts of a block share one proof.

import { ensure, list, parse, u32 } from "./encoding.js";
import { Hash, type SignedTransfer, type Transfer } from "./formats.js";
import { versionOf } from "./header.js";
import type { Steps } from "./steps.js";
import { unbundling } from "./tree.js";

/** What the plain answer would say of each transfer, with each receipt whole. Nothing is verified. */
export function* statusesIn(updates: unknown, batch: SignedTransfer[]): Steps<object[]> {
  ensure(Array.isArray(updates), "the answer is no batch");
  const statuses = new Map<number, object>();
  // A second word on a line ends it, so a liar cannot have more paths built than were asked for.
  const say = (line: unknown, status: object) => {
    const at = parse(u32, line);
    ensure(at < batch.length && !statuses.has(at), "the answer is about other transfers");
    statuses.set(at, status);
  };
  for (const update of updates) {
    if (update?.event === "pending")
      for (const line of parse(list(u32), update.lines)) say(line, { status: "pending" });
    else if (update?.event === "refused") say(update.line, { ...update.problem, status: "refused" });
    else if (update?.event === "expired") say(update.line, { status: "expired" });
    else {
      ensure(update?.event === "bundle", "the answer holds an update that no batch has");
      for (const [line, receipt] of yield* receiptsIn(update, batch))
        say(line, { status: "finalized", receipt });
    }
  }
  ensure(statuses.size === batch.length, "the answer leaves transfers out");
  return batch.map((_, line) => statuses.get(line)!);
}

function* receiptsIn(bundle: Record<string, any>, batch: SignedTransfer[]): Steps<[number, object][]> {
  const { finality, repeats = [] } = bundle;
  const Numbers = list(u32, batch.length);
  const [lines, indexes] = [parse(Numbers, bundle.lines), parse(Numbers, bundle.indexes)];
  ensure(
    lines.length > 0 && lines.length === indexes.length && Array.isArray(repeats),
    "a bundle is malformed",
  );
  const paid = new Map<number, Transfer>(repeats.map((each) => [each?.line, each?.transfer]));
  const leaves = lines.map((line, at) => {
    ensure(line < batch.length, "the answer is about other transfers");
    return { index: indexes[at]!, transfer: paid.get(line) ?? asNodesWrite(batch[line]!.transfer) };
  });
  const count = parse(u32, finality?.header?.transfers);
  const paths = yield* unbundling(leaves, count, parse(list(Hash), bundle.siblings));
  const version = versionOf(finality.header);
  return leaves.map(({ transfer, index }, at) => [
    lines[at]!,
    { kind: "receipt", version, transfer, index, path: paths[at], finality },
  ]);
}

/** A copy, since a receipt is frozen and the transfer is the caller's. */
function asNodesWrite({ tag, ...rest }: Transfer): Transfer {
  return tag === undefined || tag === null ? rest : { ...rest, tag };
}
