# One canonical encoding

## Problem

Signed and hashed bytes need exactly one encoding. Peer messages and stored records mostly wrap such bytes:
a block, a certificate, a sheet.

## Options

| Option | For | Against |
| --- | --- | --- |
| Protocol Buffers for messages and storage, fixed layouts for signed bytes | Schema evolution; a well-known decoder | Not canonical, so every type needs two encodings and a mapping between them; a code generator in the build |
| **One canonical codec for all three** | Each type has one `write` and one `read`; a relay forwards a body without decoding it | The decoder is ours, so it needs limits and fuzzing |

The 17 peer messages have one to four fields each, and their codec is about as long as the mapping to
generated classes would have been. This was decided on paper; no Protocol Buffers version was built.

Every count has a limit, every format has a version, and the fuzz tests require that any mutated input is
either refused or encodes back to the same bytes.

## Signature encodings

A compressed G1 point takes 18 us to parse and an uncompressed one 0.7 us. A leader parses 600 sheet
signatures per batch, which would be 11 ms. Votes and sheets therefore travel uncompressed (96 bytes), and
only aggregates, which are stored, are compressed (48 bytes).
