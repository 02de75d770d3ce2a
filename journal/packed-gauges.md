# Packed gauges
**Problem.** With the history on, a keeper wrote 25 bytes for a packet of the carrier's day, of which the journal had 15.3 and its gauges 4.8. Keepers' writes were to fall by a third. **This gives 7%.**

A gauge's word has 16 bits of length, 3 of the TTL, 12 of a hash and one for a note. The hash is noise, so no lossless form takes under 12 bits unless it knows the packet's record.

| Bytes a word, in a model with 256 shards and batches of 100,000 | The day's mix | `today` | Real flows |
|---|---|---|---|
| As it was | 4 | 4 | 4 |
| **15 slots for the rest of the word, by its hash: two bytes if it is there, and four if not** | 2.34 | 2.69 | 2.68 |
| The same, with the TTL's bits taken from the fingerprint | 2.33 | 2.69 | 2.68 |
| Also one byte where the hash differs from the fingerprint's as it did before | 1.87 | 2.33 | 2.38 |

The last form needs each packet's record in order to read its gauge, also to write a spool for 0.7.0. That was not worth 0.4 bytes. To use the fingerprint *as* the hash would save more, but that covers TCP's acknowledgement, which a firewall may rewrite. Copies would then be counted twice.

On `today` the journal went from 24.46 to 23.12 bytes a packet. Packing takes about 2% of the encoder. Reading takes about 25 instructions more than before, by estimate, and was not timed.

A slice whose gauges would grow keeps the plain form, which a reader packs first. So there is one way to read them, and 0.7.0's journals take that too.
