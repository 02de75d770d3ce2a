# A checker took a true miss for a false one
**Found by** the simulator, seed 3106625 on 5982db29. `Innocent` said that an answered try was reported as failed, in an overload of two files with `--shed`.

**Cause.** The checker was wrong, and nobody had answered that try. Its SYN was stamped 1.015 s early, so the whole file refuses it as out of order, and the checker's truth lacked it.
In the run the frames just before it were shed. It was then only 0.96 s behind the last accepted one, and was rightly taken.

**Fix.** Where frames were shed, the truth also has the tries that fail with every frame at its true time, as it already had for taps. A try that the wire shows answered and followed up is still never excused.

**Test.** `a_try_that_only_a_refusal_lets_in_…` in `testing/sim/src/shedding.rs` stamps every SYN so, and the old checker fails it. The planted bug that hides blind spots is still caught.
