"""B30: the verifier must refuse each pinned proof, and the genesis, with any one value spelled in another way."""

import json

from proofs import Invalid, Verifier, overhear


def misspellings(value, name=""):
    """The value's text with one part misspelled, in every way. `name` is that of its field."""
    text = json.dumps(value)
    if isinstance(value, list):
        yield from ("{}", "null", '""')
        yield from within("[]", [("", "", item) for item in value])
        return
    yield f"[{text}]"
    if isinstance(value, dict):
        members = [f'"{key}": {json.dumps(field)}' for key, field in value.items()]
        yield from (f"{text[:-1]}, {member}}}" for member in (*members, '"extra": 1', '"extra": null'))
        yield from within("{}", [(f'"{key}": ', key, field) for key, field in value.items()])
    elif value is None:
        yield from ("{}", "0", "false", '""')
    elif isinstance(value, int):
        yield from (f'"{text}"', f"{text}.0", f"{text}e0", f"-{text}", json.dumps(bool(value)))
    elif name != "name":
        yield from {text.upper(), f'"0{value}"', f'" {value}"', f'"+{value}"', f'"{value}\\n"'} - {text}
        if value.isdigit():
            yield str(int(value))


def within(brackets, parts):
    texts = [label + json.dumps(value) for label, _, value in parts]
    for at, (label, name, value) in enumerate(parts):
        for other in misspellings(value, name):
            yield brackets[0] + ", ".join([*texts[:at], label + other, *texts[at + 1 :]]) + brackets[1]


def unrefused(vectors):
    """Each is read as a node's answer is. A verifier that breaks on one has not refused it."""
    verifier = Verifier(vectors["genesis"])
    cases = [
        (getattr(verifier, each["kind"]), each["about"], each["proof"]) for each in vectors["proofs"] if each["valid"]
    ]
    for check, about, value in [(Verifier, "the genesis", vectors["genesis"]), *cases]:
        if missed := sum(not is_refused(check, text) for text in misspellings(value)):
            yield f"{missed} misspellings of {about}"


def is_refused(check, text):
    try:
        check(overhear(text))
    except Exception as error:  # noqa: BLE001
        return isinstance(error, Invalid)
    return False
