"""Teaches schemathesis what a schema cannot say: checksums, signatures, and JSON on lines.

PAID is a signed transfer that is final, as JSON, and PAID_ID is its id.
"""

import json
import os
import random
import re

import schemathesis

PAID = json.loads(os.environ["PAID"])
ADDRESS = re.compile(r"tsl1[02-9ac-hj-np-z]{58}")
# Seeded, so that a run's own seed repeats it.
COIN = random.Random(0)


def spelled(value):
    """Gives an address its checksum, and writes 7.0, which JSON Schema calls an integer, as 7."""
    if isinstance(value, dict):
        return {key: spelled(item) for key, item in value.items()}
    if isinstance(value, list):
        return [spelled(item) for item in value]
    if isinstance(value, float) and value.is_integer():
        return int(value)
    return PAID["transfer"]["from"] if isinstance(value, str) and ADDRESS.fullmatch(value) else value


@schemathesis.hook
def before_call(context, case, kwargs):
    case.body = spelled(case.body)
    case.path_parameters = spelled(case.path_parameters)
    # Half of the valid cases go on to the answers that only a real transfer gets.
    if case.meta is None or not case.meta.generation.mode.is_positive or COIN.getrandbits(1):
        return
    if case.path == "/v1/transfers/{id}":
        case.path_parameters = {"id": os.environ["PAID_ID"]}
    elif case.path in ("/v1/transfers", "/v1/transfers/stream"):
        case.body = PAID
    elif case.path == "/v1/transfers/batch":
        case.body = {"transfers": [PAID, *case.body["transfers"][:9]]}
    elif case.path in ("/v1/balances", "/v1/feed/accounts"):
        case.query["addresses"] = PAID["transfer"]["from"]
    elif case.path == "/v1/heights":
        case.query["time"] = "1970-01-01"
    elif case.path == "/v1/failures":
        case.body = {"transfer": {**PAID["transfer"], "amount": case.body["transfer"]["amount"]}}


@schemathesis.serializer("application/x-ndjson")
def to_line(context, value):
    return value if isinstance(value, bytes) else json.dumps(value).encode() + b"\n"


@schemathesis.deserializer("application/x-ndjson")
def last_line(context, response):
    lines = response.content.splitlines()
    return json.loads(lines[-1]) if lines else {"event": "heartbeat"}
