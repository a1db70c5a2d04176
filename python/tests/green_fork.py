"""A worker under gevent that forks during a call. test_client.py runs it."""

from importlib import import_module

monkey = import_module("gevent.monkey")
monkey.patch_all()


def main() -> None:
    import os
    import sys

    from tessel import Chain, Client, Wallet

    gevent, (genesis, silent) = import_module("gevent"), sys.argv[1:]
    call = gevent.spawn(Client(Chain.load(genesis), [silent]).balance, Wallet.dev(0).address, timeout=2)
    gevent.sleep(0.5)
    if not os.fork():
        call.join(4)
        os._exit(0)
    # Only the child listens while the call's time runs out.
    monkey.get_original("time", "sleep")(5)
    call.join(12)
    print(type(call.exception).__name__)


main()
