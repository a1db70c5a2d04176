// Every attack that the contract must refuse, and the error that it must refuse it with. Each is whole but for
// its one flaw, so that it can succeed if the check is taken out.

import { type HDNodeWallet, concat, getCreateAddress, sha256, toUtf8Bytes } from "ethers";
import { type Header, type Receipt, type Transfer, checkpointOf, encode, formats } from "tessel-sdk";

import { type Entry, acceptArguments, batchesOf, entriesOf, freezeArguments } from "../src/calldata.js";
import { handOverArguments, payArguments, sealOf, signatureWords, words } from "../src/calldata.js";
import { type Post, type Roster, blockDigest, byAddress, rosterDigest, rosterOf } from "../src/statements.js";
import { closeDigest } from "../src/statements.js";
import { funded } from "./evm.js";
import { Forge, Fr, G1, G2, VAULT, at, finalize, justify, noise, possession, range } from "./forge.js";
import {
  RECIPIENT,
  ROSTER,
  type Scene,
  WATCHERS,
  credulous,
  entries,
  forge,
  signedBy,
  termsWith,
} from "./scene.js";

const twoPages = Forge.of(66);

type Attack = (scene: Scene) => Promise<unknown>;

/** Enrolls the usual validators, with another entry for the last. */
const enrolling =
  (last: Omit<Entry, "number">): Attack =>
  async (scene) => {
    const keys = [...entries.slice(0, -1), { ...last, number: 9 }];
    return (await scene.create(forge, keys)).enroll(keys);
  };

const entryOf = (key: typeof G1.Point.BASE, secret: bigint) => ({
  key: words(key.toAffine().x, key.toAffine().y),
  proof: signatureWords(possession(secret, key.toBytes(true))),
});

/** Its sum with all the others is the generator, whose secret is 1. */
const rogueKey = G1.Point.BASE.multiply(
  forge.secrets.slice(0, -1).reduce((rest, each) => Fr.sub(rest, each), 1n),
);

/** (0, 2) is on the curve of G1, and has order 3. */
const keyOutsideG1 = G1.Point.BASE.add(G1.Point.fromAffine({ x: 0n, y: 2n })).toAffine();

function signatureOutsideG2(): bigint[] {
  const { Fp: Fp2 } = G2.Point;
  const x = Fp2.add(Fp2.ONE, Fp2.ONE);
  const y = Fp2.sqrt(Fp2.add(Fp2.pow(x, 3n), G2.Point.CURVE().b));
  return words(x.c0, x.c1, y.c0, y.c1);
}

const TRAILING: Header["extension"] = { epoch: 0, registry: noise(0), role: { kind: "trailing" } };
const genuine = forge.finality([forge.header(undefined, [])]);
const accepting =
  (finality: formats.Finality): Attack =>
  ({ bridge }) =>
    bridge.send("accept", ...acceptArguments(finality));
const certifiedAs = (changes: Partial<formats.Certificate>) =>
  accepting({ ...genuine, certificate: { ...genuine.certificate, ...changes } });
const sealedWith =
  (signature: bigint[]): Attack =>
  ({ bridge }) =>
    bridge.send("accept", acceptArguments(genuine)[0], { ...sealOf(genuine.certificate), signature });
const finalThrough = (changes: Partial<Header>) =>
  accepting(forge.finality([genuine.header, forge.header(genuine.header, [], changes)]));

/** A quorum finalizes a block with this deposit. */
const depositing =
  (changes: Partial<Transfer>): Attack =>
  (scene) =>
    scene.redeem(forge.receipt(scene.deposits(changes)));

/** The block is genuine, and the receipt is changed afterwards. */
const altering =
  (alter: (receipt: Receipt) => Partial<Receipt>, index = 0): Attack =>
  (scene) => {
    const receipt = forge.receipt(scene.deposits(), index);
    return scene.redeem({ ...receipt, ...alter(receipt) });
  };

const freezing =
  (one: formats.Certificate, other: formats.Certificate): Attack =>
  ({ bridge }) =>
    bridge.send("freeze", ...freezeArguments(one, other));
const freezingBy = (one: formats.Vote, other: formats.Vote) =>
  freezing(forge.certify(one), forge.certify(other, range(10)));
const [ours, theirs] = [forge.certify(finalize(5)), forge.certify(finalize(5, "b"))];

const [first, second, third] = WATCHERS as [HDNodeWallet, HDNodeWallet, HDNodeWallet];
const STRANGERS = [43, 44].map(funded).sort((one, other) => byAddress(one.address, other.address));
const USURPERS = rosterOf(STRANGERS.map(({ address }) => address));

/** These sign for a block, though perhaps on other terms or for another header. */
const vouching =
  (signers: HDNodeWallet[], post: Partial<Post> = {}, header: Partial<Header> = {}): Attack =>
  ({ bridge }) =>
    bridge.vouch(genuine.header, async (own) =>
      signedBy(signers, blockDigest({ ...own, ...post }, { ...genuine.header, ...header })),
    );
const founding =
  (roster: Roster): Attack =>
  (scene) =>
    scene.create(forge, entries, { ...termsWith(0), roster });
const replacing =
  (signers: HDNodeWallet[], next: Roster, signedFor = next): Attack =>
  async ({ bridge }) =>
    bridge.send("replaceWatchers", next, signedBy(signers, rosterDigest(await bridge.site(), 1n, signedFor)));

/** Five of the ten leave at height 2, and that retires epoch 0. After `mild` it is still live. */
const [sweeping, mild] = [
  [0, 1, 2, 3, 4],
  [0, 1, 2],
].map((left) => forge.handover(forge.terms(left, [10, 17]), genuine.header)) as [
  formats.Handover,
  formats.Handover,
];
const heirs = forge.after(mild);

/** The attack comes in the epoch that a true handover begins. */
const after =
  (handover: formats.Handover, attack: Attack): Attack =>
  async (scene) => {
    await scene.first(scene.bridge.handOver(handover));
    return attack(scene);
  };
const handingOver =
  (handover: formats.Handover): Attack =>
  ({ bridge }) =>
    bridge.handOver(handover);
const closingOn = (...terms: Parameters<Forge["terms"]>) =>
  handingOver(forge.handover(forge.terms(...terms)));
const heirsBlock = (changes: Partial<Header> = {}, signers?: number[]) =>
  accepting(heirs.finality([heirs.header(undefined, [], changes)], signers));
const foundersBlock = (height: number) =>
  accepting(forge.finality([forge.header(undefined, [], { height })]));

/** A deposit is ready to be paid, and then these show a fork. */
const forkedBy =
  (...steps: Attack[]): Attack =>
  async (scene) => {
    const receipt = forge.receipt(scene.deposits());
    await scene.first(scene.show(receipt.finality));
    for (const step of steps) await scene.first(step(scene));
    return scene.bridge.pay(receipt);
  };
const closingAt = (height: number) =>
  accepting(forge.handover(forge.terms(), { ...genuine.header, height: height - 1 }).finality);
const closing =
  (signers: HDNodeWallet[]): Attack =>
  async ({ bridge }) =>
    bridge.send("close", signedBy(signers, closeDigest(await bridge.site(), 1n)));

export const ATTACKS: Record<string, Record<string, Attack>> = {
  ClosingBlockNotAccepted: {
    "nobody signed a handover": ({ bridge }) => bridge.send("handOver", ...handOverArguments(mild)),
  },
  NotItsTerms: {
    "a closing block is given other terms": handingOver({ ...mild, terms: sweeping.terms }),
    "a plain block is given terms": handingOver({ ...mild, finality: genuine }),
  },
  NotTheNextEpoch: {
    "the terms skip an epoch": closingOn([], [], { epoch: 2 }),
    "the terms follow another origin": closingOn([], [], { previous_origin: noise(0) }),
    "retired keys close their heirs' epoch": after(
      sweeping,
      handingOver(forge.handover(forge.after(sweeping).terms())),
    ),
    "a handover is shown again": after(mild, handingOver(mild)),
  },
  SeatsOutOfOrder: {
    "the leavers descend": closingOn([2, 1]),
    "the newcomers descend": closingOn([], [11, 10]),
  },
  NotAMember: { "a vacant number leaves": closingOn([11]) },
  SeatNotFree: {
    "a newcomer takes a member's number": closingOn([], [3]),
    "a newcomer takes a leaver's number": closingOn([3], [3]),
    "a newcomer's number is too high": closingOn([], [2048]),
  },
  UnknownEpoch: { "a block comes before its handover": heirsBlock() },
  AnotherEpoch: { "a descendant is of the next epoch": finalThrough(heirs.extension({ kind: "plain" })) },
  OutsideItsEpoch: {
    "retired keys take a height of their heirs": after(sweeping, foundersBlock(3)),
    "heirs take a height of the founders": after(mild, heirsBlock({ height: 1 })),
  },
  Retired: { "retired keys sign a fork": after(sweeping, freezing(ours, theirs)) },
  NoMajority: {
    "nobody need sign": founding({ watchers: [], threshold: 0 }),
    "half may sign": founding({ ...USURPERS, threshold: 1 }),
    "the watchers lower their threshold": replacing([first, second], { ...ROSTER, threshold: 1 }),
  },
  ThresholdOutOfReach: { "more must sign than there are": founding({ ...ROSTER, threshold: 4 }) },
  WatchersOutOfOrder: {
    "one watcher is named twice": founding({ watchers: [first.address, first.address], threshold: 2 }),
  },
  TooFewWatchers: {
    "nobody vouches": vouching([]),
    "one too few vouch": vouching([third]),
    "one watcher names a new roster": replacing([first], USURPERS),
  },
  SignersOutOfOrder: { "one watcher signs twice": vouching([second, second]) },
  NotAWatcher: {
    "strangers vouch": vouching(STRANGERS),
    "strangers close the bridge": closing(STRANGERS),
    "strangers name themselves": replacing(STRANGERS, USURPERS),
    "they signed for other transfers": vouching([first, second], {}, { transfers_root: noise(0) }),
    "they signed for another count": vouching([first, second], {}, { transfers: 1 }),
    "they signed for another contract": vouching([first, second], { address: RECIPIENT }),
    "they signed for another EVM chain": vouching([first, second], { evmChain: 1n }),
    "they signed for another Tessel chain": vouching([first, second], { chain: noise(0) }),
    "they waited for another delay": vouching([first, second], { delaySeconds: 1 }),
    "they agreed to another roster": replacing([first, second], USURPERS, ROSTER),
    "watchers who were replaced vouch": async (scene) => {
      await scene.first(replacing([first, second], USURPERS)(scene));
      await scene.first(vouching(STRANGERS)(scene));
      return vouching([first, second])(scene);
    },
    "a consent is used again": async (scene) => {
      await scene.first(replacing([first, second], ROSTER)(scene));
      return replacing([first, second], ROSTER)(scene);
    },
  },
  NotVouched: {
    "a quorum alone signs for a block": async ({ bridge, tag }) => {
      const receipt = forge.receipt([forge.deposit(tag)]);
      await bridge.accept(receipt.finality);
      return bridge.pay(receipt);
    },
    "the watchers signed for its parent": async (scene) => {
      await scene.first(scene.show(genuine));
      const finality = forge.finality([forge.header(genuine.header, scene.deposits())]);
      await scene.first(scene.bridge.accept(finality));
      return scene.bridge.pay(forge.receipt(scene.deposits(), 0, finality));
    },
  },
  NotTheNextKeys: {
    "a stranger enrolls keys of its own": async (scene) =>
      (await scene.create(forge, entries)).enroll(entriesOf(twoPages.chain.genesis).slice(20, 30)),
    "a page is enrolled twice": ({ bridge }) => bridge.send("enroll", ...(batchesOf(entries)[0] ?? [])),
  },
  RepeatedKey: {
    "one key holds two seats": enrolling(entries[0] as Entry),
    "a newcomer has a member's key": closingOn([], [], {
      seated: [{ number: 10, validator: forge.chain.genesis.validators[0]! }],
    }),
  },
  PageNotStored: {
    "a page's account cannot be made": async (scene) => {
      const bridge = await scene.create(forge, entries);
      await scene.evm.provider.send("anvil_setCode", [
        getCreateAddress({ from: bridge.address, nonce: 1 }),
        "0x00",
      ]);
      return bridge.send("enroll", ...(batchesOf(entries)[0] ?? []));
    },
  },
  KeysMissing: {
    "those who stay sign for everyone, before the newcomers are in": async (scene) => {
      await scene.first(scene.bridge.accept(mild.finality));
      await scene.first(scene.bridge.send("handOver", ...handOverArguments(mild)));
      const { certificate, ...rest } = heirs.finality([heirs.header(undefined, [])], [3, 4, 5, 6, 7]);
      return scene.bridge.accept({ ...rest, certificate: { ...certificate, signers: "f800" } });
    },
    "the first page signs for everyone, before the rest are in": async (scene) => {
      const keys = entriesOf(twoPages.chain.genesis);
      const bridge = await scene.create(twoPages, keys);
      const batch = batchesOf(keys)[0]!;
      await scene.first(bridge.send("enroll", ...batch));
      const finality = twoPages.finality([twoPages.header(undefined, [])], range(batch[0].length));
      return bridge.accept({
        ...finality,
        certificate: { ...finality.certificate, signers: "ff".repeat(batch[0].length / 8) },
      });
    },
  },
  IdentityKey: {
    "the identity is a key, and its own proof": enrolling({
      key: words(0n, 0n),
      proof: words(0n, 0n, 0n, 0n),
    }),
    "a quorum's keys cancel out": async (scene) => {
      const cancelling = new Forge([5n, 6n, Fr.neg(11n), 7n]);
      await scene.first(scene.open(cancelling));
      return scene.bridge.accept(cancelling.finality([cancelling.header(undefined, [])]));
    },
  },
  PrecompileFailed: {
    "a key is outside G1": enrolling({
      ...entryOf(G1.Point.BASE, 1n),
      key: words(keyOutsideG1.x, keyOutsideG1.y),
    }),
    "a signature is outside G2": sealedWith(signatureOutsideG2()),
    "a signature is not on the curve": sealedWith(words(1n, 2n, 3n, 4n)),
    "a signature has bits in its padding": sealedWith(
      sealOf(genuine.certificate).signature.map((word, i) => (i === 0 ? word | (1n << 200n) : word)),
    ),
  },
  BadSignature: {
    "a rogue key cancels all the others": enrolling(entryOf(rogueKey, 1n)),
    "a key has another's proof": enrolling({ ...entryOf(G1.Point.BASE, 1n), proof: entries[0]?.proof ?? [] }),
    "a key's negation has its proof, negated": enrolling({
      key: entryOf(G1.Point.BASE.negate(), 1n).key,
      proof: signatureWords(possession(Fr.neg(1n), G1.Point.BASE.toBytes(true))),
    }),
    "heirs signed over the old origin": after(mild, ({ bridge }) => {
      const finality = heirs.finality([heirs.header(undefined, [])]);
      const { signature } = forge.certify(finality.certificate.vote, heirs.members.slice(0, 6));
      return bridge.accept({ ...finality, certificate: { ...finality.certificate, signature } });
    }),
    "the signature is the identity": sealedWith(words(0n, 0n, 0n, 0n)),
    "the bitmap claims one who did not sign": certifiedAs({ signers: "ff00" }),
    "the same validators signed for another chain": certifiedAs(
      Forge.of(10, { name: "other" }).certify(genuine.certificate.vote),
    ),
    "the block is only justified": certifiedAs(
      forge.certify({ kind: "justify", source: forge.chain.origin, target: checkpointOf(genuine.header) }),
    ),
    "the vote has the block's hash and another round": certifiedAs(
      forge.certify({ kind: "finalize", target: { ...checkpointOf(genuine.header), round: 2 } }),
    ),
    "the header has another root": accepting({
      ...genuine,
      header: { ...genuine.header, transfers_root: noise(0) },
    }),
    "a final block is given a child": accepting({
      ...genuine,
      descendants: [forge.header(genuine.header, [])],
    }),
    "an unsigned block has the height of an accepted one": async (scene) => {
      await scene.first(scene.bridge.accept(genuine));
      return scene.bridge.accept({ ...genuine, header: { ...genuine.header, proposer: 1 } });
    },
    "the first vote of a fork is forged": freezing({ ...ours, vote: theirs.vote }, ours),
    "the second vote of a fork is forged": freezing(ours, { ...ours, vote: theirs.vote }),
    "one side of a fork is another chain's": freezing(
      ours,
      Forge.of(10, { name: "other" }).certify(theirs.vote),
    ),
  },
  BitmapLength: {
    "the bitmap has a byte too many": certifiedAs({ signers: "7f0000" }),
    "the bitmap has a byte too few": certifiedAs({ signers: "7f" }),
  },
  SpareBits: {
    "a leaver is among the signers": after(mild, heirsBlock({}, range(9).slice(2))),
    "the first spare bit is set": certifiedAs({ signers: "7f04" }),
    "spare bits make up a quorum": certifiedAs({
      ...forge.certify(genuine.certificate.vote, [0]),
      signers: "01fc",
    }),
  },
  NoQuorum: {
    "one too few signed": certifiedAs(forge.certify(genuine.certificate.vote, range(6))),
    "one too few heirs signed": after(mild, heirsBlock({}, [3, 4, 5, 10, 17])),
    "nobody signed": certifiedAs(forge.certify(genuine.certificate.vote, [])),
    "a few double voters claim a fork": freezing(ours, forge.certify(theirs.vote, range(6))),
  },
  NotTheParent: {
    "an accepted block is given a made-up parent": async (scene) => {
      const finality = forge.finality([forge.header(genuine.header, [])]);
      await scene.first(scene.bridge.accept(finality));
      return scene.bridge.accept({
        ...finality,
        header: forge.header(undefined, scene.deposits()),
        descendants: [finality.header],
      });
    },
    "a descendant has another parent": finalThrough({ parent: at(1) }),
    "a descendant gives its parent another round": finalThrough({
      parent: { ...checkpointOf(genuine.header), round: 0 },
    }),
  },
  WrongRole: {
    "a block that trails its epoch's last has deposits": accepting(
      forge.finality([forge.header(undefined, [], { extension: TRAILING })]),
    ),
    "a block that closes no epoch is final through one that trails": finalThrough({ extension: TRAILING }),
  },
  NotTheNextHeight: { "a descendant skips a height": finalThrough({ height: 3 }) },
  NotTheParentsLink: {
    "a descendant certifies another link": finalThrough({ parent_certificate: forge.certify(justify(0, 1)) }),
    "a descendant certifies nothing": finalThrough({ parent_certificate: null }),
  },
  BeatNotLater: {
    "a descendant has its parent's beat": finalThrough({ beat: 1, body: { root: noise(0), bytes: 0 } }),
  },
  BodyOverItsRoom: {
    "a descendant is a byte too large": finalThrough({ body: { root: noise(0), bytes: 498_001 } }),
  },
  NoConflict: {
    "one vote has two certificates": freezingBy(finalize(5), finalize(5)),
    "a block is justified, and then finalized": freezingBy(justify(4, 5), finalize(5)),
    "a block is finalized, and its child justified": freezingBy(finalize(5), justify(5, 9)),
    "a block is finalized, and its child justified in the next round": freezingBy(finalize(5), justify(5, 6)),
    "two blocks are finalized in turn": freezingBy(finalize(6), finalize(5)),
    "two links share a source": freezingBy(justify(4, 9), justify(4, 5)),
    "two links share a source, in the other order": freezingBy(justify(4, 5), justify(4, 9)),
    "two links overlap": freezingBy(justify(1, 5), justify(3, 7)),
  },
  NotAVote: {
    "a quorum signed a vote with a byte after it": ({ bridge }) => {
      const vote = encode(formats.Vote, ours.vote);
      const longer = Uint8Array.of(...vote, 0);
      const seals = [ours, { ...ours, ...forge.signBytes(longer) }].map(sealOf);
      return bridge.send("freeze", 0, [vote, longer], seals);
    },
  },
  VoteGoesBack: { "a link ends where it starts": freezingBy(justify(5, 5), justify(1, 9)) },
  NotATaggedTransfer: {
    "a deposit has no tag": depositing({ tag: null }),
    "a quorum finalized a transfer with a byte after it": async (scene) => {
      const longer = concat([encode(formats.Transfer, forge.deposit(scene.tag)), "0x00"]);
      const leaf = sha256(
        concat(["0x00", sha256(concat(["0x0f000000", toUtf8Bytes("tessel/transfer"), longer]))]),
      );
      const header = forge.header(undefined, [], { transfers: 1, transfers_root: leaf.slice(2) });
      await scene.first(scene.show(forge.finality([header])));
      return scene.bridge.send("pay", longer, 0, 1, []);
    },
    "two nodes of the tree pose as a transfer": async (scene) => {
      const receipt = forge.receipt(scene.deposits());
      await scene.first(scene.show(receipt.finality));
      const [, , , path] = payArguments(receipt);
      return scene.bridge.send("pay", concat(path.slice(0, 2)), 0, 3, path.slice(1));
    },
  },
  AnotherChain: { "a deposit names another chain": depositing({ chain: noise(0) }) },
  NotToTheVault: { "a transfer pays somebody else": depositing({ to: forge.deposit(0n).from }) },
  FromTheVault: { "the vault pays itself": depositing({ from: VAULT }) },
  UnknownTag: {
    "a tag is nobody's": depositing({ tag: "7" }),
    "a tag is for another bridge with the same vault": async (scene) => {
      const receipt = forge.receipt(scene.deposits());
      await scene.first(scene.redeem(receipt));
      await scene.first(scene.open(forge));
      return scene.redeem(receipt);
    },
  },
  TagTaken: { "a tag is registered again": ({ bridge }) => bridge.send("register", RECIPIENT) },
  LeafOutsideTree: {
    "a block's only leaf has another index": (scene) =>
      scene.redeem({ ...forge.receipt([forge.deposit(scene.tag)]), index: 1 }),
    "the index has a high bit": altering(() => ({ index: 8 }), 0),
    "the index is the count": altering(() => ({ index: 5 }), 4),
  },
  PathLength: {
    "the path has a sibling too many": altering(({ path }) => ({ path: [...path, noise(0)] })),
    "the path has a sibling too few": altering(({ path }) => ({ path: path.slice(0, -1) })),
  },
  NotInAnAcceptedBlock: {
    "the watchers alone sign for a block": async (scene) => {
      const receipt = forge.receipt(scene.deposits());
      await scene.first(scene.bridge.vouch(receipt.finality.header, credulous));
      return scene.bridge.pay(receipt);
    },
    "the block was never shown": (scene) => scene.bridge.pay(forge.receipt(scene.deposits())),
    "the amount is raised": altering(({ transfer }) => ({ transfer: { ...transfer, amount: "6" } })),
    "the nonce is fresh": altering(({ transfer }) => ({ transfer: { ...transfer, nonce: "99" } })),
    "the index is its neighbour's": altering(() => ({ index: 1 })),
    "the last leaf is placed in a smaller tree": async (scene) => {
      const receipt = forge.receipt(scene.deposits(), 4);
      await scene.first(scene.show(receipt.finality));
      const [transfer, , , path] = payArguments(receipt);
      return scene.bridge.send("pay", transfer, 1, 2, path);
    },
  },
  TooEarly: {
    "the block has not stood its time": async (scene) => {
      await scene.first(scene.open(forge, 3600));
      return scene.redeem(forge.receipt(scene.deposits()));
    },
  },
  AlreadyPaid: {
    "a receipt is shown twice": (scene) => paidAgain(scene, scene.deposits(), 0, false),
    "a deposit is in its block twice": (scene) =>
      paidAgain(scene, [...scene.deposits(), forge.deposit(scene.tag)], 5, false),
    "a deposit is in a later block too": (scene) => paidAgain(scene, scene.deposits().slice(0, 2), 0, true),
    "a deposit's rival is in a later block": (scene) =>
      paidAgain(scene, scene.deposits({ amount: "9" }), 0, true),
  },
  Frozen: {
    "the old set goes on after its handover": forkedBy(handingOver(mild), foundersBlock(3)),
    "a closing block is lower than an accepted one": forkedBy(foundersBlock(3), closingAt(2)),
    "an epoch is closed twice": forkedBy(closingAt(5), closingAt(2)),
    "a fork comes out after the handover": forkedBy(handingOver(mild), freezing(ours, theirs)),
    "the heirs fork": forkedBy(handingOver(mild), ({ bridge }) =>
      bridge.send("freeze", ...freezeArguments(heirs.certify(ours.vote), heirs.certify(theirs.vote), 1)),
    ),
    "the watchers have closed it": forkedBy(closing([first, second])),
    "a block that was accepted before the fork": async (scene) => {
      const receipt = forge.receipt(scene.deposits());
      await scene.first(scene.show(receipt.finality));
      await scene.first(freezing(ours, theirs)(scene));
      return scene.bridge.pay(receipt);
    },
    "a block that comes after the fork": async (scene) => {
      await scene.first(freezingBy(finalize(5), justify(4, 6))(scene));
      return scene.redeem(forge.receipt(scene.deposits()));
    },
    "a second block at one height": async (scene) => {
      await scene.first(scene.bridge.accept(genuine));
      return scene.redeem(forge.receipt(scene.deposits()));
    },
  },
};

/** Pays the usual first deposit, and then tries `transfers[index]`, in the same block or in its child. */
async function paidAgain(scene: Scene, transfers: Transfer[], index: number, later: boolean): Promise<void> {
  const paid = forge.receipt(later ? scene.deposits() : transfers);
  await scene.first(scene.redeem(paid));
  const finality = later ? forge.finality([forge.header(paid.finality.header, transfers)]) : paid.finality;
  await scene.redeem(forge.receipt(transfers, index, finality));
}
