# A pattern with a high byte in plain quotes never matched
- **Found by** the check of clients: `on stream "\xffSMB"` compiled and raised nothing, also through `--set`. 0.4.0 has it.
- **Cause.** The text was read as UTF-8, which turned the byte into U+FFFD.
- **Fix.** Such bytes go into the expression as escapes. It costs nothing.
- **Later.** Its check found that bytes which are valid UTF-8 stayed one character (`verdicts/pattern-whose-bytes-*`). And `\x2a` was an operator. A text now remembers which bytes were given by number, so a typed `é` keeps its meaning.
- **Test.** `verdicts/pattern-with-a-high-byte-*` and `a_byte_in_a_patterns_text_…`, which fail without the fix.
