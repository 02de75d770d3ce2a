# An unnamed mirror's earlier copy voided a direct proof
**Found by** a check with a plain tap and a VXLAN mirror 0.1 ms before it: the guesser stayed off the block list.

**Cause.** A second sight of the SYN-ACK was ignored, and the server's first data could not go on with its proof.

**Fix.** Both count if their numbers agree. No stranger knows those.

A verdict that is read before any direct copy has come is still `spoofable`.

**Cost.** None.

**Test.** `a_copy_in_a_one_way_tunnel_takes_no_proof_away`, which failed with `[false]`.
