"""Generates a client from a node's OpenAPI description, and calls the node with it.

The arguments are the node's URL and three signed transfers as JSON: a final one, one that can be paid, and an overdraft.
"""

import importlib
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

import httpx

# This generator reads neither JSON on lines, nor Prometheus's text, nor the followers' bytes.
UNREADABLE = {
    "GET /metrics",
    "GET /v1/feed/accounts",
    "GET /v1/feed/stream",
    "POST /v1/transfers/stream",
    "POST /v1/sync",
    "POST /v1/sync/offers",
}


def generate(url: str, folder: str) -> None:
    generator = str(Path(sys.executable).with_name("openapi-python-client"))
    command = [generator, "generate", "--url", f"{url}/openapi.json", "--output-path", folder, "--overwrite"]
    made = subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert set(re.findall(r"WARNING parsing (\w+ \S+)", made.stdout)) == UNREADABLE, made.stdout
    assert "Unable to" not in made.stdout, made.stdout
    sys.path.insert(0, folder)


def main(url: str, paid: Any, payable: Any, overdraft: Any) -> None:
    models = importlib.import_module("tessel_client.models")
    client = importlib.import_module("tessel_client").Client(url)
    paths = httpx.get(f"{url}/openapi.json").json()["paths"]
    uncalled = {
        operation["operationId"]: operation["tags"][0]
        for path, methods in paths.items()
        for method, operation in methods.items()
        if f"{method.upper()} {path}" not in UNREADABLE
    }
    tags = dict(uncalled)

    def call(name: str, status: int, *arguments: Any, **options: Any) -> Any:
        """The client must return all that the node has said."""
        uncalled.pop(name, None)
        route = importlib.import_module(f"tessel_client.api.{tags[name]}.{name}")
        answer = route.sync_detailed(*arguments, client=client, **options)
        assert answer.status_code == status and answer.parsed is not None, (name, answer)
        if "json" in answer.headers["content-type"]:
            parsed = answer.parsed
            read = [it.to_dict() for it in parsed] if isinstance(parsed, list) else parsed.to_dict()
            assert read == json.loads(answer.content), (name, read, answer.content)
        return answer.parsed

    signed = models.SignedTransfer.from_dict
    final = call("submit", 200, body=signed(paid))
    assert final.status == "finalized" and final.receipt.transfer.to_dict() == paid["transfer"]
    pending = call("submit", 202, body=signed(payable), wait_ms=0)
    assert pending.status == "pending"
    assert call("submit", 409, body=signed(overdraft)).code == "insufficient_funds"
    batch = call("submit_batch", 207, body=models.Batch([signed(it) for it in (paid, payable, overdraft)]), wait_ms=0)
    assert [it.status for it in batch.transfers] == ["finalized", "pending", "refused"]
    assert call("transfer", 200, final.id).receipt == final.receipt
    assert call("transfer", 202, pending.id) == pending
    assert call("transfer", 404, "7" * 64).code == "not_found"
    rival = models.FailureRequest.from_dict({"transfer": {**paid["transfer"], "amount": "77"}})
    assert call("failure", 200, body=rival).reason.rival == final.receipt

    payer = paid["transfer"]["from"]
    for name in ("account", "account_proof", "account_transfers", "account_transfers_csv"):
        call(name, 200, payer)
    assert call("order", 404, payer, "7").code == "not_found"
    for name in ("block", "summary"):
        call(name, 200, 1)
    call("headers", 200, 1, after=0)
    call("feed", 200, after=0)
    call("handovers", 200, after=0)
    call("balances", 200, addresses=payer)
    call("heights", 200, time="1970-01-01")
    call("hand_in", 200, body=call("evidence", 200))
    # Its success has no body.
    del uncalled["request_seat"]
    for name in list(uncalled):
        call(name, 200)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        generate(sys.argv[1], scratch)
        main(sys.argv[1], *map(json.loads, sys.argv[2:]))
