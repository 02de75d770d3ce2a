# QUIC's names hid in many frames, and behind a short packet number
**Found by** the check of odd input, with tshark as the witness (`verdicts/hello-in-many-quic-frames-*` and `short-packet-number-*`).

**Many frames.** An excerpt kept the first runs that fitted 255 bytes, and dropped the others in silence. A datagram that needs more is now shipped whole, and the worker opens it with no such limit.
A flow keeps 16 KiB of one hello's parts, where it kept 512 bytes, and raises an anomaly if that is too little.
A denser excerpt was rejected: frames of one byte need about 700 bytes a datagram in any encoding, and the whole datagram needs no new format.

**A short number.** A header shows only the low bytes of a packet's number, and the nonce needs all of it. A server knows the rest from earlier packets, which ingress does not remember.
To try the next few windows would only have moved the edge, since a client can start at any number.
But a tag of AES-GCM is a hash of the header and the ciphertext, plus the encrypted nonce, and the hash does not depend on the nonce. So where a packet fails to open, the hash is taken off its tag and the rest is decrypted.
If that ends in the counter 1, it is the nonce, and the packet is opened with it. The hash comes from sealing the ciphertext twice under any nonce.

**Cost.** The crate `aes`, since `ring` decrypts no single block. A packet that fails to open takes two more passes. The history lacks the name of a hello whose datagrams were shipped whole.

**Tests.** The two scripts, and `a_name_is_found_however_small_the_frames_…`, `a_packet_is_opened_though_…` and `a_name_is_found_behind_any_number_…`.
