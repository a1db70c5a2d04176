"""A story's record, indexed for the checks, with the chain executed from what the feeds gave."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from functools import cached_property
from math import inf

import formats as f
from checks.calls import Branch, Report, final_blocks, headers
from checks.wages import wage_flaws
from harness.node import round_of
from proofs import Verifier


def load(path):
    with open(path) as lines:
        return [json.loads(line) for line in lines]


class Steps:
    """The highest value so far, over time."""

    def __init__(self, points):
        self.times, self.values = [], []
        for at, value in sorted(points):
            if not self.values or value > self.values[-1]:
                self.times.append(at)
                self.values.append(value)

    def before(self, moment):
        index = bisect_left(self.times, moment)
        return self.values[index - 1] if index else 0

    def reached(self, value):
        index = bisect_left(self.values, value)
        return self.times[index] if index < len(self.times) else inf


class Record:
    def __init__(self, events):
        self.events, self.by_kind = events, defaultdict(list)
        for event in events:
            self.by_kind[event["kind"]].append(event)
        founded = self["founded"][0]
        self.genesis, self.wallets, self.balance = founded["genesis"], founded["wallets"], founded["balance"]
        self.verifier, self.slot_s = Verifier(self.genesis), self.genesis["slot_ms"] / 1000
        for event in self["handover"]:
            self.verifier.follow(event["value"])
        self.calendar, self.zero, self.end = self.verifier.calendar, self.genesis["start"] / 1000, events[-1]["at"]
        self.validators = [validator["name"] for validator in self.genesis["validators"]]
        self.newcomers = [event["node"] for event in self["newcomer"]]
        self.upstreams = {event["node"]: event["upstreams"] for event in self["follower"]}
        self.nodes = [*self.validators, *self.upstreams, *(event["node"] for event in self["key_copied"])]
        self.proofs = {event["key"]: event["value"] for event in self["proof"]}
        self.bodies = {event["key"]: event["numbers"] for event in self["body"]}
        self.transfers = [row for event in self["signed"] for row in event["rows"]]
        self.moments = defaultdict(list)
        for fault in self["fault"]:
            self.moments[fault["node"], fault["action"]].append(fault["at"])
        self.tags = {event["number"]: event["tag"] for event in self["adopted"] + self["allowed"]}
        self.points, self.is_strict = {}, bool(self["strict"])
        self.form, self.calls = self["opened"][0]["form"], self["call"]
        self.doubled = {number for event in self["doubled"] for number in event["numbers"]}

    def __getitem__(self, kind):
        return self.by_kind[kind]

    def where(self, event):
        return f"{event.get('node', 'all')} at {event['at'] - self.zero:.2f} s"

    def traced(self, *names):
        return [event for event in self["traced"] if event["event"] in names]

    def in_epochs(self, name):
        """Each traced event of this name, with the epoch that its node was in."""
        epochs = defaultdict(int)
        for event in self.traced(name, "started", "entered"):
            if event["event"] == name:
                yield epochs[event["node"]], event
            else:
                epochs[event["node"]] = event.get("epoch", 0)

    def number(self, node):
        """Of the validator whose key this node holds."""
        return self.validators.index(next((each["of"] for each in self["key_copied"] if each["node"] == node), node))

    def last(self, node, action, moment):
        """When this was last done to the node, before a moment."""
        moments = self.moments[node, action]
        index = bisect_right(moments, moment)
        return moments[index - 1] if index else -inf

    def between(self, node, action, since, until):
        return self.last(node, action, until) > since

    def hampered(self, node, since, until):
        """Whether the process was down, paused or starved at any time in between."""
        pairs = ("kill", "start"), ("pause", "resume"), ("throttle", "unthrottle"), ("squeeze", "start")
        for harm, cure in *pairs, ("slow_disk", "quick_disk"):
            harmed, cured = self.last(node, harm, until), self.last(node, cure, since)
            if harm == "pause":
                cured = max(cured, self.last(node, "start", since))
            if harmed > cured:
                return True
        return False

    def is_damaged(self, event):
        """Whether the node's disk or config was then spoilt, so that it had reason to stop."""
        return self.last(event["node"], "damage", event["at"]) > self.last(event["node"], "repair", event["at"])

    def damage(self, event):
        """The last that was done to the node, in words."""
        moment = self.last(event["node"], "damage", event["at"])
        return next((fault["by"] for fault in self["fault"] if fault["at"] == moment), "no damage")

    def first_accounts(self):
        addresses = map(f.address_of, range(self.wallets))
        return {address: {"address": address, "balance": self.balance, "nonce": 0} for address in addresses}

    # From the crowd's short form.

    def id(self, number):
        if isinstance(number, str):
            return bytes.fromhex(number)
        payer, payee, amount, fee, nonce, last = self.transfers[number]
        transfer = {"chain": self.verifier.id, "from": f.address_of(payer), "to": f.address_of(payee)}
        transfer["tag"] = self.tags.get(number, number)
        return bytes.fromhex(
            f.transfer_id(transfer | {"amount": amount, "fee": fee, "nonce": nonce, "last_valid_slot": last})
        )

    def header(self, key):
        return self.proofs[key]["header"]

    def point(self, key):
        if key not in self.points:
            self.points[key] = f.checkpoint_of(self.header(key))
        return self.points[key]

    @cached_property
    def claims(self):
        """Each time that a node called a block final: the event, the height and the block's hash."""
        keys = [(event, event["finality"]) for event in self["block"]]
        keys += [(event, event["proof"]) for event in self["balance"] if "proof" in event]
        keys += [(e, key) for e in self["said"] for key in {row[3] for row in e["rows"] if row[2] == "finalized"}]
        claims = [(event, self.header(key)["height"], self.point(key)["hash"]) for event, key in keys]
        claims += [(event, event["height"], event["finalized"]["hash"]) for event in self["status"]]
        return sorted(claims, key=lambda claim: claim[0]["at"])

    @cached_property
    def blocks(self):
        """By height, the first that any feed gave: its header, and its transfers' numbers."""
        blocks = {}
        for event in self["block"]:
            header = self.header(event["finality"])
            blocks.setdefault(header["height"], (header, self.bodies[event["body"]]))
        return blocks

    @cached_property
    def top(self):
        """The feeds together gave every block up to this."""
        return next(height for height in range(len(self.blocks) + 1) if height + 1 not in self.blocks)

    @cached_property
    def paid(self):
        return {number: height for height, (_, numbers) in self.blocks.items() for number in numbers}

    @cached_property
    def used(self):
        """The height at which each wallet's nonce was used, and by which transfer."""
        known = ((number, height) for number, height in self.paid.items() if isinstance(number, int))
        return {(self.transfers[number][0], self.transfers[number][4]): (height, number) for number, height in known}

    @cached_property
    def closed(self):
        """The slots that the chain has closed, by height. One more, since Steps starts from 0."""
        return Steps(
            (height, self.verifier.of(header).calendar.closed_slot(header["beat"]) + 1)
            for height, (header, _) in self.blocks.items()
        )

    @cached_property
    def execution(self):
        """Each wallet's history, as (height, balance, nonce), and all that was wrong with the blocks."""
        accounts = {wallet: [self.balance, 0] for wallet in range(self.wallets)}
        histories = defaultdict(lambda: [(0, 0, 0)], {wallet: [(0, self.balance, 0)] for wallet in accounts})
        leaves, touched, wrong, burned = {}, set(accounts), [], 0
        settled = 0
        for height in range(1, self.top + 1):
            header, numbers = self.blocks[height]
            least, opening = (int(self.verifier.of(header).fees[key]) for key in ("least", "opening"))
            epoch = self.verifier.of(header)
            signed = (self.transfers[number] for number in numbers if isinstance(number, int))
            if wages := [row for row in signed if row[0] == f.MINT]:
                flaws = wage_flaws(epoch, header, burned - settled, accounts, wages)
                wrong += (f"block {height} pays {flaw}" for flaw in flaws)
            if wages or epoch.rules < 9:
                settled = burned - sum(row[2] for row in wages)
            for number in numbers:
                if isinstance(number, str):
                    wrong.append(f"block {height} holds {number}, which was never signed")
                    continue
                payer, payee, amount, fee, nonce, last = self.transfers[number]
                if payer == f.MINT:
                    accounts.setdefault(payee, [0, 0])[0] += amount
                    touched.add(payee)
                    burned -= amount
                    continue
                balance, next_nonce = accounts.get(payer, (-1, -1))
                is_late = self.verifier.of(header).calendar.slot(header["beat"]) > last
                if (
                    is_late
                    or nonce != next_nonce
                    or balance < amount + fee
                    or fee < least + opening * (payee not in accounts)
                ):
                    wrong.append(f"block {height} may not hold transfer {number}")
                    continue
                accounts[payer] = [balance - amount - fee, nonce + 1]
                accounts.setdefault(payee, [0, 0])[0] += amount
                touched |= {payer, payee}
                burned += fee
            for wallet in touched:
                histories[wallet].append((height, *accounts[wallet]))
                leaves[wallet] = f.leaf(
                    f.key_of(f.address_of(wallet)) + b"".join(f.uint(8, n) for n in accounts[wallet])
                )
            level, touched = [leaves[wallet] for wallet in accounts], set()
            while len(level) > 1:
                level = [
                    f.parent(*level[i : i + 2]) if i + 1 < len(level) else level[i] for i in range(0, len(level), 2)
                ]
            if header["state"] != {"root": level[0].hex(), "accounts": len(accounts), "burned": str(burned)}:
                wrong.append(f"block {height} commits to another state than its transfers give")
        return histories, wrong

    def account(self, wallet, height):
        history = self.execution[0][wallet]
        return list(history[bisect_right(history, (height, inf)) - 1][1:])

    @cached_property
    def shown(self):
        """For each node and each of its disks, the height that it had shown to a client."""
        points = defaultdict(list)
        heights = [(event, height) for event, height, _ in self.claims] + [(e, e["height"]) for e in self["balance"]]
        for event, height in heights:
            # An answer can be read after its node was killed, so it belongs to the disk at which it was asked for.
            asked = event.get("sent") or event.get("opened") or min(row[1] for row in event["rows"])
            points[event["node"], self.last(event["node"], "replace_disk", asked)].append((event["at"], height))
        return defaultdict(lambda: Steps([]), {key: Steps(each) for key, each in points.items()})

    def own_floor(self, node, moment):
        return self.shown[node, self.last(node, "replace_disk", moment)].before(moment)

    @cached_property
    def ever_shown(self):
        points = defaultdict(list)
        for (node, _), steps in list(self.shown.items()):
            points[node] += zip(steps.times, steps.values, strict=True)
        return {node: Steps(points[node]) for node in self.nodes}

    @cached_property
    def final(self):
        """The height that anyone had shown."""
        return Steps(
            point for steps in self.ever_shown.values() for point in zip(steps.times, steps.values, strict=True)
        )

    @cached_property
    def start_floors(self):
        """For each start, what over a third of the validators had called final by then. No quorum can be without them.

        A follower is held only to what an upstream had that was there to be asked, unless its story excuses nothing."""
        floors, strict = {}, {event["node"] for event in self["excused_nothing"]}
        for fault in (fault for fault in self["fault"] if fault["action"] == "start"):
            heights = {node: steps.before(fault["at"]) for node, steps in self.ever_shown.items()}
            floor = sorted(heights[node] for node in self.validators)[self.verifier.quorum - 1]
            if (upstreams := self.upstreams.get(fault["node"])) and fault["node"] not in strict:
                there = (node for node in upstreams if not self.hampered(node, fault["at"] - 5, fault["at"] + 5))
                floor = min(floor, max((self.own_floor(node, fault["at"]) for node in there), default=0))
            floors[fault["node"], fault["at"]] = floor
        return floors

    def start_floor(self, node, moment):
        return self.start_floors.get((node, self.last(node, "start", moment)), 0)

    def rows(self, *words):
        """Each thing that a node said of a transfer: the event, the transfer's number, when it was asked, and the word."""
        return ((event, *row[:3]) for event in self["said"] for row in event["rows"] if row[2] in words)

    def is_crowded(self, since, until):
        """Whether the cores were full. A node's API gives way to all else, so it may then be as late as it likes."""
        samples = (each for each in self["host"] if since <= each["at"] <= until + 1 + each["clients"])
        return not self.is_strict and any(each["idle"] < 0.05 for each in samples)

    def host(self, since, until):
        """How late the check's own parts were in between, in words."""
        samples = [each for each in self["host"] if since <= each["at"] <= until + 1] or self["host"][-1:]
        worst = {key: max(each[key] for each in samples) for key in ("clients", "relay", "disk")}
        idle = sum(each["idle"] for each in samples) / len(samples)
        return "clients up to {clients:.2f} s late, relay {relay:.2f} s, a sync {disk:.2f} s".format(**worst) + (
            f", cores {idle:.0%} idle"
        )

    # From the calls that are recorded in full.

    def slot_start(self, slot):
        return self.genesis["start"] / 1000 + slot * self.slot_s

    def beat_start(self, beat):
        return self.slot_start(beat / self.calendar.beats)

    def faults(self, node, *actions):
        return sorted(at for action in actions for at in self.moments[node, action])

    @cached_property
    def branches(self):
        if not self.doubled:
            return [Branch(self.calls)]
        at, sides = self["doubled"][0]["at"], self["doubled"][0]["branches"]
        # A node that comes back with an empty disk may meet either branch, so it belongs to neither.
        calls = [c for c in self.calls if c["at"] < min(self.faults(c["node"], "replace_disk"), default=c["at"] + 1)]
        return [Branch([call for call in calls if call["node"] in side or call["at"] < at]) for side in sides]

    @cached_property
    def reports(self):
        """Each time that a node called a block final."""
        beats = {f.checkpoint_of(header)["hash"]: header["beat"] for call in self.calls for header in headers(call)}

        def report(call, height, point):
            # A status names only the slot, and no proof may show the last block of a story.
            beat = beats.get(point["hash"]) or call["answer"]["final_slot"] * self.calendar.beats
            return Report(call["at"], call["node"], height, point["round"], beat)

        return [report(call, *block) for call in self.calls for block in final_blocks(call)]

    @cached_property
    def signatures(self):
        """All that was traced as signed or sent, each with `what` it is, its `round` and its signer's `number`."""
        return [
            event
            | {"what": event["vote"]["kind"] if "vote" in event else event["event"]}
            | {"round": round_of(event), "number": self.number(event["node"])}
            for event in self.traced("recorded", "sent", "repeated", "proposed", "voted_to_skip")
        ]

    def highest_before(self, moment):
        return max((report.height for report in self.reports if report.at < moment), default=0)
