# Empty answers, and long names that hold no data

## Empty answers
Zones with compact denial give a made-up name code 0 and no record, so 1,200 random names a minute raised nothing. But real names get the same for AAAA and HTTPS.

| Option | Result |
|---|---|
| Count empty answers of type A only | A flood picks another type. Not built. |
| Excuse a name that has a record of another type | A resolver asks each type of another server, which is another shard. Not built. |
| Let each random name with a record excuse four empty answers of that server and domain | **Chosen.** 2,000 real names with three types each, over four servers, raise nothing. |

A referral has no answer either, and is told by its flags. The count of answers is shipped only if it is zero, since filler reads as any other, so stored batches keep their meaning.

## Labels that a provider hands out
Each IPFS peer has a registered domain of its own under `libp2p.direct`, so 120 of them were a tunnel "under changing domains". So were classic load balancers at AWS. To excuse such suffixes would
let a tunnel that talks straight to its server wear one. So the server must also have been asked a plain name lately. That is a small price for a tunnel, and no packet shows more. It costs a counter
for each client and resolver.

## Cut names
A snap length hides the domain, so the handed-out label cannot be known, and names of several providers are compared with each other. Six families of honest names at nine snap lengths gave 16 false
alerts in 54 cases. A cut name under 150 bytes may now show 80 new ones, if it has short labels or hyphens. That left two, which were the test's own fault: those names were not cut, and differed
in more bytes than a hash has. With that family's region fixed, none is left. Four families of tunnels are named at all eight lengths that show 41 bytes.

To spare every cut name of that length would have lost a tunnel with one label of 60 bytes. A cut label of that length with no hyphen is still named, though a provider may have handed it out.
The capture that showed the fault was not to hand, so these families are a guess at it.

Twelve more families were later tried over both IP versions, with three sizes of EDNS and at nine cuts: 324 cases, each against its uncut names. Eleven raise nothing more. The twelfth, an IPFS gateway's label of 59 bytes,
is named if 41 to 73 bytes show. Up to its suffix it equals the first tunnel of the test, so it stays.
