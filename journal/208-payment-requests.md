# Payment requests

2027-01-08

## The problem

A shop had to hand a payer four things: the chain, an address, an amount and a tag. Only the address has a checksum, and a payment with a lost tag cannot be credited.

## The decisions

| Question | Options | Chosen |
|---|---|---|
| A URI that is cut short, as by a shell at `&` or a mail's line end | A checksum, or a required parameter that must come last | The chain's id comes last. It costs no characters, and a shop can still fill in a template. Both readers' tests refuse every prefix of each vector. A mistyped digit is not caught |
| An unknown parameter | Ignore it unless it is marked, as BIP 21 does, or refuse it unless it is marked | Refuse, unless it starts with `x-`. Otherwise `tga=42` would be paid with no tag |
| Naming the chain | Its name, a part of its id, or all of it | All. Anyone can found a chain with any name |
| Parsing | A URL library, or by hand | By hand, in about 40 lines. Libraries differ on `+`, `%` and repeated names, and no value here needs escaping |
| The picture's file | SVG or PNG | SVG, for which `qrcode` needs no other crate |

## Times

An optimized development build, on eight cores of a busy machine. `tessel request` takes 10 ms, with its SVG. The SDK reads a request in 8 µs, and draws one in 0.24 ms.

## What was wrong at first

- With a genesis of 1,200, `tessel request` took 850 ms, since it checked every validator's key. It needs only the id, and now takes 16 ms.
- The SDK's picture had a clear background, so it was black on black in a dark page. A test now scans both programs' pictures.
