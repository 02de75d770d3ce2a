# An own `on stream` could not replace a template's
**Found by** a check of the manual's words on templates.

**Cause.** The parser compared events, and cannot evaluate a pattern or its ports.

**Fix.** The checker drops an inherited handler whose trigger equals a nearer one's.

**Test.** `an_own_pattern_takes_the_place_of_a_templates_equal_one`.
