# Passwords for wallets

2027-01-08

## The problem

A wallet's seed lay in its file in hex, so any backup of the disk could spend from it. Validators' keys have had passwords since [61](61-keys-at-rest.md).

## The options

| Format | Cost | Verdict |
|---|---|---|
| age, with a passphrase | About 135 crates in its tree, and the address cannot be read without the password | No |
| Argon2 and an AEAD in our own envelope | A new format to get right, twice | No |
| EIP-2335's `crypto` object, beside the address | No new crate. The code was there, and passes the standard's vectors | Chosen |

The standard's checksum leaves out the cipher's `iv`, so damage there gives another seed. Every reader checks the seed against the address before it signs.
Commands that only name the wallet take the address on trust: whoever can change it could also replace the whole file.

Opening takes 0.9 s in an optimized development build and 1.0 s in the SDK, and scrypt's 256 MiB. Reading the address takes 5 ms. `tessel pay` opens the file once for all its rows.

## Details

- A password comes from the terminal, or from a file that a variable names. With neither, a command fails at once, so a script never hangs.
- `send` takes its turn by locking the key file, and `wallet password` replaces that file. So it refuses while a payment holds the lock.
- A password's file with a space at the end of its line was at first refused as wrong. No wallet's password can be set with one, so it is now ignored.
- Mnemonics' files stay in the clear, since other software must read them. They have a passphrase of their own.
