"""Stories of the command line, as people really use it: with slips, odd files and proxies."""

import asyncio
import json
import os
import shutil
from collections import Counter
from pathlib import Path

from harness.node import HTTP_PORT, UDP_PORT
from harness.stage import story
from stories.hostile import stand_in

PAY = "send", "--from", "dev:700", "--to", "dev:701"


async def one_validator(s):
    await s.open(rate=0, size=1, slot_ms=400, extras=0, followers=False)
    s.waive("ledger_adds_up", why="the command line signs transfers too")


def save(s, name, content):
    (file := s.net.folder / name).write_bytes(content)
    file.chmod(0o600)
    return file


def commands_that_read(s, file, home):
    """Each place in which a command takes a file or a folder, with this one in it."""
    genesis, node, out = ["--genesis", s.net.genesis_file], ["--node", s.net.nodes["v0"].url], "out"
    founding, entry = (
        ["genesis", "--name", "x", "--start", s.net.genesis["start"] // 1000, "--out", out],
        home / "entry.json",
    )
    return [
        ["verify", file, *genesis],
        ["verify", "receipt.json", "--genesis", file],
        ["verify", "receipt.json", file, *genesis],
        ["evidence", *node, *genesis, "--submit", file],
        ["transfer", "submit", file, *node, *genesis],
        ["transfer", "sign", file, *genesis, "--key", "dev:0", "--yes", "--out", out],
        ["wallet", "address", file],
        ["send", *node, *genesis, "--timeout", 3, "--from", file, "--to", "dev:1", "--amount", 1],
        [*PAY, *node, *genesis, "--timeout", 3, "--amount", 10**18, "--receipt", file],
        ["node", "--home", file],
        ["signer", "show", "--home", file],
        ["state", "--home", file],
        ["signer", "import", "--home", home, file],
        [*founding, "--balances", file, entry],
        [*founding, "--balances", "balances.csv", file],
    ]


async def with_a_spare_home(s):
    await one_validator(s)
    paid = await s.net.ask("v0", *PAY, "--amount", 5, "--receipt", "receipt.json")
    s.require(paid.returncode == 0, f"nothing was paid: {paid.stderr}")
    return shutil.copytree(s.net.nodes["v0"].home, s.net.folder / "spare", ignore=shutil.ignore_patterns("data"))


async def attempt(s, command):
    """With a gigabyte of memory, and 20 s."""
    shutil.rmtree(out := s.net.folder / "out", ignore_errors=True)
    out.unlink(missing_ok=True)
    return await asyncio.to_thread(
        s.net.attempt, *command, prefix=["timeout", "20", "prlimit", f"--data={10**9}", "--core=0"]
    )


@story(cores=1)
async def bad_files(s):
    """Bad and oversized files and numbers, for each command. None ends by a signal or a panic, or hangs."""
    home = await with_a_spare_home(s)
    contents = {
        "empty": b"",
        "random": s.rng.randbytes(10**5),
        "deep": b"[" * 5_000_000,
        "wide": b'{"kind":"evidence","charges":[' + b"{}," * 10**7 + b"{}]}",
        "zeros": b"[" + b"0," * 3 * 10**7 + b"0]",
        "string": b'{"kind":"' + b"a" * 10**8 + b'"}',
        "cut": (s.net.folder / "receipt.json").read_bytes()[:500],
        "lines": b"dev:0,1\n" * 10**5,
        "huge": b"",
    }
    files = [save(s, name, content) for name, content in contents.items()]
    os.truncate(files[-1], 2 * 10**9)
    commands = [each for file in [*files, Path("/dev/zero")] for each in commands_that_read(s, file, home)]
    commands += commands_that_read(s, s.net.folder, home)[:8]
    commands += [["keys", "password", "--home", home, file] for file in ("empty", "huge", "/dev/zero")]
    remote = "--node", s.net.nodes["v0"].url, "--genesis", s.net.genesis_file
    founding = "genesis", "--name", "x", "--balances", "balances.csv", "--out", "out", home / "entry.json", "--start"
    for number in 0, 2**32 - 1, 2**32, 2**64 - 1, 2**64:
        pay, start = [*PAY, *remote, "--timeout", 3, "--amount"], s.net.genesis["start"] // 1000
        commands += [[*pay, number], [*founding, number]]
        commands += [[*pay, 1, each, number] for each in ("--fee", "--max-fee", "--tag", "--nonce", "--valid-for")]
        commands += [
            ["send", *remote, "--from", "dev:700", "--to", f"dev:{number}", "--amount", 1, "--timeout", number]
        ]
        options = "--slot-ms", "--least-fee", "--opening-fee", "--blocks-per-slot"
        commands += [[*founding, start, each, number] for each in options]
    codes = Counter()
    for command in commands:
        codes[(ended := await attempt(s, command)).returncode] += 1
        is_clean = ended.returncode in (0, 1, 2) and len(ended.stderr) <= 10**5
        s.expect(is_clean, f"{' '.join(map(str, command))} ended with {ended.returncode}: {ended.stderr[:120]}")
    s.remark(f"{len(commands)} commands, by exit status: {dict(codes)}")
    for file in files:
        file.unlink()


@story(cores=0.5)
async def secrets(s):
    """A key, a mnemonic or a password is given by a slip to every command that reads a file, and stands in URLs."""
    home, password = await with_a_spare_home(s), "correct-horse-battery"
    s.net.tessel("wallet", "new", "wallet.key")
    s.net.tessel("wallet", "mnemonic", "wallet.words")
    save(s, "password", f"{password}\n".encode())
    for file in (s.net.folder / name for name in ("wallet.key", "wallet.words", "password")):
        whole = file.read_text().strip()
        parts = whole[:20], whole[-20:]
        for command in commands_that_read(s, file, home):
            ended = await attempt(s, command)
            is_printed = any(part in ended.stdout + ended.stderr for part in parts)
            s.expect(not is_printed, f"{' '.join(map(str, command))} prints the secret")
            s.expect(file.read_text().strip() == whole, f"{' '.join(map(str, command))} has changed the file")
    # Nothing listens at the second host, so its errors are tried too.
    hosts = [f"{host}:{HTTP_PORT}" for host in (s.net.nodes["v0"].host, f"{s.net.subnet}.199")]
    urls = [
        url
        for it in hosts
        for url in (f"http://me:{password}@{it}", f"http://{it}/{password}", f"http://{it}/?key={password}")
    ]
    for url in urls:
        for command in ["status"], ["balance", "dev:1"], [*PAY, "--amount", 1]:
            ended = await attempt(s, [*command, "--node", url, "--genesis", s.net.genesis_file, "--timeout", 2])
            s.expect(password not in ended.stdout + ended.stderr, f"{command[0]} prints the secret of {url}")
    node = s.net.follower("follower", urls, relies_on=s.all)
    await asyncio.sleep(10)
    said = ["\n".join(node.log())]
    for path in "/v1/status", "/metrics", "/":
        async with s.crowd.quiet.get(node.url + path) as reply:
            said.append(await reply.text())
    s.expect(not any(password in each for each in said), "a follower shows the secret of an upstream's URL")


@story(cores=0.5)
async def slips(s):
    """Steps of docs/operate/runbook.md and docs/operate/forks.md that can cost an operator a key or a safe record."""
    await one_validator(s)
    net, old = s.net, s.net.nodes["v0"]
    net.tessel("wallet", "new", treasury := net.folder / "treasury.key")
    key = treasury.read_text()
    await net.ask("v0", "send", "--from", "dev:700", "--to", treasury, "--amount", 500)
    await net.ask("v0", "balance", treasury, "--proof", treasury)
    s.expect(treasury.read_text() == key, "`balance --proof treasury.key` replaced a funded wallet's key")
    net.kill("v0")
    key = (file := old.home / "validator.key").read_text()
    net.attempt("signer", "export", "--home", old.home, file)
    s.expect(file.read_text() == key, "`signer export HOME/validator.key` replaced the validator's key")
    file.write_text(key)

    # "Moving a validator", to an IPv6 address.
    net.history("export", "v0")
    shutil.copy(file, (new := net.add("new")).home)
    ended = net.attempt("init", "--home", new.home, "--network", "network", "--address", f"[::1]:{UDP_PORT}")
    is_deaf = ended.returncode == 0 and 'udp = "0.0.0.0' in (new.home / "config.toml").read_text()
    s.expect(not is_deaf, "`init --address [::1]:PORT` wrote a config that announces IPv6 and listens on IPv4 only")

    # The new machine is lost, and its history with it.
    (old.data / "do-not-sign").unlink()
    s.expect(net.marks("v0") is None, "the record that was left behind by a move counts as healthy again")


@story(cores=0.5)
async def as_typed(s):
    """An address in capitals, as QR codes carry it, and a passphrase file that begins with a byte-order mark."""
    await one_validator(s)
    net, payee = s.net, s.net.wallets[701].address
    s.expect((await net.ask("v0", "balance", "TSL" + payee[3:])).returncode, "mixed case is accepted")
    ended = await net.ask("v0", "send", "--from", "dev:700", "--to", payee.upper(), "--amount", 1)
    s.expect(ended.returncode == 0, f"an address in capitals is refused: {ended.stderr}")
    net.tessel("wallet", "mnemonic", "words")
    listing, lists = ("wallet", "addresses", "--mnemonic", "words", "--count", 1, "--passphrase-file"), []
    for name, content in ("plain", b"blue kettle\n"), ("marked", b"\xef\xbb\xbfblue kettle\r\n"):
        if net.attempt(*listing, save(s, name, content), "--out", f"{name}.csv").returncode == 0:
            lists.append((net.folder / f"{name}.csv").read_text())
    s.expect(len(set(lists)) == 1, f"one passphrase gives these wallets: {lists}")


@story(cores=0.5)
async def outbound_proxy(s):
    """The only way to the node is the proxy that `http_proxy` names."""
    await one_validator(s)
    async with stand_in(s, "proxy", "v0", lambda request, data, truth: truth()) as proxy:
        # Nothing listens there, so only the proxy can answer.
        command = "balance", "dev:1", "--json", "--node", f"http://{s.net.subnet}.199:{HTTP_PORT}", "--timeout", 10
        env = {"http_proxy": proxy, "no_proxy": "", "NO_PROXY": ""}
        ended = await asyncio.to_thread(s.net.attempt, *command, "--genesis", s.net.genesis_file, env=env)
    s.expect(
        ended.returncode == 0 and json.loads(ended.stdout), f"it did not get through: {ended.stdout}{ended.stderr}"
    )
