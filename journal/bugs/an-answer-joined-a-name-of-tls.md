# An answer of DNS joined a name of TLS
**Found by** reading the code of records, while their texts were moved into one row.

**How it showed.** If a flow had a name from TLS, QUIC or HTTP, and then a response of DNS whose 16-bit hash was that name's, its record's name became `a 0.0.0.7`. A sender who works out each next hash could make that text grow without a bound. It was shown on the recorder with notes made by hand, and not with real frames.

**Cause.** An answer was added to any text whose name had its hash, but only a text of DNS is ever parted into its name and its answers.

**Fix.** An answer under another kind of name begins a record of its own, as one for another name does. A text has at most 4,095 bytes.

**Test.** `an_answer_never_joins_a_name_of_another_kind`.
