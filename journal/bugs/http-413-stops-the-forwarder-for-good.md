# A 413 stopped the forwarder for good

**Found by** the check of readers and connectors.

**How it showed.** The same 263 kB were offered each second, and no later alert passed.

**Cause.** No batch was ever made smaller. Three streams had two loops for their retries.

**Fix.** All streams share one outbox. A 413 halves its batches at once, and other failures do from the third in a row. The full size is tried again now and then. An alert that is refused alone is named, and is not passed over. A 2xx whose JSON body reports errors is a failure too.

**Test.** `outbox::tests::a_receiver_of_small_batches_gets_each_message_once_however_it_refuses`, the test beside it, and `http::an_answer_confirms_only_with_a_2xx_and_no_errors`.
