"""A worker under gevent, which must patch before anything else is imported. test_client.py runs it."""

from importlib import import_module

import_module("gevent.monkey").patch_all()


def main() -> None:
    import math
    import sys

    from tessel import Chain, Client, Wallet

    gevent, (genesis, url, silent) = import_module("gevent"), sys.argv[1:]
    chain, address = Chain.load(genesis), Wallet.dev(999).address
    stuck = gevent.spawn(Client(chain, [silent]).balance, address, timeout=math.inf)
    client = Client(chain, [url])
    calls = [gevent.spawn(client.balance, address) for _ in range(50)]
    balances = [call.get() for call in calls]
    stuck.kill()
    print(*set(balances), len(balances))


main()
