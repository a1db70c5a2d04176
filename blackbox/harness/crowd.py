"""The clients. They judge nothing: they record each answer, in a short form.

A transfer is recorded once and then named by its number. A proof of finality is recorded once and then named by its
digest. Of a receipt's path, only the root to which it climbs is kept.
"""

import asyncio
import hashlib
import json
import time
from collections import defaultdict, deque
from contextlib import suppress

import aiohttp

import formats as f

FOR_EVER = 1_000_000
# Wallet 0 is the busy one. Those from SPARE on are for transfers that may fail, and are used by one client at a time.
SPARE = 600
# This one is left to the SDK's withdrawal queue.
HOT = 999
TICK_S = 0.1
BROKEN = (TimeoutError, aiohttp.ClientError, OSError)


def short(data):
    return hashlib.sha256(data).hexdigest()[:12]


async def lines_of(reply):
    pieces = []
    async for chunk in reply.content.iter_any():
        *whole, rest = chunk.split(b"\n")
        for end in whole:
            yield b"".join([*pieces, end])
            pieces = []
        pieces.append(rest)


class Crowd:
    def __init__(self, cluster, note, rng):
        self.cluster, self.note, self.rng = cluster, note, rng
        self.chain, self.wallets = f.chain_id(cluster.genesis).hex(), list(cluster.wallets)
        self.slot_s = cluster.genesis["slot_ms"] / 1000
        # Addresses of their own, so that neither these nor the followers use up the others' allowance.
        self.http, self.quiet = (self.session(host) for host in (250, 251))
        self.texts, self.ids, self.numbers, self.unnoted = [], [], {}, []
        self.proofs, self.bodies, self.status = set(), set(), defaultdict(dict)
        self.due, self.paid, self.failed, self.rivals = {}, [], [], {}
        self.spare, self.open_orders = list(range(SPARE, HOT)), set()
        self.adopted, self.highest_read = [], 0
        self.allowed, self.epoch = [], 0
        # By address, the accounts that commands have paid. Any may own a seat.
        self.payees = {}
        self.tasks, self.streams, self.errors = set(), {}, []
        self.rate, self.extras, self.targets = 0, 0, None
        self.busy_share, self.most_backlog_s, self.second_node_s = 0.3, 30, 12
        # Signed ahead, for a load that leaves no time to sign.
        self.stock = deque[int]()
        # With `loyal`, each wallet keeps to one of the targets. Without `insists`, nothing is sent a second time.
        self.loyal, self.insists = False, True
        cluster.listeners.append(self.on_event)

    def session(self, host):
        connector = aiohttp.TCPConnector(limit=0, local_addr=(f"{self.cluster.subnet}.{host}", 0), keepalive_timeout=5)
        return aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(None))

    def spawn(self, job):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.errors.append(task.exception())

        self.tasks.add(task := asyncio.create_task(job))
        task.add_done_callback(done)

    async def stop(self) -> None:
        """Ends all calls, and records the handovers that their proofs need."""
        for task in (tasks := list(self.tasks)):
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await asyncio.gather(*map(self.follow, self.cluster.up(self.cluster.nodes)))

    async def close(self):
        await self.stop()
        await self.http.close()
        await self.quiet.close()
        self.note_signed()
        if self.errors:
            raise self.errors[0]

    async def call(self, node, path, data=None, timeout=20, http=None):
        """The HTTP status, which is 0 if none came, and the answer."""
        url, method = self.cluster.nodes[node].url + path, "GET" if data is None else "POST"
        try:
            async with asyncio.timeout(timeout), (http or self.quiet).request(method, url, data=data) as reply:
                status, text = reply.status, await reply.read()
        except BROKEN:
            return 0, {}
        try:
            answer = json.loads(text)
        except ValueError:
            answer = {"code": "not_json"}
        if status == 500 or answer.get("code") in ("not_json", "malformed"):
            self.note("error", node=node, path=path, http=status, said=text[:300].decode(errors="replace"))
        return status, answer

    def any_node(self):
        return self.rng.choice(self.targets or self.cluster.up(self.cluster.nodes) or ["v0"])

    def slot(self):
        return max(0, int((time.time() - self.cluster.genesis["start"] / 1000) / self.slot_s))

    def proof(self, value):
        if (key := short(json.dumps(value).encode())) not in self.proofs:
            self.proofs.add(key)
            self.note("proof", key=key, value=value)
        return key

    # Transfers.

    def sign(self, payer, payee=None, amount=None, fee=1, nonce=None, last=FOR_EVER):
        wallet, payee = self.wallets[payer], self.rng.randrange(SPARE) if payee is None else payee
        amount, number = self.rng.randrange(100) if amount is None else amount, len(self.ids)
        if nonce is None:
            nonce, wallet.nonce = wallet.nonce, wallet.nonce + 1
        transfer = {"chain": self.chain, "from": wallet.address, "to": self.wallets[payee].address}
        transfer |= {"amount": str(amount), "fee": str(fee), "nonce": str(nonce), "last_valid_slot": last}
        transfer["tag"] = str(number)
        id = bytes.fromhex(f.transfer_id(transfer))
        self.texts.append(json.dumps({"transfer": transfer, "signature": wallet.key.sign(id).signature.hex()}))
        self.ids.append(id)
        self.numbers[id] = number
        self.unnoted.append([payer, payee, amount, fee, nonce, last])
        return number

    def allow(self, payer: int | str, payee: int | str, amount: int | None) -> None:
        """A command is about to make one such transfer. An account is a wallet's number, or an escrow's address."""
        self.allowed.append((payer, payee, amount))
        self.payees[f.address_of(payee)] = payee

    def adopt(self, id: bytes, transfer: dict) -> None:
        """Numbers a transfer that was allowed, a wage, or one signed with the hot wallet's key. Any other stays unknown."""
        if transfer["from"] == f.MINT and transfer["to"] in self.payees:
            self.number("allowed", id, transfer, f.MINT, self.payees[transfer["to"]])
            return
        for payer, payee, amount in self.allowed:
            is_between = (f.address_of(payer), f.address_of(payee)) == (transfer["from"], transfer["to"])
            if is_between and amount in (None, int(transfer["amount"])):
                self.allowed.remove((payer, payee, amount))
                self.number("allowed", id, transfer, payer, payee)
                return
        addresses = [wallet.address for wallet in self.wallets]
        if transfer["from"] == addresses[HOT] and transfer["to"] in addresses:
            self.adopted.append(transfer)
            self.number("adopted", id, transfer, HOT, addresses.index(transfer["to"]))

    def number(self, kind: str, id: bytes, transfer: dict, payer: int | str, payee: int | str) -> None:
        self.numbers[id] = len(self.ids)
        self.note(kind, number=len(self.ids), tag=transfer.get("tag"))
        self.texts.append(None)
        self.ids.append(id)
        numbers = (int(transfer[key]) for key in ("amount", "fee", "nonce", "last_valid_slot"))
        self.unnoted.append([payer, payee, *numbers])

    def note_signed(self):
        if self.unnoted:
            self.note("signed", rows=self.unnoted)
            self.unnoted = []

    def receipt(self, number, sent, finality, key, index, path, id):
        top = f.climb(id, index, finality["header"]["transfers"], path)
        if self.due.pop(number, None) is not None:
            self.paid.append(number)
        return [number, sent, "finalized", key, index, (top or "")[:16]]

    def row(self, number, sent, answer):
        if answer.get("id", self.ids[number].hex()) != self.ids[number].hex():
            return [number, sent, "about_another"]
        if answer.get("status") == "finalized":
            receipt = answer["receipt"]
            finality, id = receipt["finality"], bytes.fromhex(f.transfer_id(receipt["transfer"]))
            return self.receipt(number, sent, finality, self.proof(finality), receipt["index"], receipt["path"], id)
        word = answer.get("code") if answer.get("status", "refused") == "refused" else answer["status"]
        return [number, sent, word or "silence"]

    async def submit(self, node, number, wait_ms):
        sent = time.time()
        path = f"/v1/transfers?wait_ms={wait_ms}"
        status, answer = await self.call(node, path, self.texts[number], wait_ms / 1000 + 15)
        self.note("said", node=node, route="single", http=status, rows=[row := self.row(number, sent, answer)])
        return row[2]

    async def look_up(self, node, number, wait_ms=0):
        sent = time.time()
        status, answer = await self.call(node, f"/v1/transfers/{self.ids[number].hex()}?wait_ms={wait_ms}")
        row = self.row(number, sent, answer)
        self.note("said", node=node, route="look_up", http=status, rows=[row], wait_ms=wait_ms)
        return row[2]

    async def batch(self, node, numbers, wait_ms):
        sent, data = time.time(), '{"transfers":[' + ",".join(self.texts[number] for number in numbers) + "]}"
        status, answer = await self.call(node, f"/v1/transfers/batch?wait_ms={wait_ms}", data, 30, self.http)
        answers = answer.get("transfers") or [answer] * len(numbers)
        rows = [self.row(number, sent, each) for number, each in zip(numbers, answers, strict=True)]
        self.note("said", node=node, route="batch", http=status, rows=rows)
        self.again([row[0] for row in rows if row[2] != "finalized"], 1)

    def again(self, numbers, after):
        when = time.time() + after
        self.due |= {number: min(when, self.due[number]) for number in numbers if number in self.due}

    async def stream(self, node, queue):
        """Writes for five seconds, and then reads until the node ends the answer."""
        lines, unsettled, how = [], set(), "broken"

        async def body():
            until = time.time() + 5
            with suppress(TimeoutError):
                while numbers := await asyncio.wait_for(queue.get(), until - time.time()):
                    unsettled.update(range(len(lines), len(lines) + len(numbers)))
                    lines.extend((number, time.time()) for number in numbers)
                    yield "".join(self.texts[number] + "\n" for number in numbers).encode()
            retire()

        def retire():
            if self.streams.get(node) is queue:
                del self.streams[node]
            while not queue.empty():
                self.again(queue.get_nowait(), 0.5)

        try:
            async with self.http.post(self.cluster.nodes[node].url + "/v1/transfers/stream", data=body()) as reply:
                async for line in lines_of(reply):
                    update, rows = json.loads(line), []
                    if (event := update.get("event")) == "pending":
                        rows = [[*lines[line], "pending"] for line in update["lines"]]
                    elif event == "finalized":
                        finality, key = update["finality"], self.proof(update["finality"])
                        for each in update["included"]:
                            number, sent = lines[each["line"]]
                            id = self.ids[number]
                            rows.append(self.receipt(number, sent, finality, key, each["index"], each["path"], id))
                            unsettled.discard(each["line"])
                    elif event in ("refused", "expired"):
                        rows = [[*lines[update["line"]], update.get("problem", {}).get("code", event)]]
                        unsettled.discard(update["line"])
                        self.again([rows[0][0]], 1)
                    elif event == "closed":
                        how = "closed"
                    if rows:
                        self.note("said", node=node, route="stream", http=None, rows=rows)
                how = "ended" if how == "broken" and reply.status == 200 else "closed"
        except BROKEN:
            pass
        except asyncio.CancelledError:
            how = "open"
            raise
        finally:
            retire()
            self.note("stream_end", node=node, how=how, unsettled=[lines[line] for line in sorted(unsettled)])
            self.again([lines[line][0] for line in unsettled], 0.5)

    def dispatch(self, numbers, node=None):
        """Sends transfers that must be paid. Each goes to a second node too if the first has no receipt in time."""
        self.due |= dict.fromkeys(numbers, time.time() + self.second_node_s)
        node = node or self.any_node()
        if self.rng.random() < 0.2:
            self.spawn(self.batch(node, numbers, self.rng.choice([0, 8000, 8000])))
            return
        if node not in self.streams:
            self.streams[node] = asyncio.Queue()
            self.spawn(self.stream(node, self.streams[node]))
        self.streams[node].put_nowait(numbers)

    def draw(self, wallets: range = range(SPARE)) -> int:
        """Signs a transfer of the load."""
        is_busy = not self.loyal and self.rng.random() < self.busy_share
        return self.sign(0 if is_busy else self.rng.choice(wallets))

    async def load(self):
        owed, last, swept = 0, time.time(), 0
        while True:
            await asyncio.sleep(TICK_S)
            now = time.time()
            owed, last = owed + self.rate * min(now - last, 1), now
            count, owed = (int(owed) if len(self.due) < self.rate * self.most_backlog_s else 0), owed % 1
            node, wallets = None, range(SPARE)
            if self.loyal:
                place = self.rng.randrange(len(self.targets))
                node, wallets = self.targets[place], wallets[place :: len(self.targets)]
            fresh, late = [self.stock.popleft() if self.stock else self.draw(wallets) for _ in range(count)], []
            if now - swept > 0.5 and self.insists:
                swept, late = now, [number for number, when in self.due.items() if when < now][: max(3000, self.rate)]
            self.note_signed()
            for numbers, to in (fresh, node), (late, None):
                for first in range(0, len(numbers), 150):
                    self.dispatch(numbers[first : first + 150], to)

    # Transfers whose fate is open.

    async def prove_failure(self, node, number):
        request = {"transfer": json.loads(self.texts[number])["transfer"]}
        if number in self.rivals:
            request["rival"] = self.ids[self.rivals[number]].hex()
        sent = time.time()
        status, answer = await self.call(node, "/v1/failures", json.dumps(request))
        proof = self.proof(answer) if status == 200 else None
        word = "failed" if proof else answer.get("code", "silence")
        self.note("failure", node=node, number=number, sent=sent, word=word, proof=proof)
        return proof

    async def settle(self, number):
        """The withdrawal procedure of docs/use/exchanges.md. Says whether the transfer was paid."""
        self.open_orders.add(number)
        word = None
        while True:
            use_archive = word == "history_unavailable" and "archive" in self.cluster.nodes
            node = "archive" if use_archive else self.any_node()
            if (word := await self.submit(node, number, 6000)) == "finalized":
                break
            if word in ("expired", "nonce_used", "history_unavailable") and await self.prove_failure(node, number):
                self.failed.append(number)
                break
            await asyncio.sleep(self.rng.uniform(0.2, 1.5))
        self.open_orders.remove(number)
        return word == "finalized"

    async def double_spend(self, payer):
        first = self.sign(payer)
        second = self.sign(payer, nonce=self.wallets[payer].nonce - 1, fee=self.rng.choice([1, 2]))
        self.rivals |= {first: second, second: first}
        await asyncio.gather(self.settle(first), self.settle(second))

    async def expiry(self, payer):
        """It races its last valid slot, or waits behind a gap in the nonces."""
        wallet = self.wallets[payer]
        gap = self.rng.random() < 0.3
        number = self.sign(payer, nonce=wallet.nonce + gap, last=self.slot() + self.rng.randrange(2))
        wallet.nonce += await self.settle(number)

    async def overdraft(self, payer):
        number = self.sign(payer, amount=1_500_000_000, nonce=self.wallets[payer].nonce, last=self.slot() + 2)
        await self.settle(number)

    async def newcomer(self, payer):
        """A new account, which spends all its money, and tries to before it has any."""
        self.wallets.append(f.Wallet(new := len(self.wallets)))
        funding, spending = self.sign(payer, new, 50, fee=11), self.sign(new, amount=49)
        await asyncio.gather(self.settle(funding), self.settle(spending))

    async def entrust(self, payer):
        """Is sent once, and again only if its node says that it no longer holds it. Another node is asked to wait for it."""
        number = self.sign(payer)
        self.open_orders.add(number)
        self.spawn(self.look_up(self.any_node(), number, 8000))
        while (word := await self.submit(node := self.any_node(), number, 0)) != "finalized":
            if word == "history_unavailable":
                await self.settle(number)
                return
            while word == "pending":
                word = await self.look_up(node, number, 4000)
            if word == "finalized":
                break
            await asyncio.sleep(1)
        self.open_orders.remove(number)

    async def ask_about_the_past(self, node):
        """Any route, about a transfer that was paid just now, long ago, or never."""
        draw = self.rng.random()
        pool = self.failed if draw < 0.25 else self.paid[-2000:] if draw < 0.65 else self.paid
        if pool:
            number = self.rng.choice(pool)
            ask = self.rng.choice([self.look_up, self.prove_failure, lambda *both: self.submit(*both, 0)])
            await ask(node, number)

    async def oddities(self):
        async def with_wallet(job):
            if self.spare:
                await job(payer := self.spare.pop(0))
                self.spare.append(payer)

        jobs = [self.double_spend, self.expiry, self.expiry, self.overdraft, self.newcomer, self.entrust, self.entrust]
        while True:
            await asyncio.sleep(self.rng.expovariate(self.extras) if self.extras else 0.2)
            if self.extras:
                if len(self.open_orders) < 150:
                    self.spawn(with_wallet(self.rng.choice(jobs)))
                for _ in range(3):
                    self.spawn(self.ask_about_the_past(self.any_node()))

    def on_event(self, node, event):
        if event["event"] == "launched" and self.paid:
            self.spawn(self.greet(node))

    async def greet(self, node):
        """Asks a node much in its first seconds, when its state is old."""
        for _ in range(60):
            self.spawn(self.ask_about_the_past(node))
            self.spawn(self.balance(node, 0))
            await asyncio.sleep(0.05)

    # Watchers.

    def watch(self, node):
        self.spawn(self.poll(node))
        self.spawn(self.read_feed(node))

    async def balance(self, node, wallet, suffix=""):
        sent = time.time()
        status, answer = await self.call(node, f"/v1/accounts/{self.wallets[wallet].address}{suffix}")
        if status == 200 and suffix:
            finality = answer.pop("finality")
            height, extra = finality["header"]["height"], {"proof": self.proof(finality), "rest": answer}
        elif status == 200:
            height, extra = answer["height"], {}
        else:
            return
        amounts = [int(answer["account"][key]) for key in ("balance", "nonce")]
        self.note("balance", node=node, sent=sent, wallet=wallet, height=height, amounts=amounts, **extra)

    async def follow(self, node: str) -> None:
        """Records the handovers that are new. The checks verify them, and then each proof in its own epoch."""
        while True:
            after = self.epoch
            if not (page := (await self.call(node, f"/v1/handovers?after={after}", timeout=5))[1].get("handovers")):
                return
            # Another node may have given some of them meanwhile.
            for handover in page[self.epoch - after :]:
                self.note("handover", value=handover)
                self.epoch += 1

    async def poll(self, node):
        keys = "phase", "detail", "height", "finalized", "final_slot", "history_start", "culprits", "pending", "round"
        for turn in range(1 << 60):
            sent, path = time.time(), "/ready" if turn % 4 == 3 else "/v1/status"
            status, answer = await self.call(node, path, timeout=5)
            if status == 200:
                self.status[node] = answer | {"sent": sent}
                self.note("status", node=node, sent=sent, path=path, **{key: answer[key] for key in keys})
                if answer.get("epoch", 0) > self.epoch:
                    self.spawn(self.follow(node))
                if answer["culprits"] and turn % 8 == 0:
                    status, evidence = await self.call(node, "/v1/evidence")
                    if status == 200:
                        self.note("evidence", node=node, proof=self.proof(evidence))
            if turn % 2:
                await self.balance(node, self.rng.choice([0, self.rng.randrange(SPARE)]), "/proof" * (turn % 8 == 1))
            await asyncio.sleep(0.25)

    def note_block(self, node, after, opened, line):
        """The list of transfers is read only the first time that those very bytes come."""
        head, _, transfers = line.rpartition(b',"transfers":[')
        block, body = json.loads(head + b"}}")["block"], short(transfers)
        if body not in self.bodies:
            self.bodies.add(body)
            listed = json.loads(b"[" + transfers[:-2])
            ids = [bytes.fromhex(f.transfer_id(each)) for each in listed]
            for id, transfer in zip(ids, listed):
                if id not in self.numbers:
                    self.adopt(id, transfer)
            self.note("body", key=body, numbers=[self.numbers.get(id, id.hex()) for id in ids])
        proofs = {name: self.proof(block[name]) for name in ("finality", "justification")}
        self.note("block", node=node, after=after, opened=opened, body=body, **proofs)
        return block["finality"]["header"]["height"]

    async def read_feed(self, node):
        """Reads the feed as a stream, and resumes at its cursor. Now and then it goes back, to read old blocks again."""
        height = 0
        while True:
            opened, problem = time.time(), {}
            if self.rng.random() < 0.02:
                height = max(0, height - 20)
            try:
                async with self.quiet.get(f"{self.cluster.nodes[node].url}/v1/feed/stream?after={height}") as reply:
                    # A node that has halted opens no stream. That refusal ends with no line break.
                    if reply.status == 503 and (refusal := await reply.json())["code"] == "halted":
                        problem = refusal
                    async for line in lines_of(reply):
                        if line.startswith(b'{"event":"block"'):
                            height = self.note_block(node, height, opened, line)
                            self.highest_read = max(self.highest_read, height)
                        elif (update := json.loads(line)).get("event") != "heartbeat":
                            problem = update.get("problem", update)
            except BROKEN:
                pass
            if code := problem.get("code"):
                self.note("feed_closed", node=node, after=height, sent=opened, code=code)
                if code == "history_unavailable":
                    start = (await self.call(node, "/v1/status"))[1].get("history_start", 0)
                    self.note("unavailable", node=node, height=height + 1, history_start=start, sent=opened)
                    height = max(height, start - 1)
            await asyncio.sleep(0.25)
