# Counting SSH tries from sizes

This is the design of 0.1.0. [The matrix](ssh-matrix.md) of real clients and servers replaced its rules.

## The problem
Each try must count, and a login by key after several offered keys must not. The two pull against
each other. The public capture with 28 failures in 11 connections has 17 passwords and 11 refused
keys, so refused keys do count there. And our own captures of OpenSSH 9.2 showed that under AES-GCM,
CTR and CBC a padded password and the offer of an Ed25519 key are the same size (148 bytes with GCM),
and get the same reply.

## Options
| option | result |
|---|---|
| count replies as long as the first FAILURE | by the recorded sizes, 300 of Hydra's 360, since each sixth try is answered by a disconnection; three failures for a login by the fourth key; and nothing with a banner or OpenSSH 10.5, whose first reply has more in it (312 bytes, not 52) |
| parse KEXINIT and compute each cipher's overhead | not built: needs a table of ciphers and MACs, and does not tell keys from passwords either |
| read record lengths where they are in the clear | not built: ChaCha20, the default, hides them, and ciphertext would have to be shipped |
| measure against SERVICE_ACCEPT and the opening request, and hold back whatever could be a key | 360 and 28; chosen |

SUCCESS is 16 bytes shorter than SERVICE_ACCEPT under all seven pairs of cipher and MAC that we
recorded, and nothing else is that short. Holding back needs to know when a connection closes, so
flows tell their reader of every FIN and RST. That only settles tries and never stops the reading, so
a forged one hides nothing.

## Checks
77 connections of OpenSSH 9.2 with itself (11 scenes under each pair): 75 right. The two others are
keyboard-interactive under 3DES, where asking for a prompt has a padded password's size. With the
rules then unchanged, 27 connections of OpenSSH 10.5 and 4 of Paramiko 5.0 were all right. (That
server was built without PAM, so its six scenes with prompts did not run as planned.)

## Wrong guesses
- On a success by password we first counted every held request of the same size. That gave one
  failure too many under five of the seven pairs, when an Ed25519 key came before an RSA key. Keys come
  before passwords, so now only the last run of that size counts.
- When a stream is split into single bytes, a failure is given as soon as the reply reaches FAILURE's
  size. The rest of a longer disconnection then looked like SUCCESS. A success after a failure now
  needs a request of its own.
- We hoped that any split would give the same count. Fine splitting does, because it shows in the
  handshake and the reader then goes by whose turn it is. One cut of a 44-byte message into 16 and 28
  does not. Going by turns always would fix that, but would count nothing when one direction's tap
  runs ahead of the other.
