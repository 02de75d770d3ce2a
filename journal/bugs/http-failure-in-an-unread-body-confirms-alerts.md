# A 2xx whose body could not be read confirmed alerts

**Found by** the check of connectors.

**How it showed.** A receiver answered 200 with `"errors":true`, in a body that came after 11 s, broke off, or had a byte of Latin-1. `forward --once` exited with 0, and the receiver had no alert.

**Cause.** A body that could not be read passed for an empty one.

**Fix.** A body with a stated length or chunks must come whole, and bytes that are no UTF-8 are replaced. That first attempt left out bodies with no stated length, and a BOM.
Those now fail if their JSON breaks off, or if a server that must close does not (`delivery/http-failure-in-a-body-*`).

**Test.** `an_answer_confirms_only_with_a_2xx_and_no_errors`.
