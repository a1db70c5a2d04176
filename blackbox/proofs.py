"""A verifier for every proof in docs/protocol/formats.md.

Each method returns, or raises Invalid."""

import json
from copy import copy, deepcopy
from functools import cache
from itertools import pairwise

from blspy import G1Element, G2Element, PopSchemeMPL

import formats as f
import shapes


class Invalid(Exception):
    pass


def require(condition, otherwise):
    if not condition:
        raise Invalid(otherwise)


def require_shape(shape, value):
    require(shape(value), "another kind or version, or a spelling that docs/protocol/formats.md forbids")


def overhear(text):
    """JSON for the record. What `json.loads` would silently mend stays in it, for the verifier to refuse."""

    def fields(pairs):
        value = dict(pairs)
        return value if len(value) == len(pairs) else value | {"a key is repeated": True}

    return json.loads(text, object_pairs_hook=fields, parse_int=lambda digits: -0.0 if digits == "-0" else int(digits))


def read(text):
    """JSON with no repeated key, and with its numbers in plain digits."""

    def number(digits):
        require(digits.isdigit(), "a number that is not in plain digits")
        return int(digits)

    def fields(pairs):
        require(len(dict(pairs)) == len(pairs), "a repeated key")
        return dict(pairs)

    return json.loads(text, object_pairs_hook=fields, parse_int=number, parse_float=number, parse_constant=number)


@cache
def signed_by(keys, message, signature):
    try:
        points = [G1Element.from_bytes(bytes.fromhex(key)) for key in keys]
        return PopSchemeMPL.fast_aggregate_verify(points, message, G2Element.from_bytes(bytes.fromhex(signature)))
    except (ValueError, RuntimeError):
        return False


@cache
def has_proved_keys(name: str, vote_key: str, proof_of_possession: str, network_key: str) -> bool:
    try:
        key, proof = G1Element.from_bytes(bytes.fromhex(vote_key)), bytes.fromhex(proof_of_possession)
        return f.is_proper(network_key) and PopSchemeMPL.pop_verify(key, G2Element.from_bytes(proof))
    except (ValueError, RuntimeError):
        return False


class Verifier:
    """A chain in one epoch. It passes a block of another to the verifier of that, once it has followed that far."""

    def __init__(self, genesis):
        require_shape(shapes.GENESIS, genesis)
        self.id = f.chain_id(genesis).hex()
        self.origin = {"round": 0, "hash": self.id}
        self.number, self.height, self.epochs, self.version = 0, 0, [self], genesis["version"]
        self.adopt(genesis, dict(enumerate(genesis["validators"])))
        self.beat = self.calendar.genesis_beat

    def adopt(self, parameters: dict, validators: dict[int, dict]) -> None:
        blocks = parameters["blocks_per_slot"]
        require(1 <= blocks <= (4 if self.version == 3 else 40), "too many or too few blocks in a slot")
        require(10_000 * blocks <= parameters.get("slot_bytes", f.SLOT_BYTES) <= 80_000_000, "a slot of the wrong size")
        require(validators and all(has_proved_keys(**each) for each in validators.values()), "an improper key")
        for field in "name", "vote_key", "network_key":
            require(len({each[field] for each in validators.values()}) == len(validators), f"a repeated {field}")
        self.calendar, self.fees = f.Calendar(blocks, parameters.get("slot_bytes")), parameters["fees"]
        self.rules = parameters.get("rules", 3)
        self.validators, self.quorum = validators, (2 * len(validators) + 2) // 3
        self.keys = {number: each["vote_key"] for number, each in validators.items()}

    def follow(self, handover: dict) -> None:
        require_shape(shapes.HANDOVER, handover)
        old, terms = self.epochs[-1], handover["terms"]
        header, new = old.finality(handover["finality"]), copy(old)
        role = {"kind": "closing", "terms": f.terms_hash(terms)}
        require(f.epoch_of(header) == old.number and header.get("extension", {}).get("role") == role, "other terms")
        require((terms["epoch"], terms["previous_origin"]) == (old.number + 1, old.origin["hash"]), "another origin")
        require(terms["parameters"]["rules"] >= 4, "old rules")
        left, seated = terms["left"], [seat["number"] for seat in terms["seated"]]
        require(left == sorted(set(left) & old.keys.keys()), "a leaver with no seat, or out of order")
        require(seated == sorted(set(seated) - old.keys.keys()), "a number that is not free, or out of order")
        require(all(number < 2048 for number in seated), "too high a number")
        new.number, new.height, new.origin, new.version = terms["epoch"], header["height"], f.checkpoint_of(header), 4
        staying = {number: each for number, each in old.validators.items() if number not in left}
        new.adopt(terms["parameters"], staying | {seat["number"]: seat["validator"] for seat in terms["seated"]})
        new.beat = new.calendar.recount(header["beat"], old.calendar)
        self.epochs.append(new)

    def saved(self, file: dict) -> object:
        """Verifies a file from the genesis alone, by the handovers in it."""
        own, file = copy(self.epochs[0]), deepcopy(file)
        own.epochs, reason = [own], file.get("reason", {})
        inner = reason.get("sender") or reason.get("rival") or file
        for handover in inner.pop("handovers", []):
            own.follow(handover)
        if finality := (inner.get("blocks") or [inner])[-1].get("finality"):
            require(f.epoch_of(finality["header"]) == own.epochs[-1].number, "handovers to another epoch")
        return getattr(own.epochs[-1], file["kind"])(file)

    def of(self, header: dict) -> "Verifier":
        return self.epochs[min(f.epoch_of(header), len(self.epochs) - 1)]

    def statement(self, signers, statement, signature):
        message = f.counted(b"tessel/statement") + bytes.fromhex(self.origin["hash"]) + statement
        require(signed_by(tuple(self.keys[i] for i in signers), message, signature), "a bad signature")

    def members(self, text: str) -> list[int]:
        bitmap, width = bytes.fromhex(text), max(self.keys) + 1
        bits = int.from_bytes(bitmap, "little")
        named = [i for i in sorted(self.keys) if bits >> i & 1]
        require(len(bitmap) == (width + 7) // 8 and bits.bit_count() == len(named), "a bitmap that does not fit")
        return named

    def signers(self, certificate):
        require_shape(shapes.CERTIFICATE, certificate)
        vote, signers = certificate["vote"], self.members(certificate["signers"])
        require(signers, "no signer")
        require(vote["kind"] == "finalize" or vote["source"]["round"] < vote["target"]["round"], "a backward link")
        self.statement(signers, b"\0" + f.vote(vote), certificate["signature"])
        return set(signers)

    def quorum_for(self, vote, certificate):
        require(certificate["vote"] == vote, "a certificate for another vote")
        require(len(self.signers(certificate)) >= self.quorum, "no quorum")

    def in_epoch(self, header: dict) -> None:
        extension, role = header.get("extension") or {}, f.role_of(header)
        require(f.epoch_of(header) == self.number, "a block of another epoch")
        require(f.version_of(header) == (self.version if role == "plain" else 4), "a header of another version")
        is_empty = header["body"] == {"root": "00" * 32, "bytes": 0} and header["transfers"] == 0
        require(is_empty or role != "trailing", "a trailing block that is not empty")
        if (heard := extension.get("heard")) is not None:
            self.members(heard)

    def well_formed(self, header):
        self.in_epoch(header)
        body, certificate = header["body"], header.get("parent_certificate")
        require(header["round"] > header["parent"]["round"] and header["proposer"] in self.keys, "a bad header")
        require(0 < body["bytes"] <= 1_998_000 or body == {"root": "00" * 32, "bytes": 0}, "a bad body")
        if certificate is None:
            require(header["parent"] == self.origin and header["height"] == self.height + 1, "no parent certificate")
        else:
            vote = certificate["vote"]
            require(vote["kind"] == "justify" and vote["target"] == header["parent"], "another parent's certificate")

    def in_turn(self, parent_beat, header):
        require(parent_beat < header["beat"], "a beat that does not rise")
        require(header["body"]["bytes"] <= self.calendar.room(parent_beat, header["beat"]), "a body beyond its room")

    def finality(self, proof):
        require_shape(shapes.FINALITY, proof)
        if (its := self.of(proof["header"])) is not self:
            return its.finality(proof)
        headers = [proof["header"], *proof["descendants"]]
        require(f.role_of(proof["header"]) != "trailing", "a trailing block")
        for header in headers:
            self.in_epoch(header)
        for before, after in pairwise(headers):
            require(
                (f.role_of(after) == "trailing") == (f.role_of(before) != "plain"), "a descendant in the wrong role"
            )
            require(after["parent"] == f.checkpoint_of(before), "a descendant of another block")
            require(after["height"] == before["height"] + 1, "a descendant at the wrong height")
            require((after.get("parent_certificate") or {}).get("vote") == f.link_of(before), "a broken link")
            self.in_turn(before["beat"], after)
        self.quorum_for({"kind": "finalize", "target": f.checkpoint_of(headers[-1])}, proof["certificate"])
        return proof["header"]

    def final_header(self, proof: dict) -> dict:
        """That of a proof which has a version and a finality."""
        require(proof["version"] == f.version_of(proof["finality"]["header"]), "another version than its header's")
        return self.finality(proof["finality"])

    def receipt(self, proof):
        require_shape(shapes.RECEIPT, proof)
        require(proof["transfer"]["chain"] == self.id, "another chain")
        header, content = self.final_header(proof), bytes.fromhex(f.transfer_id(proof["transfer"]))
        top = f.climb(content, proof["index"], header["transfers"], proof["path"])
        require(top == header["transfers_root"], "a path to another root")

    def balance(self, proof):
        require_shape(shapes.BALANCE, proof)
        state = self.final_header(proof)["state"]
        content = f.account(proof["account"]) + f.settings(proof.get("settings"))
        top = f.climb(content, proof["number"], state["accounts"], proof["path"])
        require(top == state["root"], "a path to another root")

    def failure(self, proof):
        require_shape(shapes.FAILURE, proof)
        transfer, reason = proof["transfer"], proof["reason"]
        nonce = int(transfer["nonce"])
        require(transfer["chain"] == self.id, "another chain")
        require(proof["version"] == (reason.get("sender") or reason["rival"])["version"], "another version")
        require(proof["id"] == f.transfer_id(transfer), "another id")
        if reason["kind"] == "expired":
            self.balance(reason["sender"])
            sender, header = reason["sender"]["account"], reason["sender"]["finality"]["header"]
            require(sender["address"] == transfer["from"], "another sender")
            require(nonce < f.FIRST_ORDER, "an order, which can be signed again")
            next_change = f.FIRST_CHANGE + int((reason["sender"].get("settings") or {}).get("changes", 0))
            require((int(sender["nonce"]) if nonce < f.FIRST_CHANGE else next_change) <= nonce, "a used nonce")
            closed = self.of(header).calendar.closed_slot(header["beat"])
            require(closed >= transfer["last_valid_slot"], "not expired yet")
        else:
            self.receipt(reason["rival"])
            rival = reason["rival"]["transfer"]
            require((rival["from"], rival["nonce"]) == (transfer["from"], transfer["nonce"]), "no rival")
            require(f.transfer_id(rival) != proof["id"], "its own rival")
            require(nonce < f.FIRST_ORDER or f.terms_of(rival) != f.terms_of(transfer), "an order that was paid")

    def certified(self, finality: dict, justification: dict) -> None:
        """Rules 3 and 4 of the feed."""
        its, headers = self.of(finality["header"]), [finality["header"], *finality["descendants"]]
        for each in headers:
            its.well_formed(each)
            if certificate := each.get("parent_certificate"):
                its.quorum_for(certificate["vote"], certificate)
        its.quorum_for(f.link_of(headers[-1]), justification)

    def block(self, block):
        """Rules 2 to 5 of the feed."""
        require_shape(shapes.BLOCK, block)
        header = self.final_header(block)
        self.certified(block["finality"], block["justification"])
        ids = [bytes.fromhex(f.transfer_id(transfer)) for transfer in block["transfers"]]
        require((len(ids), f.root(ids)) == (header["transfers"], header["transfers_root"]), "other transfers")
        return header

    def feed(self, page):
        """A page in a file, which brings no cursor."""
        require_shape(shapes.FEED, page)
        require(page["blocks"], "no page of blocks")
        first = page["blocks"][0]["finality"]["header"]
        cursor, epoch = first["parent"] if first["height"] > 1 else self.epochs[0].origin, f.epoch_of(first)
        for height, block in enumerate(page["blocks"], max(first["height"], 1)):
            header = self.block(block)
            require((header["parent"], header["height"]) == (cursor, height), f"a gap before height {height}")
            its = self.of(header)
            require(its.number == epoch and (height > its.height + 1 or cursor == its.origin), "a block past its epoch")
            cursor, epoch = f.checkpoint_of(header), epoch + (f.role_of(header) == "closing")

    def history(self, blocks):
        """All blocks since the genesis. Beyond the feed's rules, each keeps to its beat and its room."""
        cursor, beat = self.origin, self.calendar.genesis_beat
        for height, block in enumerate(blocks, 1):
            header = self.block(block)
            require((header["parent"], header["height"]) == (cursor, height), f"a gap before height {height}")
            its = self.of(header)
            its.in_turn(its.beat if cursor == its.origin else beat, header)
            cursor, beat = f.checkpoint_of(header), header["beat"]

    def offence(self, offence):
        """Whom it convicts, and whether it is a fork."""
        first, second = offence["first"], offence["second"]
        if offence["kind"] == "votes":
            a, b = self.signers(first), self.signers(second)
            require(f.conflict(first["vote"], second["vote"]) and a & b, "no conflict")
            return a & b, min(len(a), len(b)) >= self.quorum
        a, b = first["header"], second["header"]
        require(a != b and (a["round"], a["proposer"]) == (b["round"], b["proposer"]), "no conflict")
        for proposal in first, second:
            self.well_formed(proposal["header"])
            require(f.version_of(proposal["header"]) == self.version, "a proposal of another version")
            statement = b"\1" + f.checkpoint(f.checkpoint_of(proposal["header"]))
            self.statement([a["proposer"]], statement, proposal["signature"])
        return {a["proposer"]}, False

    def evidence(self, proof):
        """Everyone convicted, and whether there was a fork."""
        require_shape(shapes.EVIDENCE, proof)
        if (number := (proof.get("epoch") or {}).get("number", 0)) in range(self.number + 1, len(self.epochs)):
            return self.epochs[number].evidence(proof)
        require(proof["chain"] == self.id and proof["charges"], "no charge on this chain")
        epoch = {"number": self.number, "origin": self.origin["hash"]} if self.version == 4 else None
        require((proof["version"], proof.get("epoch")) == (self.version, epoch), "another epoch")
        named, forked = set(), False
        for charge in proof["charges"]:
            convicted, fork = self.offence(charge["offence"])
            require(charge["culprits"] == sorted(convicted - named), "other culprits")
            require(charge["culprits"] or (fork and not forked), "an idle charge")
            named, forked = named | convicted, forked or fork
        return named, forked
