# A long list lost its type on a cluster
**Found by** a check that set a param of 1,000 users to `root,1234`.

**Cause.** The list was taken out of the text, and its name has no type of members.

**Fix.** A value for such a param is read as prefixes or as texts, which is all that those lists hold.

**Test.** `a_long_list_of_texts_can_be_replaced_by_numbers`.
