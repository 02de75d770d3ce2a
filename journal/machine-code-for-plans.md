# Machine code for plans, and what it did not gain

The figures are still to be measured.
