# SSH against a matrix of real clients and servers

## The problem
[The first design](ssh-tries.md) was checked on OpenSSH with itself. Three captures showed what that had hidden. Eleven
honest logins raised `guess_succeeded`, because a server with upstream's defaults turns down keyboard-interactive without
a prompt. nmap's script passed unseen, because its only try was taken for the request for the methods. And Dropbear pads
SUCCESS to 8 bytes below SERVICE_ACCEPT, where we wanted 16.

## The matrix
A Debian 12 tree in its own network, mount and process namespaces, on loopback, with six made-up accounts whose names have
3 to 18 bytes. Each case drew a client, a server, a cipher, up to three wrong keys and up to seven wrong passwords, and
ended with the right password, the right key, or nothing. A third of the passwords that went through a terminal were
"typed" after 1 s. The answer for a connection is its server's own log: the count of refused passwords, and whether
anyone got in. A connection is right only if both match.

We tuned on two draws (1,146 and 1,553 connections), made two small changes after a third, and then drew a fourth. The
table is that fourth draw, read from its capture by `seine detect`.

| client | connections | 0.1.0 | now |
|---|---|---|---|
| OpenSSH 9.2 | 260 | 155 | 257 |
| OpenSSH 10.5 | 126 | 84 | 122 |
| PuTTY's plink 0.78 | 77 | 34 | 74 |
| dbclient 2022.83 | 76 | 37 | 75 |
| libssh2 1.10 | 89 | 47 | 86 |
| libssh 0.10 | 106 | 64 | 103 |
| Go's x/crypto | 75 | 54 | 72 |
| Paramiko 2.12 | 85 | 54 | 77 |
| AsyncSSH 2.10 | 41 | 8 | 36 |
| curl | 45 | 41 | 44 |
| nmap's ssh-brute | 255 | 93 | 253 |
| Hydra | 90 | 85 | 83 |
| Medusa | 78 | 25 | 78 |
| Ncrack | 53 | 32 | 40 |
| all | 1,456 | 813 (55.8%) | 1,400 (96.2%) |

| server | connections | 0.1.0 | now |
|---|---|---|---|
| OpenSSH 9.2, Debian's defaults | 164 | 113 | 160 |
| the same with a banner | 88 | 53 | 85 |
| the same with GSSAPI | 104 | 67 | 98 |
| the same with keys only | 73 | 47 | 57 |
| OpenSSH 9.2, upstream's defaults (no PAM) | 166 | 89 | 158 |
| the same with a long banner | 58 | 34 | 56 |
| OpenSSH 9.2 with PAM's prompts | 72 | 41 | 72 |
| the same with no plain passwords | 87 | 45 | 82 |
| OpenSSH 10.5 | 100 | 49 | 96 |
| the same without keyboard-interactive | 87 | 50 | 84 |
| Dropbear 2022.83 | 166 | 82 | 165 |
| the same with a banner | 59 | 24 | 58 |
| Go's x/crypto | 85 | 49 | 84 |
| Paramiko 2.12 | 62 | 39 | 62 |
| AsyncSSH 2.10 | 85 | 31 | 83 |

The ciphers were ChaCha20, AES-GCM, AES-CTR with five MACs, AES-CBC and 3DES; the worst was AES-CBC, with 32 of 36.

| how a connection is wrong | 0.1.0 | now |
|---|---|---|
| a false failure before a real login | 67 | 3 |
| a missed login | 97 | 2 |
| a false login | 1 | 1 |
| all of its failures missed | 196 | 3 |
| some of its failures missed | 13 | 2 |
| one failure where the log has none | 39 | 22 |
| failures on a server that takes no passwords, and so logs none | 27 | 20 |
| other extra failures | 203 | 3 |

The false login was EXT_INFO taken for SERVICE_ACCEPT, which is mended since. Hydra got worse: its first connection only
asks for the methods, and with a long name that now counts as a try. `ssh-sizes.txt` in the tests keeps 1,026 connections,
one for each client, server, cipher and outcome. The 60 that differ from the log are marked with what we find.

## The design
Sizes stay relative to SERVICE_ACCEPT. What is new is that an exchange with two readings waits for the next one.

| two readings | what decides |
|---|---|
| the first request: the methods of a long name, or a password | A longer request next means that it asked for the methods. A slow refusal or a close means a password. |
| a prompt, or a refusal of its length | An answer to a prompt is too short to be a password. |
| a refused request for a prompt, or a refused password | The refusal's length shows that prompts are on offer, and the banner says when this client asks for one. A pause of 200 ms on either side means a password. |
| an Ed25519 offer, or OpenSSH's padded password | Keys come first. A refusal that took under half as long as the next password did was of a key. |

## Options and wrong guesses
- **Parsing KEXINIT** for the exact framing would ship 2.6 KB for each connection. We needed one bit of it: under ChaCha20
  an Ed25519 offer is 140 bytes, and under AES-CTR with umac-64-etm so is a password, and both accept in 44. Thinning
  already keeps six bytes from each pair of zeros, and that is a list's length and its first two letters. So "ch" is free.
- **Trusting the banner** to say that a client always asks for the methods would mend some of the 22 lone failures. Guessing tools
  forge their banners (Ncrack says OpenSSH 7.1), and it would hide each one-try connection of theirs. We count those.
- **A slow refusal is a password,** at once, would be wrong for a server that is slow at everything. Slowness is now measured
  beyond that of the request for the methods, and what could be a key is always held back.
- **A request shorter than the first holds no password** lost most tries of a client whose first password was its
  longest. It now applies only where a prompt may have come.
- **Keys as failures with a field** would have kept Zeek's 28 for the public capture, but every rule of a user would go on
  counting them. They are one `key_refused` for a connection, and that capture has 17 failures and 11 of those.

## What packets cannot settle
Each pair has the same banners, cipher and sizes (`>` from the client). In the first three, the times differ only by what
the server's password hash costs, and that can be nothing.

| sizes after NEWKEYS | one connection | the other | we say |
|---|---|---|---|
| `>64 <64 >96 <80`, close | libssh2 asks for the methods of a name of 13 bytes | libssh2 sends a wrong password for `root` | one failure |
| `>52 <52 >68 <52 >148 <52`, close | OpenSSH under AES-GCM offers an Ed25519 key | it sends a wrong password from a script | one failure |
| `>44 <44 >60 <76 >84 <76 >84 <28` | OpenSSH's request for a prompt is refused, and the password is right | with `PreferredAuthentications=password`, a wrong password and then the right one | a login, and no failure |
| `>64 <64 >96 <192`, close | a banner and SUCCESS | a banner 32 bytes shorter and FAILURE | one failure |

No row of the shared verdicts rests on one of these going the other way.

## The server's time
Only a password is hashed. A reply that takes 20 ms more than an idle one, and three times as long, now marks a password where the sizes leave two readings. Of 978 recorded connections,
22 are miscounted, where 33 were. The first try also took the answer to a prompt for such a password, and miscounted 8 others.
