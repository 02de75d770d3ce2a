# `\b` missed a stream's end
**Found by** a check of `evil\b` on a stream that ends in `evil`.

**Cause.** A match needed one more byte.

**Fix.** A FIN or RST after the last byte read completes a match that both the end of the text and a line feed would.

**Test.** `a_close_ends_a_word`.
