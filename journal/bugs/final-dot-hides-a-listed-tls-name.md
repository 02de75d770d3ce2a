# A final dot hid a listed TLS name
**Found by** a check with the hello of Python's `ssl` for `evil.example.`.

**Cause.** The reader kept the dot, which feeds drop.

**Fix.** The reader drops it too.

**Test.** `a_final_dot_hides_no_name`.
